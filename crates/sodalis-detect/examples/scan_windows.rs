//! Draws the scanner rates that 40 members find with each window, and prints where recall reaches 90%.
//!
//! `cargo run --release -p sodalis-detect --example scan_windows docs/images/scan-windows.svg`

#[path = "../tests/detection/slow_scan_model.rs"]
mod slow_scan_model;
#[path = "../tests/detection/traffic.rs"]
mod traffic;

use std::error::Error;

use plotters::prelude::*;
use slow_scan_model::{Sender, list_released_senders};
use sodalis_protocol::DetectionSettings;

const FONT: (&str, u32) = ("sans-serif", 16);
/// The name, `slow_scan_window_seconds` and color of each window. The first is the ordinary scan window.
const WINDOWS: [(&str, u32, RGBColor); 3] = [
    ("10 minutes", 0, RGBColor(0, 114, 178)),
    ("1 hour", 3600, RGBColor(213, 94, 0)),
    ("1 day", 86_400, RGBColor(0, 138, 100)),
];
/// The scanners at each rate, half each of Telnet and of HTTPS.
const SCANNER_COUNT: usize = 100;
const RATE_COUNT: usize = 17;

/// Returns each rate, and the percentage of its scanners that are released within three windows.
fn measure_recall(slow_scan_window_seconds: u32, sampling_interval: u32) -> Vec<(f64, f64)> {
    let settings = DetectionSettings { slow_scan_window_seconds, ..Default::default() };
    let window_seconds = slow_scan_window_seconds.max(settings.scan_window_seconds);
    // These rates leave 0.1 to 10 probes in a window at each member.
    let min_rate = 0.1 * f64::from(sampling_interval << 18) / f64::from(window_seconds);
    let rates = Vec::from_iter((0..RATE_COUNT).map(|it| min_rate * 10_f64.powf(it as f64 / 8.0)));
    let create_scanner = |index: usize| {
        Sender::create_scanner(
            rates[index / SCANNER_COUNT],
            sampling_interval,
            [23, 443][index % 2],
        )
    };
    let scanners = Vec::from_iter((0..RATE_COUNT * SCANNER_COUNT).map(create_scanner));
    let epoch_count = (3 * window_seconds / traffic::EPOCH_SECONDS) as usize;
    let released = list_released_senders(&settings, &scanners, sampling_interval, epoch_count);
    let get_recall = |index| {
        let count = released.range(index * SCANNER_COUNT..(index + 1) * SCANNER_COUNT).count();
        100.0 * count as f64 / SCANNER_COUNT as f64
    };
    rates.into_iter().zip((0..RATE_COUNT).map(get_recall)).collect()
}

fn main() -> Result<(), Box<dyn Error>> {
    let path = std::env::args_os().nth(1).ok_or("expected the path of the plot")?;
    let root = SVGBackend::new(&path, (1000, 380)).into_drawing_area();
    root.fill(&WHITE)?;
    let panels = [("Unsampled", 1), ("Sampled at 1 in 1,000", 1000)];
    for (area, (title, sampling_interval)) in root.split_evenly((1, 2)).iter().zip(panels) {
        let scale = f64::from(sampling_interval);
        let mut chart = (ChartBuilder::on(area).caption(title, FONT).margin(16))
            .x_label_area_size(44)
            .y_label_area_size(62)
            .build_cartesian_2d((0.3 * scale..5000.0 * scale).log_scale(), 0.0..102.0)?;
        (chart.configure_mesh().max_light_lines(0).x_labels(5).y_labels(6).label_style(FONT))
            .x_label_formatter(&|&rate| match rate {
                1e6.. => format!("{:.0}M", rate / 1e6),
                _ => format!("{rate:.0}"),
            })
            .y_label_formatter(&|value| format!("{value:.0}"))
            .x_desc("Scanner rate (packets/s)")
            .y_desc("Released within three windows (%)")
            .draw()?;
        for (name, window_seconds, color) in WINDOWS {
            let points = measure_recall(window_seconds, sampling_interval);
            let min_rate = points.iter().find(|point| point.1 >= 90.0).map_or(f64::NAN, |it| it.0);
            println!("{title}, {name}: 90% from {min_rate:.1} packets/s");
            let style = color.stroke_width(2);
            (chart.draw_series(LineSeries::new(points, style))?.label(name))
                .legend(move |(x, y)| PathElement::new([(x, y), (x + 16, y)], style));
        }
        let mut legend = chart.configure_series_labels();
        legend.position(SeriesLabelPosition::LowerRight).background_style(WHITE.mix(0.8));
        legend.label_font(("sans-serif", 14)).draw()?;
    }
    Ok(root.present()?)
}
