//! Draws a series as inline SVG. Positions are percentages, so a chart fits any width without scaling its text.

use sodalis_history::{Series, Step};

use super::format_number;

/// A longer series is drawn with the means of adjacent points.
const MAX_SMALL_BAR_COUNT: usize = 60;
const MAX_TIME_LABEL_COUNT: usize = 7;

/// Returns the mean of each `chunk_length` points, or `None` where nothing is known.
fn list_means(series: &Series, chunk_length: usize) -> Vec<Option<f64>> {
    let chunks = series.points.chunks(chunk_length.max(1)).map(|points| {
        let epoch_count: u64 = points.iter().map(|point| point.published_epochs).sum();
        points.iter().map(|point| point.totals.compute_mean(series.dimension, epoch_count)).sum()
    });
    chunks.collect()
}

fn find_maximum(means: &[Option<f64>]) -> f64 {
    means.iter().flatten().fold(0.0, |maximum, &mean| mean.max(maximum))
}

/// Returns bars that fill their parent, and a shade over the periods without data.
fn draw_bars(means: &[Option<f64>], maximum: f64) -> String {
    let (mut bars, mut gaps) = (String::new(), String::new());
    for (index, mean) in means.iter().enumerate() {
        match mean {
            None => gaps += &format!("M{index} 0h1v100h-1z"),
            Some(0.0) => {}
            Some(mean) => {
                let height = (100.0 * mean / maximum).max(1.0);
                bars += &format!("M{index} 100v-{height:.1}h1V100z");
            }
        }
    }
    format!(
        r#"<svg viewBox="0 0 {} 100" preserveAspectRatio="none"><path class="gap" d="{gaps}"/><path class="data" d="{bars}"/></svg>"#,
        means.len()
    )
}

/// Draws `series` on a scale of its own, without axes.
pub fn draw_sparkline(series: &Series) -> String {
    let means = list_means(series, series.points.len().div_ceil(MAX_SMALL_BAR_COUNT));
    draw_bars(&means, find_maximum(&means))
}

pub fn draw_chart(series: &Series, label: &str) -> String {
    let means = list_means(series, 1);
    let maximum = find_maximum(&means).max(1.0);
    let magnitude = 10_f64.powf(maximum.log10().floor());
    let top = (maximum / magnitude).ceil() * magnitude;
    let mut axes = String::new();
    for percent in [0, 50, 100] {
        let value = format_number(top * f64::from(100 - percent) / 100.0);
        axes += &format!(
            r#"<line x2="100%" y1="{percent}%" y2="{percent}%"/><text x="-6" y="{percent}%" dy="4" text-anchor="end">{value}</text>"#
        );
    }
    let (intervals, day_length): (&[usize], _) = match series.step {
        Step::Hour => (&[1, 2, 3, 6, 12, 24, 48, 72], 24),
        Step::Day => (&[2, 7, 14, 28, 63], 1),
    };
    let fits = |interval: &&usize| means.len() <= MAX_TIME_LABEL_COUNT * **interval;
    let interval = *intervals.iter().find(fits).unwrap_or(&means.len());
    // Labels are at midnight, or at a multiple of `interval` hours after it.
    let first_hour = (series.since.as_second() / 3600) as usize;
    let alignment = interval.min(day_length);
    let first_index = first_hour.next_multiple_of(alignment) - first_hour;
    let points = series.points.iter().enumerate().skip(first_index).step_by(interval);
    for (number, (index, point)) in points.enumerate() {
        let is_midnight = point.time.as_second() % 86_400 == 0;
        let time = point.time.strftime(if is_midnight { "%-d %b" } else { "%H:%M" });
        let position = 100.0 * index as f64 / means.len() as f64;
        let class = if number % 2 == 1 { "minor" } else { "" };
        axes += &format!(
            r#"<line x1="{position:.2}%" x2="{position:.2}%" y2="103%"/><text class="{class}" x="{position:.2}%" y="100%" dy="20" text-anchor="middle">{time}</text>"#
        );
    }
    let bars = draw_bars(&means, top);
    format!(r#"<svg class="chart" role="img" aria-label="{label}">{axes}{bars}</svg>"#)
}
