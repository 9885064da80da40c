//! Time series and rankings of the totals.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use anyhow::Result;
use foldhash::HashMap;
use jiff::Timestamp;
use redb::{ReadOnlyTable, ReadableTable};
use serde::{Deserialize, Serialize};

use super::blocks::{BlockReader, Period, Row};
use super::{
    Dimension, HOUR_SECONDS, PendingTotals, Step, Subject, Totals, Trends, get_first_retained_hour,
    read_end_epoch,
};
use crate::tables::{AS_NAMES, METADATA, TREND_BLOCKS, TrendKey};

/// A longer series has daily points, unless the query names a step.
const MAX_DEFAULT_HOUR_COUNT: usize = 14 * 24 + 1;

#[derive(Debug, Serialize, Deserialize)]
pub struct Series {
    /// `None` for all sources.
    pub dimension: Option<Dimension>,
    pub key: Option<String>,
    /// Of an AS.
    pub name: Option<String>,
    pub step: Step,
    pub since: Timestamp,
    pub until: Timestamp,
    pub points: Vec<Point>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Point {
    /// The start of the hour or UTC day.
    pub time: Timestamp,
    /// The epochs that the totals cover. 0 means that nothing is known about the period.
    pub published_epochs: u64,
    #[serde(flatten)]
    pub totals: Totals,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RankingOrder {
    #[default]
    Total,
    /// By how much [`Totals::compute_mean`] exceeds that of the previous period.
    Increase,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Ranking {
    pub dimension: Dimension,
    pub since: Timestamp,
    pub until: Timestamp,
    pub published_epochs: u64,
    /// Of the equally long period that ends at `since`.
    pub previous_published_epochs: u64,
    pub rows: Vec<RankingRow>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct RankingRow {
    pub key: String,
    pub name: Option<String>,
    #[serde(flatten)]
    pub totals: Totals,
    pub previous: Totals,
}

/// The stored and the pending totals at one moment.
struct TotalsReader {
    blocks: ReadOnlyTable<TrendKey, &'static [u8]>,
    names: ReadOnlyTable<u32, &'static str>,
    pending: Arc<PendingTotals>,
    block_reader: BlockReader,
}

impl TotalsReader {
    /// A subject may have several rows, which add up.
    fn visit_rows(
        &mut self,
        period @ (step, index): Period,
        subjects: &RangeInclusive<Subject>,
        mut visit: impl FnMut(Row),
    ) -> Result<()> {
        let hours = index * step.get_hour_count()..(index + 1) * step.get_hour_count();
        for (_, rows) in self.pending.rows_by_hour.range(hours) {
            let rows = &rows[rows.partition_point(|row| row.0 < *subjects.start())..];
            rows.iter().copied().take_while(|row| row.0 <= *subjects.end()).for_each(&mut visit);
        }
        self.block_reader.visit_rows(&self.blocks, period, subjects, visit)
    }

    fn read_totals(&mut self, period: Period, subject: Subject) -> Result<Totals> {
        let mut totals = Totals::default();
        self.visit_rows(period, &(subject..=subject), |row| totals.add_totals(row.1))?;
        Ok(totals)
    }

    /// Returns the number of epochs that `hours` cover, and the totals of each value of `dimension`.
    fn sum_dimension(
        &mut self,
        dimension: Dimension,
        mut hours: Range<u32>,
    ) -> Result<(u64, HashMap<Subject, Totals>)> {
        let subjects = Subject::new(dimension, 0)..=Subject::new(dimension, u32::MAX);
        let (mut epoch_count, mut sums) = (0, HashMap::<_, Totals>::default());
        while !hours.is_empty() {
            let is_whole_day = hours.start.is_multiple_of(24) && hours.len() >= 24;
            let step = if is_whole_day { Step::Day } else { Step::Hour };
            let period = (step, hours.start / step.get_hour_count());
            epoch_count += self.read_totals(period, Subject::get_coverage(Some(dimension)))?.epochs;
            self.visit_rows(period, &subjects, |row| {
                sums.entry(row.0).or_default().add_totals(row.1)
            })?;
            hours.start += step.get_hour_count();
        }
        Ok((epoch_count, sums))
    }

    fn read_name(&self, subject: Subject) -> Result<Option<String>> {
        let Some(asn) = subject.find_asn() else { return Ok(None) };
        Ok(match self.pending.as_names.get(&asn) {
            Some(&name) => Some(name.to_owned()),
            None => ReadableTable::get(&self.names, asn)?.map(|name| name.value().to_owned()),
        })
    }
}

/// Returns the hours that overlap `times`, without those after `now` or beyond the retention.
fn list_hours(times: Range<Timestamp>, now: Timestamp) -> Range<u32> {
    let get_hour = |second: i64| (second.max(0) / HOUR_SECONDS) as u32;
    let current_hour = get_hour(now.as_second());
    let limit_hour =
        |hour: u32| hour.clamp(get_first_retained_hour(current_hour), current_hour + 1);
    limit_hour(get_hour(times.start.as_second()))
        ..limit_hour(get_hour(times.end.as_second() + HOUR_SECONDS - 1))
}

fn get_start_time(hour: u32) -> Timestamp {
    Timestamp::from_second(i64::from(hour) * HOUR_SECONDS).unwrap_or(Timestamp::MAX)
}

impl Trends {
    fn use_reader<T>(&self, read: impl FnOnce(&mut TotalsReader) -> Result<T>) -> Result<T> {
        let pending = self.pending.lock().clone();
        self.database.read_for_client(|snapshot| {
            // A flush may have stored the pending totals since they were copied.
            let is_stored = read_end_epoch(&snapshot.open_table(METADATA)?)? >= pending.end_epoch;
            read(&mut TotalsReader {
                blocks: snapshot.open_table(TREND_BLOCKS)?,
                names: snapshot.open_table(AS_NAMES)?,
                pending: if is_stored { Arc::default() } else { pending },
                block_reader: BlockReader::new()?,
            })
        })
    }

    /// Returns one point for each hour or day that overlaps `times`.
    pub fn read_series(
        &self,
        subject: Subject,
        times: Range<Timestamp>,
        step: Option<Step>,
        now: Timestamp,
    ) -> Result<Series> {
        let (hours, dimension) = (list_hours(times, now), subject.get_dimension());
        let step = step.unwrap_or(if hours.len() > MAX_DEFAULT_HOUR_COUNT {
            Step::Day
        } else {
            Step::Hour
        });
        let hour_count = step.get_hour_count();
        let indexes = hours.start / hour_count..hours.end.div_ceil(hour_count);
        self.use_reader(|reader| {
            let read_point = |index| {
                let coverage =
                    reader.read_totals((step, index), Subject::get_coverage(dimension))?;
                let totals = reader.read_totals((step, index), subject)?;
                let time = get_start_time(index * hour_count);
                Ok(Point { time, published_epochs: coverage.epochs, totals })
            };
            Ok(Series {
                points: indexes.clone().map(read_point).collect::<Result<_>>()?,
                dimension,
                key: subject.format_key(),
                name: reader.read_name(subject)?,
                step,
                since: get_start_time(indexes.start * hour_count),
                until: get_start_time(indexes.end * hour_count),
            })
        })
    }

    /// Returns the first `limit` values of `dimension` in the hours that overlap `times`.
    pub fn read_ranking(
        &self,
        dimension: Dimension,
        times: Range<Timestamp>,
        order: RankingOrder,
        limit: usize,
        now: Timestamp,
    ) -> Result<Ranking> {
        let hours = list_hours(times, now);
        let previous_hours = hours.start.saturating_sub(hours.len() as u32)..hours.start;
        self.use_reader(|reader| {
            let (published_epochs, sums) = reader.sum_dimension(dimension, hours.clone())?;
            let (previous_published_epochs, previous_sums) =
                reader.sum_dimension(dimension, previous_hours)?;
            let mut rows = Vec::from_iter(sums.into_iter().map(|(subject, totals)| {
                let previous = previous_sums.get(&subject).copied().unwrap_or_default();
                let baseline = previous.compute_mean(Some(dimension), previous_published_epochs);
                let score = totals.compute_mean(Some(dimension), published_epochs).unwrap_or(0.0)
                    - baseline.filter(|_| order == RankingOrder::Increase).unwrap_or(0.0);
                (score, subject, totals, previous)
            }));
            rows.sort_unstable_by(|one, other| {
                let by_score = other.0.total_cmp(&one.0);
                by_score.then(other.2.epochs.cmp(&one.2.epochs)).then(one.1.cmp(&other.1))
            });
            let rows = rows.into_iter().filter_map(|(_, subject, totals, previous)| {
                let key = subject.format_key()?;
                Some(reader.read_name(subject).map(|name| RankingRow {
                    key,
                    name,
                    totals,
                    previous,
                }))
            });
            Ok(Ranking {
                rows: rows.take(limit).collect::<Result<_>>()?,
                dimension,
                since: get_start_time(hours.start),
                until: get_start_time(hours.end),
                published_epochs,
                previous_published_epochs,
            })
        })
    }
}
