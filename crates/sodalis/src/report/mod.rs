//! Renders trends as one HTML file that loads nothing and has no script.

mod chart;

use sodalis_history::{Dimension, Ranking, RankingRow, Series, Step};

use self::chart::{draw_chart, draw_sparkline};

/// A value has risen if its mean is at least this multiple of the previous one.
const MIN_RISE_FACTOR: f64 = 1.25;
/// How many of each dimension's rises the summary names.
const MAX_SUMMARY_ROW_COUNT: usize = 2;

pub struct Report {
    pub member: String,
    pub total: Series,
    pub sections: Vec<Section>,
}

/// The rankings of one dimension.
pub struct Section {
    pub largest: Table,
    pub rising: Table,
}

pub struct Table {
    pub ranking: Ranking,
    /// One for each row.
    pub series: Vec<Series>,
}

/// A row of a [`Table`].
struct Row<'a> {
    ranking: &'a Ranking,
    values: &'a RankingRow,
    series: &'a Series,
}

impl Table {
    fn list_rows(&self) -> impl Iterator<Item = Row<'_>> {
        let rows = self.ranking.rows.iter().zip(&self.series);
        rows.map(|(values, series)| Row { ranking: &self.ranking, values, series })
    }
}

impl Row<'_> {
    /// Returns the means of the period and of the one before.
    fn compute_means(&self) -> (f64, Option<f64>) {
        let Ranking { dimension, published_epochs, previous_published_epochs, .. } = *self.ranking;
        (
            self.values.totals.compute_mean(Some(dimension), published_epochs).unwrap_or(0.0),
            self.values.previous.compute_mean(Some(dimension), previous_published_epochs),
        )
    }

    fn is_new(&self) -> bool {
        self.ranking.previous_published_epochs > 0 && self.values.previous.epochs == 0
    }

    fn has_risen(&self) -> bool {
        let (mean, previous) = self.compute_means();
        self.is_new() || previous.is_some_and(|it| mean > it && mean >= MIN_RISE_FACTOR * it)
    }

    fn format_mean(&self, mean: f64) -> String {
        match self.ranking.dimension {
            Dimension::Port => format!("{}%", format_number(100.0 * mean)),
            _ => format_number(mean),
        }
    }

    fn format_change(&self) -> String {
        match self.compute_means() {
            _ if self.is_new() => "new".to_owned(),
            (_, None | Some(0.0)) => "–".to_owned(),
            (mean, Some(previous)) if mean >= 3.0 * previous => {
                format!("× {}", format_number(mean / previous))
            }
            (mean, Some(previous)) => {
                format!("{:+}%", (100.0 * (mean / previous - 1.0)).round() as i64)
            }
        }
    }

    fn render_label(&self) -> String {
        let prefix = if self.ranking.dimension == Dimension::Asn { "AS" } else { "" };
        let name = self.values.name.iter().map(|name| format!(" <bdi>{}</bdi>", escape_html(name)));
        format!("{prefix}{}{}", escape_html(&self.values.key), String::from_iter(name))
    }

    fn render_cells(&self) -> String {
        let ((mean, previous), totals) = (self.compute_means(), self.values.totals);
        let mut numbers = vec![self.format_mean(mean)];
        if self.ranking.dimension != Dimension::Port {
            numbers.push(format_number(totals.peak_sources as f64));
        }
        if self.ranking.dimension == Dimension::Vector {
            numbers.push(match totals.peak_packets_per_second {
                0 => "–".to_owned(),
                rate => format!("≥ {}", format_number(rate as f64)),
            });
        }
        numbers.push(previous.map_or("–".to_owned(), |previous| self.format_mean(previous)));
        format!(
            "<tr><td>{}{}<td class=\"{}\">{}<td>{}\n",
            self.render_label(),
            String::from_iter(numbers.iter().map(|number| format!("<td>{number}"))),
            if self.has_risen() { "rise" } else { "" },
            self.format_change(),
            draw_sparkline(self.series)
        )
    }

    fn render_rise(&self) -> String {
        let (mean, previous) = self.compute_means();
        let [mean, previous] = [mean, previous.unwrap_or(0.0)].map(|it| self.format_mean(it));
        let label = format!("<b>{}</b>", self.render_label());
        let change = format!("from {previous} to {mean}");
        let sentence = match self.ranking.dimension {
            Dimension::Service => format!("Scanners of {label} rose {change} on average."),
            Dimension::Vector if self.values.totals.releases == 0 => {
                format!("Floods of the vector {label} appeared, without a named source.")
            }
            Dimension::Vector => {
                format!("Sources of {label} floods rose {change} on average.")
            }
            Dimension::Asn => format!("Sources in {label} rose {change} on average."),
            Dimension::Port => format!("Probes of {label} rose {change} of the epochs."),
        };
        format!("<li>{sentence}\n")
    }
}

impl Section {
    fn render_html(&self) -> String {
        let (title, note, columns): (_, _, &[&str]) = match self.largest.ranking.dimension {
            Dimension::Service => (
                "Scanned services",
                "The sources that scanned each service.",
                &["Service", "Mean", "Peak"],
            ),
            Dimension::Vector => (
                "Floods",
                "The sources of each kind of flood, and the highest rate that several members reached.",
                &["Vector", "Mean", "Peak", "Packets a second"],
            ),
            Dimension::Asn => {
                ("Networks", "The sources in each autonomous system.", &["AS", "Mean", "Peak"])
            }
            Dimension::Port => (
                "Probed ports",
                "The share of the epochs in which several members saw scanners probe each port.",
                &["Port", "Epochs"],
            ),
        };
        let is_listed =
            |row: &Row| self.largest.ranking.rows.iter().any(|it| it.key == row.values.key);
        let rising = self.rising.list_rows().filter(|row| row.has_risen() && !is_listed(row));
        let rows =
            String::from_iter(self.largest.list_rows().chain(rising).map(|it| it.render_cells()));
        let columns = columns.iter().chain(&["Before", "Change", "Over time"]);
        let header = String::from_iter(columns.map(|name| format!("<th>{name}")));
        let body = match self.largest.ranking.published_epochs {
            0 => "<p>The gateway had no database in <code>enrichment.databases</code>.".to_owned(),
            _ if rows.is_empty() => "<p>The results named none.".to_owned(),
            _ => format!("<div class=\"scroll\"><table>\n<tr>{header}\n{rows}</table></div>"),
        };
        format!("<h2>{title}</h2>\n<p class=\"note\">{note}</p>\n{body}\n")
    }
}

impl Report {
    pub fn render_html(&self) -> String {
        let Series { since, until, step, points, .. } = &self.total;
        let [since, until] = [since, until].map(|time| time.strftime("%-d %B %Y, %H:%M"));
        let epoch_count: u64 = points.iter().map(|point| point.published_epochs).sum();
        let means = points.iter().filter_map(|point| point.totals.compute_mean(None, epoch_count));
        let peak = points.iter().map(|point| point.totals.peak_sources).max().unwrap_or(0);
        let [epoch_count, mean, peak] =
            [epoch_count as f64, means.sum(), peak as f64].map(format_number);
        let period = if *step == Step::Hour { "hour" } else { "day" };
        format!(
            r#"<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<title>Sodalis report of {member}</title>
<style>
{style}</style>
<h1>Sodalis report of {member}</h1>
<p class="note">{since} to {until} UTC</p>
<p>The gateway has {epoch_count} results from this period, each for one epoch. A result named {mean} sources on average,
and {peak} at most. A source is an IPv4 /24 or IPv6 /48 that scanned or flooded several members.</p>
<h2>What changed</h2>
{changes}
<h2>Sources over time</h2>
<p class="note">The mean number of sources in an epoch, for each {period}. Shaded periods have no results.</p>
{chart}
{sections}<p class="note">Each table has the largest values, followed by others that rose. “Before” is the equally long period before this
one. Each small chart has its own scale.</p>
</html>
"#,
            member = escape_html(&self.member),
            style = include_str!("style.css"),
            changes = self.render_changes(),
            chart = draw_chart(&self.total, "Sources over time"),
            sections = String::from_iter(self.sections.iter().map(Section::render_html)),
        )
    }

    fn render_changes(&self) -> String {
        let rises = String::from_iter(self.sections.iter().flat_map(|section| {
            let rows = section.rising.list_rows().filter(Row::has_risen);
            rows.take(MAX_SUMMARY_ROW_COUNT).map(|row| row.render_rise())
        }));
        if self.sections.iter().all(|section| section.rising.ranking.previous_published_epochs == 0)
        {
            "<p>The gateway has no results from the period before, so there is nothing to compare."
                .into()
        } else if rises.is_empty() {
            "<p>None of the largest increases over the period before reaches a quarter.".into()
        } else {
            format!("<ul>\n{rises}</ul>")
        }
    }
}

fn escape_html(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;").replace('"', "&quot;")
}

/// Returns a whole number with thousands separators, or two significant digits below 10.
fn format_number(value: f64) -> String {
    if value > 0.0 && value < 10.0 {
        let precision = (1.0 - value.log10().floor()) as usize;
        return format!("{value:.precision$}").trim_end_matches('0').trim_end_matches('.').into();
    }
    let digits = (value.round() as u64).to_string();
    let groups = digits.as_bytes().rchunks(3).rev().map(String::from_utf8_lossy);
    Vec::from_iter(groups).join(",")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_keep_two_significant_digits() {
        let values = [0.0, 0.00123, 0.5, 3.0, 9.97, 10.4, 100.0, 1_234_567.0];
        let expected = ["0", "0.0012", "0.5", "3", "10", "10", "100", "1,234,567"];
        assert_eq!(values.map(format_number), expected);
    }
}
