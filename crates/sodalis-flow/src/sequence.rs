//! Finds lost datagrams by the sequence numbers of one stream.

/// A stream that has stepped back shows no loss for this long. Its exporter reorders datagrams,
/// or numbers them otherwise than its protocol specifies.
const DISORDER_MILLIS: u64 = 60_000;

#[derive(Default)]
pub(crate) struct Sequence {
    expected_number: Option<u32>,
    arrival_unix_millis: u64,
    had_gap: bool,
    disorder_end_unix_millis: u64,
}

/// A forward jump of the sequence number.
pub(crate) struct SequenceGap {
    /// The arrival of the previous datagram, unless the stream is too irregular to show a loss.
    pub loss_start_unix_millis: Option<u64>,
}

impl Sequence {
    /// Returns whether `number` directly follows the previous datagram.
    pub fn is_expected(&self, number: u32) -> bool {
        self.expected_number == Some(number)
    }

    /// `increment` leads from `number` to that of the next datagram, if it is known.
    pub fn add_datagram(
        &mut self,
        number: u32,
        increment: Option<u32>,
        arrival_unix_millis: u64,
    ) -> Option<SequenceGap> {
        let step = self.expected_number.map_or(0, |expected| number.wrapping_sub(expected) as i32);
        if step < 0 {
            self.disorder_end_unix_millis = arrival_unix_millis.saturating_add(DISORDER_MILLIS);
        }
        // Every number jumps if a proxy spreads the stream over several collectors.
        let is_regular = !self.had_gap && arrival_unix_millis >= self.disorder_end_unix_millis;
        let loss_start_unix_millis = is_regular.then_some(self.arrival_unix_millis);
        self.expected_number = increment.map(|increment| number.wrapping_add(increment));
        (self.arrival_unix_millis, self.had_gap) = (arrival_unix_millis, step > 0);
        self.had_gap.then_some(SequenceGap { loss_start_unix_millis })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_jump_in_a_regular_stream_is_a_loss() {
        for (numbers, expected) in [
            (&[1, 2, 4, 5, 9][..], &[20_000, 60_000][..]),
            (&[2, 4, 6, 8], &[0]),
            (&[5, 4, 7, 8, 9, 11], &[80_000]),
        ] {
            let mut sequence = Sequence::default();
            let losses = (0..).zip(numbers).filter_map(|(index, &number)| {
                sequence.add_datagram(number, Some(1), 20_000 * index)?.loss_start_unix_millis
            });
            assert_eq!(Vec::from_iter(losses), expected, "numbers={numbers:?}");
        }
    }
}
