//! The records of one host to one target.

use serde::{Deserialize, Serialize};
use sodalis_flow::protocol::TCP;

use crate::address::AddressFamily;
use crate::count::classify::is_service_port;
use crate::scan::row::Row;

/// A target with more records than this in the window is being used or monitored, not scanned. It
/// stays in use until it has had no record for a whole window, so that a lost record changes nothing.
pub const MAX_RECORDS_PER_TARGET: usize = 3;

/// Each kind has its own threshold and capacity, so that one neither adds to another nor displaces it.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum AttemptKind {
    /// This kind and the next include FIN and Xmas probes.
    ServiceSyn,
    OtherSyn,
    Login,
    /// An ICMP request, an SCTP INIT, or UDP to an amplification port.
    Request,
}

/// The values of the clock at the latest records to a target.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[repr(C, packed(2))]
pub struct RecordTimes {
    pub latest: u32,
    /// The epochs by which each earlier record precedes the latest. `u16::MAX` stands for none.
    earlier_ages: [u16; MAX_RECORDS_PER_TARGET],
}

impl RecordTimes {
    pub fn new(time: u32) -> Self {
        Self { latest: time, earlier_ages: [u16::MAX; _] }
    }

    /// Adds a record at `time`, in a window of `epoch_count` epochs.
    pub fn add_record(&mut self, time: u32, epoch_count: u32) {
        if self.is_in_use(TrailingWindow { clock: time, epoch_count }) {
            *self = Self { latest: time, earlier_ages: [0; _] };
            return;
        }
        self.earlier_ages.rotate_right(1);
        self.earlier_ages[0] = 0;
        self.move_latest(time, 0);
    }

    /// Adds a record whose `time` may precede the latest.
    pub fn add_late_record(&mut self, time: u32, epoch_count: u32) {
        let Some(age) = self.latest.checked_sub(time) else {
            return self.add_record(time, epoch_count);
        };
        let mut ages = self.earlier_ages;
        let [.., oldest] = &mut ages;
        *oldest = age.try_into().unwrap_or(u16::MAX).min(*oldest);
        ages.sort_unstable();
        self.earlier_ages = ages;
    }

    /// Moves the records at `time` to `epoch_count` epochs later.
    pub fn skip_epochs(&mut self, time: u32, epoch_count: u32) {
        if self.latest == time {
            self.move_latest(time + epoch_count, 1);
        }
    }

    /// Sets the latest time. The records of at least `min_age` keep theirs.
    fn move_latest(&mut self, time: u32, min_age: u16) {
        let elapsed = (time - self.latest).try_into().unwrap_or(u16::MAX);
        for age in self.earlier_ages.iter_mut().filter(|age| **age >= min_age) {
            *age = age.saturating_add(elapsed);
        }
        self.latest = time;
    }

    pub fn has_one_record(self) -> bool {
        self.earlier_ages[0] == u16::MAX
    }

    pub fn is_unexpired(self, window: TrailingWindow) -> bool {
        window.clock - self.latest < window.epoch_count
    }

    pub fn is_in_use(self, window: TrailingWindow) -> bool {
        let [.., age] = self.earlier_ages;
        age < u16::MAX && u32::from(age) < window.epoch_count && self.is_unexpired(window)
    }
}

/// The `epoch_count` values of the clock that end with `clock`.
#[derive(Clone, Copy)]
pub struct TrailingWindow {
    pub clock: u32,
    pub epoch_count: u32,
}

/// The records of one host to one target, or of one connection to a login service.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Attempt<F: AddressFamily> {
    /// Its counts are those of the latest record's epoch.
    pub row: Row<F>,
    pub times: RecordTimes,
    /// The source port of a login, and otherwise 0.
    login_port: u16,
    pub kind: AttemptKind,
    /// Whether a record of the login has SYN, FIN or RST.
    pub has_boundary: bool,
}

impl<F: AddressFamily> Attempt<F> {
    #[inline]
    pub fn new(row: Row<F>, login_port: Option<u16>, time: u32) -> Self {
        let kind = match login_port {
            Some(_) => AttemptKind::Login,
            None if row.get_protocol() != TCP => AttemptKind::Request,
            None if is_service_port(TCP, row.port) => AttemptKind::ServiceSyn,
            None => AttemptKind::OtherSyn,
        };
        let (times, login_port) = (RecordTimes::new(time), login_port.unwrap_or(0));
        Self { row, times, login_port, kind, has_boundary: false }
    }

    pub fn is_syn(&self) -> bool {
        matches!(self.kind, AttemptKind::ServiceSyn | AttemptKind::OtherSyn)
    }

    pub fn get_key(&self) -> (F::Address, u16, u8, u16, AttemptKind) {
        let Self { row, login_port, kind, .. } = *self;
        (row.destination, row.port, row.get_protocol_code(), login_port, kind)
    }
}
