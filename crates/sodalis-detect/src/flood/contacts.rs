//! The senders with which the member has recently exchanged data.
//!
//! A *contact* is a 32-bit hash, either of a server whose data any address of the member has received,
//! or of a host together with a /24 or /48 of the member that has sent it requests or data.
//!
//! Each kind of contact has its own table. A full one keeps a sample by hash, so it still knows exactly for some
//! senders whether they are contacts, and [`super::attribution`] judges the others by those.
//! A full table of peers also gets a Bloom filter, which shows that most other senders are no contacts.
//! The remaining suspects are watched one by one.

use std::mem;

use foldhash::HashSet;
use sodalis_flow::FlowRecord;
use sodalis_flow::protocol::TCP;
use sodalis_sketch::Vector;

use super::buckets::TICKS_PER_EPOCH;
use super::classify::{
    MAX_EMPTY_SEGMENT_BYTES, Purpose, QUIC_PORT, classify_record, get_packet_bytes,
    is_reflection_port,
};
use super::contact_key::{ContactKey, IS_SERVER};
use super::row::{FloodRow, FlowKind};
use super::watched_contacts::WatchedContacts;
use crate::address::AddressFamily;
use crate::count::counter::{FamilyCounts, Unaligned};
use crate::secret::{NoiseKey, Subkey};
use crate::settings::{Rules, Structure};

/// The memory of one slot of a hash table.
const SLOT_BYTES: usize = 5;
/// The six filters of a family take 1% of its memory, which [`Rules::get_budget_bytes`] leaves unassigned.
const FILTER_BUDGET_DIVISOR: usize = 30;
/// An outage of all outbound records leaves some in its first and last epoch. More show a router that exports rarely.
const MAX_OUTAGE_PEER_EPOCH_COUNT: u32 = 2;
/// The watched contacts are at most this part of a table of requests.
const WATCH_CAPACITY_DIVISOR: usize = 32;
/// Set in those of [`FamilyCounts::datagram_contacts`] that are of [`ContactKind::Request`].
const IS_REQUEST: u32 = 1 << 31;

#[derive(Clone, Copy, PartialEq)]
enum ContactKind {
    Server,
    /// TCP and QUIC, which are most of a member's traffic. Its table has the next two kinds as well.
    Connection,
    /// ICMP, and UDP to the port of a reflection protocol.
    Request,
    Datagram,
}

impl ContactKind {
    const COUNT: usize = 4;

    fn from_udp_ports(own_port: u16, peer_port: u16) -> Self {
        match peer_port {
            _ if is_reflection_port(peer_port) => Self::Request,
            _ if [own_port, peer_port].contains(&QUIC_PORT) => Self::Connection,
            _ => Self::Datagram,
        }
    }

    /// Returns the kind of outbound record that the inbound `row` would answer.
    fn from_row<F: AddressFamily>(row: &FloodRow<F>) -> Self {
        match row.flow_kind {
            FlowKind::Tcp => Self::Connection,
            FlowKind::Udp => Self::from_udp_ports(row.port, row.source_port),
            _ if row.vector.is_reflection() => Self::Request,
            _ => Self::Datagram,
        }
    }

    /// Returns the contacts that fill a hash table within the budget of one generation.
    fn get_capacity(self, rules: &Rules) -> usize {
        let divisor = if matches!(self, Self::Server | Self::Connection) { 5 } else { 20 };
        let slot_count = rules.get_budget_bytes(Structure::Contacts) / divisor / SLOT_BYTES;
        (1 << slot_count.ilog2()) / 8 * 7
    }
}

/// Returns the element of [`FamilyCounts::datagram_contacts`] for the outbound `record` with `contact`.
#[inline]
pub fn tag_datagram_contact(record: &FlowRecord, contact: u32) -> Option<u32> {
    let kind = match record.get_ports() {
        _ if record.protocol == Some(TCP) => ContactKind::Connection,
        Some((own_port, peer_port)) => ContactKind::from_udp_ports(own_port, peer_port),
        None if record.is_icmp() => ContactKind::Request,
        None => ContactKind::Datagram,
    };
    (kind != ContactKind::Connection)
        .then_some(contact | (u32::from(kind == ContactKind::Request) * IS_REQUEST))
}

/// Returns whether the outbound `record` is a request or data. A flood's victim sends the other
/// records too: SYN-ACKs, resets, bare ACKs, ICMP errors and the answers of its servers.
pub fn is_voluntary(record: &FlowRecord) -> bool {
    match classify_record(record) {
        Some((Vector::AckRst, _)) => get_packet_bytes(record) > MAX_EMPTY_SEGMENT_BYTES,
        Some((Vector::IcmpReply, _)) | None => false,
        Some((_, purpose)) => {
            !matches!(purpose, Purpose::Amplified | Purpose::Answer | Purpose::Lookup)
        }
    }
}

/// Returns the contact of the sender of `rows` as a server, if its data would excuse them.
fn find_server_contact<F: AddressFamily>(rows: &[FloodRow<F>], rules: &Rules) -> Option<u32> {
    matches!(rows[0].vector, Vector::SynAck | Vector::TcpReply)
        .then(|| rules.contact_key.hash_server(rows[0].get_host()))
}

/// Returns the contact that would excuse `row`, if it `is_unknown` to both tables that could have it.
fn find_unknown_peer<F: AddressFamily>(
    row: &FloodRow<F>,
    rules: &Rules,
    is_unknown: impl Fn(ContactKind, u32) -> bool,
) -> Option<u32> {
    let contact = rules.contact_key.hash_peer(row.get_host(), row.get_destination_prefix());
    let kinds = [ContactKind::from_row(row), ContactKind::Connection];
    kinds.into_iter().all(|kind| is_unknown(kind, contact)).then_some(contact)
}

/// A Bloom filter with three bits of one word for each contact.
struct ContactFilter {
    words: Vec<u64>,
    /// Secret, so that a prober cannot choose an address whose bits are those of a named peer. They differ for each
    /// kind, which makes the false positives of two tables with the same contacts independent.
    seeds: [u64; 4],
}

impl ContactFilter {
    fn from_contacts(
        contacts: &HashSet<u32>,
        kind: ContactKind,
        noise_key: &NoiseKey,
        rules: &Rules,
    ) -> Self {
        let word_count = rules.count_fitting::<u64>(Structure::Contacts) / FILTER_BUDGET_DIVISOR;
        let seeds = noise_key.derive_key(Subkey::ContactFilters).draw_host_words(0, kind as u64);
        let mut filter = Self { words: vec![0; word_count], seeds };
        contacts.iter().for_each(|&contact| filter.add_contact(contact));
        filter
    }

    /// Returns the index of the word of `contact`, and the mask of its bits.
    fn locate_contact(&self, contact: u32) -> (usize, u64) {
        let hash_contact = |index: usize| {
            ContactKey::default()
                .hash_peer(u64::from(contact) ^ self.seeds[index], self.seeds[index + 2])
        };
        let mask =
            [0, 6, 12].iter().fold(0, |mask, shift| mask | 1 << (hash_contact(1) >> shift & 63));
        (hash_contact(0) as usize % self.words.len(), mask)
    }

    fn add_contact(&mut self, contact: u32) {
        let (index, mask) = self.locate_contact(contact);
        self.words[index] |= mask;
    }

    fn matches_contact(&self, contact: u32) -> bool {
        let (index, mask) = self.locate_contact(contact);
        self.words[index] & mask == mask
    }
}

/// The contacts of one kind from some epochs.
#[derive(Default)]
struct Generation {
    contacts: HashSet<u32>,
    /// It keeps only the contacts with this many trailing zero bits.
    sampling_bits: u32,
    /// All contacts, once `contacts` is a sample.
    filter: Option<ContactFilter>,
}

impl Generation {
    fn covers_contact(&self, contact: u32) -> bool {
        contact.trailing_zeros() >= self.sampling_bits
    }

    fn may_have_dropped_contact(&self, contact: u32) -> bool {
        !self.covers_contact(contact)
            && self.filter.as_ref().is_none_or(|filter| filter.matches_contact(contact))
    }

    #[inline]
    fn add_contact(
        &mut self,
        contact: u32,
        kind: ContactKind,
        capacity: usize,
        noise_key: &NoiseKey,
        rules: &Rules,
    ) {
        if let Some(filter) = &mut self.filter {
            filter.add_contact(contact);
        }
        if self.covers_contact(contact) {
            self.contacts.insert(contact);
        }
        while self.contacts.len() >= capacity {
            if self.sampling_bits == 0 && kind != ContactKind::Server {
                self.filter =
                    Some(ContactFilter::from_contacts(&self.contacts, kind, noise_key, rules));
            }
            self.sampling_bits += 1;
            let contacts = mem::take(&mut self.contacts).into_iter();
            self.contacts = contacts.filter(|&it| self.covers_contact(it)).collect();
        }
    }
}

/// A contact that would excuse a suspect, and that is outside the sample of a full table.
#[derive(PartialEq)]
pub struct DroppedContact {
    contact: u32,
    /// Whether the filters leave it possible that the table had it.
    is_matched: bool,
}

/// Each contact is kept for one to two times the age of the oldest record that counts.
#[derive(Default)]
pub struct Contacts {
    /// For each [`ContactKind`], the current generation and the previous one.
    tables: [[Generation; 2]; ContactKind::COUNT],
    watched: WatchedContacts,
    /// The epochs since the current generations were empty.
    age: u32,
    /// The closed epochs since a restart, or an outage of all outbound records, has lost contacts.
    restart_age: Option<u32>,
    /// The closed epochs since each of [`FamilyCounts::has_sampled_contacts`].
    subsampling_ages: [Option<u32>; 2],
    /// Whether the open epoch and the previous one have a contact from an outbound record.
    has_peers: [bool; 2],
    /// Whether the open epoch has a fault, and the epochs with such a contact since the last one without a fault.
    has_fault: bool,
    faulty_peer_epoch_count: u32,
}

impl Contacts {
    pub fn add_contacts<F: AddressFamily>(
        &mut self,
        counts: &FamilyCounts<F>,
        noise_key: &NoiseKey,
        rules: &Rules,
    ) {
        use ContactKind::{Connection, Datagram, Request, Server};
        let capacities = [Server, Connection, Request, Datagram].map(|it| it.get_capacity(rules));
        let mut add_contact = |kind: ContactKind, contact| {
            self.tables[kind as usize][0].add_contact(
                contact,
                kind,
                capacities[kind as usize],
                noise_key,
                rules,
            );
        };
        let (mut contacts, mut datagram_contacts) =
            (&counts.contacts[..], &counts.datagram_contacts[..]);
        let tagged_contacts;
        if counts.has_untagged_contacts {
            // Each may be that of a peer or of a server.
            let tag_contact =
                |it: &Unaligned<u32>| [it.0 >> 1, it.0 >> 1 | IS_SERVER].map(Unaligned);
            tagged_contacts = Vec::from_iter(contacts.iter().flat_map(tag_contact));
            (contacts, datagram_contacts) = (&tagged_contacts, &[]);
        }
        for contact in contacts.iter().map(|it| it.0) {
            self.has_peers[0] |= contact & IS_SERVER == 0;
            add_contact(if contact & IS_SERVER == 0 { Connection } else { Server }, contact);
        }
        for tagged in datagram_contacts.iter().map(|it| it.0) {
            add_contact(
                if tagged & IS_REQUEST == 0 { Datagram } else { Request },
                tagged & !IS_REQUEST,
            );
        }
        for (age, is_sampled) in self.subsampling_ages.iter_mut().zip(counts.has_sampled_contacts) {
            *age = is_sampled.then_some(0).or(*age);
        }
        self.watched.add_contacts(contacts.iter().map(|it| it.0));
    }

    pub fn contains_contact(&self, contact: u32) -> bool {
        self.tables.iter().flatten().any(|it| it.contacts.contains(&contact))
            || self.watched.contains_contact(contact)
    }

    /// Returns the contacts that would excuse the `rows` of one sender, if they are outside a full table's sample.
    pub fn list_dropped_contacts<F: AddressFamily>(
        &self,
        rows: &[FloodRow<F>],
        rules: &Rules,
    ) -> Vec<DroppedContact> {
        let mut contacts = Vec::new();
        for is_matched in [true, false] {
            let is_dropped = |kind: ContactKind, contact| {
                self.tables[kind as usize].iter().any(|it| match is_matched {
                    true => it.may_have_dropped_contact(contact),
                    false => !it.covers_contact(contact),
                })
            };
            let server =
                find_server_contact(rows, rules).filter(|&it| is_dropped(ContactKind::Server, it));
            let peers = rows.iter().filter_map(|row| find_unknown_peer(row, rules, is_dropped));
            contacts
                .extend(peers.chain(server).map(|contact| DroppedContact { contact, is_matched }));
        }
        contacts.dedup();
        contacts
    }

    /// A filter that is still filling can match a contact later, so those that it does not match get some watches too.
    pub fn watch_contacts<'a>(
        &mut self,
        contacts: impl Iterator<Item = &'a DroppedContact> + Clone,
        rules: &Rules,
    ) {
        let capacity = ContactKind::Request.get_capacity(rules) / WATCH_CAPACITY_DIVISOR;
        for (is_matched, capacity) in [(true, capacity), (false, capacity / 4 * 3)] {
            let contacts = contacts.clone().filter(|it| it.is_matched == is_matched);
            contacts.for_each(|it| self.watched.watch_contact(it.contact, capacity));
        }
    }

    /// Returns whether a contact that would excuse the `rows` of one sender may have been lost.
    pub fn may_lack_contact<F: AddressFamily>(&self, rows: &[FloodRow<F>], rules: &Rules) -> bool {
        self.is_contact_unknown(rows, rules, |generation, contact| {
            !generation.covers_contact(contact)
        })
    }

    /// Returns whether the filters leave it possible that the contact of any of `rows` has been lost.
    pub fn may_have_dropped_contact<F: AddressFamily>(
        &self,
        rows: &[FloodRow<F>],
        rules: &Rules,
    ) -> bool {
        rows.chunks(1)
            .any(|row| self.is_contact_unknown(row, rules, Generation::may_have_dropped_contact))
    }

    /// `is_unknown` returns whether one generation cannot tell if it had a contact.
    fn is_contact_unknown<F: AddressFamily>(
        &self,
        rows: &[FloodRow<F>],
        rules: &Rules,
        is_unknown: impl Fn(&Generation, u32) -> bool,
    ) -> bool {
        let precedes_age = |age: u32| {
            rows.iter().all(|row| row.get_span().oldest > age.saturating_mul(TICKS_PER_EPOCH))
        };
        // The requests for later answers have arrived. One epoch allows for their exports.
        let is_subsampled = self
            .subsampling_ages
            .map(|age| age.is_some_and(|it| precedes_age(it.saturating_sub(1))));
        let is_uncovered = |kind: ContactKind, contact| {
            is_subsampled[usize::from(matches!(kind, ContactKind::Request | ContactKind::Datagram))]
                || self.tables[kind as usize].iter().any(|it| is_unknown(it, contact))
                    && !self.watched.covers_contact(contact, rules)
        };
        let peer_tables = &self.tables[ContactKind::Connection as usize];
        let has_outbound_flows = peer_tables.iter().any(|it| !it.contacts.is_empty());
        (has_outbound_flows && self.restart_age.is_some_and(precedes_age))
            || find_server_contact(rows, rules)
                .is_some_and(|it| is_uncovered(ContactKind::Server, it))
            || rows.iter().all(|row| find_unknown_peer(row, rules, is_uncovered).is_some())
    }

    /// Returns whether a table has been full, and keeps only a sample.
    pub fn is_sampled(&self) -> bool {
        self.tables.iter().flatten().any(|it| it.sampling_bits > 0)
    }

    pub fn record_restart(&mut self) {
        self.restart_age = Some(0);
    }

    /// If some outbound records still arrive, the peers that those excuse cast doubt on the others.
    pub fn record_fault(&mut self) {
        self.has_fault = true;
        self.faulty_peer_epoch_count =
            self.faulty_peer_epoch_count.saturating_add(self.has_peers[0].into());
        if self.has_peers != [true; 2]
            && self.faulty_peer_epoch_count <= MAX_OUTAGE_PEER_EPOCH_COUNT
        {
            self.record_restart();
        }
    }

    pub fn open_epoch(&mut self, rules: &Rules) {
        self.faulty_peer_epoch_count *= u32::from(mem::take(&mut self.has_fault));
        self.has_peers = [false, self.has_peers[0]];
        self.restart_age = self.restart_age.map(|age| age.saturating_add(1));
        self.subsampling_ages = self.subsampling_ages.map(|age| age.map(|it| it.saturating_add(1)));
        self.watched.open_epoch(rules);
        self.age += 1;
        if self.age >= rules.bucket_count {
            for [current, previous] in &mut self.tables {
                *previous = mem::take(current);
            }
            self.age = 0;
        }
    }
}
