//! Tells apart the exporters whose datagrams differ only in their sequence numbers.
//!
//! A jump of the number is a loss or a restart. It shows a further exporter only once the earlier sequence
//! and the new one have both continued. Exporters whose numbers were close have had their warm-up together, so they
//! remain one exporter when the numbers diverge.

/// A higher step of the sequence number is a loss or a restart, and not the records of one datagram.
pub(crate) const MAX_SEQUENCE_STEP: u32 = 4096;
const MAX_SEQUENCE_COUNT: usize = 16;
/// The network delays no datagram by this much more than the next one.
const MIN_OVERLAP_MILLIS: u64 = 500;
/// Twice the longest usual time between two exports.
const MAX_IDLE_MILLIS: u64 = 130_000;
/// After a longer silence, the detector gives an exporter another warm-up anyway.
pub(crate) const MAX_SILENCE_MILLIS: u64 = 30 * 60_000;
/// A sequence that begins up to this far after one that stops may continue it after a loss.
const MAX_LOSS_STEP: u32 = 1 << 24;

struct Sequence {
    number: u32,
    /// The arrival of its first datagram, and of the latest one that advanced it.
    first_millis: u64,
    last_millis: u64,
    exporter_index: u8,
    /// Its numbers at the last two checkpoints, oldest first. Those are at least [`MAX_IDLE_MILLIS`] apart.
    checkpoint_numbers: [u32; 2],
    checkpoint_millis: u64,
    /// Whether it has diverged from another sequence. It then keeps that one's `exporter_index`.
    has_diverged: bool,
}

impl Sequence {
    /// Returns whether `number` was within [`MAX_SEQUENCE_STEP`] of this sequence since the older checkpoint.
    fn has_passed_number(&self, number: u32) -> bool {
        let start = self.checkpoint_numbers[0].wrapping_sub(MAX_SEQUENCE_STEP);
        number.wrapping_sub(start) <= self.number.wrapping_sub(start)
    }

    fn advance_number(&mut self, number: u32, arrival_millis: u64) {
        if arrival_millis.abs_diff(self.checkpoint_millis) >= MAX_IDLE_MILLIS {
            self.checkpoint_numbers = [self.checkpoint_numbers[1], self.number];
            self.checkpoint_millis = arrival_millis;
        }
        (self.number, self.last_millis) = (number, arrival_millis);
    }
}

/// The recent sequences of one stream, oldest first.
#[derive(Default)]
pub(crate) struct Sequences(Vec<Sequence>);

impl Sequences {
    /// Records a datagram with `number`, and returns the index of its exporter within the stream.
    pub fn identify_exporter(&mut self, number: u32, arrival_millis: u64) -> u8 {
        let get_step = |it: &Sequence| number.wrapping_sub(it.number) as i32;
        let is_near = |it: &Sequence| get_step(it).unsigned_abs() <= MAX_SEQUENCE_STEP;
        let Some(index) = self.0.iter().position(is_near) else {
            return self.add_sequence(number, arrival_millis);
        };
        // Sequences that have met cannot be told apart.
        self.0.extract_if(index + 1.., |it| is_near(it)).for_each(drop);
        let Sequence { first_millis, mut exporter_index, has_diverged, .. } = self.0[index];
        if get_step(&self.0[index]) > 0 {
            let is_concurrent = |it: &Sequence| {
                it.exporter_index == exporter_index
                    && !it.has_diverged
                    && it.last_millis >= first_millis + MIN_OVERLAP_MILLIS
            };
            if !has_diverged && self.0[..index].iter().any(is_concurrent) {
                exporter_index = self.select_exporter_index(&self.0[index]);
            }
            self.0[index].exporter_index = exporter_index;
            self.0[index].advance_number(number, arrival_millis);
        }
        exporter_index
    }

    /// Returns the index for `sequence`, which has proved to be no continuation of the next lower one. A loss can carry
    /// an exporter's number past another's, so it continues a lower one that has stopped, if there is any.
    fn select_exporter_index(&self, sequence: &Sequence) -> u8 {
        let is_running =
            |it: &Sequence| it.last_millis >= sequence.first_millis + MIN_OVERLAP_MILLIS;
        let has_stopped = |it: &&Sequence| {
            self.0
                .iter()
                .all(|other| other.exporter_index != it.exporter_index || !is_running(other))
                && it.exporter_index != sequence.exporter_index
        };
        let get_step = |it: &&Sequence| sequence.number.wrapping_sub(it.number);
        let stopped = self.0.iter().filter(|it| has_stopped(it) && get_step(it) <= MAX_LOSS_STEP);
        let is_unused = |index: &u8| self.0.iter().all(|it| it.exporter_index != *index);
        (stopped.min_by_key(get_step).map(|it| it.exporter_index))
            .or_else(|| (0..u8::MAX).find(is_unused))
            .unwrap_or(0)
    }

    /// A loss continues the sequence with the next lower number.
    #[cold]
    fn add_sequence(&mut self, number: u32, arrival_millis: u64) -> u8 {
        // One that has diverged would return as a further exporter.
        self.0.retain(|it| {
            let max_millis = if it.has_diverged { MAX_SILENCE_MILLIS } else { MAX_IDLE_MILLIS };
            arrival_millis.abs_diff(it.last_millis) <= max_millis
        });
        let previous = self.0.iter().min_by_key(|it| number.wrapping_sub(it.number));
        let origin = self.0.iter().find(|it| it.has_passed_number(number));
        let exporter_index = origin.or(previous).map_or(0, |it| it.exporter_index);
        let has_diverged = origin.is_some() || previous.is_some_and(|it| it.has_diverged);
        // The sequences between repeated losses are the shortest, so those evict no quiet exporter's.
        let get_lifetime = |it: &Sequence| it.last_millis.abs_diff(it.first_millis);
        if self.0.len() >= MAX_SEQUENCE_COUNT
            && let Some(index) = (0..self.0.len()).min_by_key(|&it| get_lifetime(&self.0[it]))
        {
            self.0.remove(index);
        }
        let (first_millis, last_millis) = (arrival_millis, arrival_millis);
        self.0.push(Sequence {
            number,
            first_millis,
            last_millis,
            exporter_index,
            checkpoint_numbers: [number; 2],
            checkpoint_millis: arrival_millis,
            has_diverged,
        });
        exporter_index
    }
}
