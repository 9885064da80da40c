//! Evaluates and verifies "at least 3 of n" on the IPv4 root among five groups with threshold 2.
//!
//! Usage: `five_groups MEMBERS SHARDS`, where `SHARDS` is 16, 32 or 64.

mod check;
mod code;
mod field;
mod gates;

use std::array::from_fn;

use sharing_experiment::{Stream, Vector, measure_cpu_time, view_bytes};

use check::Check;
use code::PARTY_COUNT;
use gates::{Session, Shared, Upload, reconstruct_secret, share_constant, xor_shares};

const ROOT_CELL_COUNT: usize = 14_680_064;

/// Adds `bits` and the constant `first` with a chain of full adders, and returns the carries.
fn add_bits(session: &mut Session, bits: &[Shared], first: bool) -> Vec<Shared> {
    let length = bits[0][0].len();
    let (mut sum, zero) = (share_constant(first, length), share_constant(false, length));
    let add_pair = |pair: &[Shared]| {
        let (x, y) =
            (xor_shares(&pair[0], &sum), xor_shares(&pair[0], pair.get(1).unwrap_or(&zero)));
        sum = xor_shares(&sum, &y);
        xor_shares(session.and_shares(x, y), &pair[0])
    };
    bits.chunks(2).map(add_pair).collect()
}

fn find_three_votes(session: &mut Session, votes: &[Shared]) -> Shared {
    let twos = add_bits(session, votes, true);
    let mut fours = std::collections::VecDeque::from(add_bits(session, &twos, false));
    loop {
        let x = fours.pop_front().unwrap();
        let Some(y) = fours.pop_front() else { return x };
        fours.push_back(xor_shares(&xor_shares(&x, &y), session.and_shares(x, y)));
    }
}

/// Returns uploads with one or two votes a cell on average, and the cells that have three.
fn create_uploads(shard: usize, member_count: usize, cell_count: usize) -> (Vec<Upload>, Vec<u8>) {
    let (mut stream, mut counts) = (Stream::new(&[9, shard]), vec![0u16; cell_count]);
    let create_upload = |member| {
        let draw = |_| {
            (0..member_count.ilog2()).fold(Vector::from_byte(255), |x, _| x & stream.draw_vector())
        };
        let votes: Vec<_> = (0..cell_count / 512).map(draw).collect();
        for (counts, byte) in counts.as_chunks_mut::<8>().0.iter_mut().zip(view_bytes(&votes)) {
            (0..8).for_each(|bit| counts[bit] += u16::from(byte >> bit & 1));
        }
        Upload::new(shard * member_count + member, &votes)
    };
    let uploads = (0..member_count).map(create_upload).collect();
    let pack = |counts: &[u16]| (0..8).map(|bit| u8::from(counts[bit] >= 3) << bit).sum();
    (uploads, counts.chunks(8).map(pack).collect())
}

fn read_uploads(uploads: &[Upload]) -> Vec<Shared> {
    uploads.iter().map(|upload| from_fn(|party| upload.read_shares(party))).collect()
}

fn main() {
    sharing_experiment::require_instructions();
    let arguments: Vec<usize> = std::env::args().skip(1).map(|x| x.parse().unwrap()).collect();
    let [member_count, shard_count] = arguments[..] else { panic!("expected MEMBERS SHARDS") };
    let (mut seconds, mut byte_count, mut round_count) = ([0.0; 3], 0, 0);
    for id in 0..shard_count {
        let (uploads, expected) = create_uploads(id, member_count, ROOT_CELL_COUNT / shard_count);
        let (mut session, mut check) = (Session { id, ..Session::default() }, Check::default());
        let votes = measure_cpu_time(&mut seconds[0], || read_uploads(&uploads));
        let released = measure_cpu_time(&mut seconds[1], || find_three_votes(&mut session, &votes));
        assert!(measure_cpu_time(&mut seconds[2], || check.verify_gates(&session)));
        assert!(view_bytes(&reconstruct_secret(&released)) == expected);
        byte_count += session.sent_byte_count;
        round_count = check.round_count;
    }
    let [inputs, gates, check] = seconds.map(|total| total / PARTY_COUNT as f64);
    println!(
        "{member_count} members, per group: {:.3} CPU-s (inputs {inputs:.3}, gates {gates:.3}, \
         check {check:.3}), {:.1} MB of gates, {round_count} rounds to check; equals plaintext",
        inputs + gates + check,
        (byte_count / PARTY_COUNT) as f64 / 1e6,
    );
}

#[cfg(test)]
mod tests {
    use super::*;
    use gates::Fault;

    const CELL_COUNT: usize = 32_768;

    fn evaluate_circuit(id: usize, faults: Vec<Fault>) -> Session {
        let mut session = Session { id, faults, ..Session::default() };
        find_three_votes(&mut session, &read_uploads(&create_uploads(id, 8, CELL_COUNT).0));
        session
    }

    #[test]
    fn wrong_gates_of_one_or_two_parties_are_refused() {
        let mut stream = Stream::new(&[10]);
        let mut draw = |limit| stream.draw_word() as usize % limit;
        for id in 0..300 {
            let first = draw(PARTY_COUNT);
            let parties = [first, (first + 1 + draw(4)) % PARTY_COUNT];
            let faults =
                parties.map(|party| Fault { party, gate: draw(7), cell: draw(CELL_COUNT) });
            let session = evaluate_circuit(id, faults[..id % 3].to_vec());
            assert_eq!(Check::default().verify_gates(&session), id % 3 == 0);
        }
    }

    #[test]
    fn unequal_messages_to_two_neighbours_are_refused() {
        let mut session = evaluate_circuit(0, Vec::new());
        session.received[1][0].update(&[1]);
        assert!(!Check::default().verify_gates(&session));
    }

    #[test]
    fn an_altered_broadcast_is_refused() {
        let (session, mut honest) = (evaluate_circuit(0, Vec::new()), Check::default());
        assert!(honest.verify_gates(&session));
        for round in 1..honest.round_count - 2 {
            let mut check = Check::default();
            check.faulty_round = Some(round);
            assert!(!check.verify_gates(&session));
        }
    }
}
