//! Checks, prepared cells, conditional openings and branches: their results, and the conditions on
//! which their privacy depends.

use std::collections::BTreeSet;
use std::sync::Mutex;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use sodalis_sketch::Parallelism;

use crate::keys::Key;
use crate::linear::MaskedRows;
use crate::session::CheckJob;
use crate::test_support::{CONTEXT, InterceptedChannel, build_threshold_circuit, read_bit};
use crate::testing::{MemoryChannel, run_parties, split_words};
use crate::{
    Backend, Channel, CircuitBuilder, ConditionalOpening, Goal, InputRange, Job, Kernel,
    MessageKind, MpcError, PartyIndex, SecretBits, Session,
};

/// Vectors of bits, with their three components.
pub(super) struct SharedVectors {
    vectors: Vec<Vec<u64>>,
    pub components: Vec<[Vec<u64>; 3]>,
}

impl SharedVectors {
    pub fn new(vectors: Vec<Vec<u64>>) -> Self {
        Self { components: vectors.iter().map(|words| split_words(words)).collect(), vectors }
    }

    /// Returns each member's votes, where `count_votes` gives a cell's number of random voters.
    pub fn draw_votes(
        member_count: usize,
        word_count: usize,
        count_votes: impl Fn(usize) -> usize,
    ) -> Self {
        let (mut rng, mut votes) =
            (StdRng::seed_from_u64(1), vec![vec![0; word_count]; member_count]);
        for cell in 0..64 * word_count {
            for member in rand::seq::index::sample(&mut rng, member_count, count_votes(cell)) {
                votes[member][cell / 64] |= 1 << (cell % 64);
            }
        }
        Self::new(votes)
    }

    pub fn get_shares(&self, party: PartyIndex) -> Vec<SecretBits> {
        let get_share = |components: &[Vec<u64>; 3]| {
            let mut bits = SecretBits::new_zeroed(2, 64 * components[0].len());
            (0..2).for_each(|index| {
                bits.write_words(index, 0, &components[(party.to_usize() + index) % 3])
            });
            bits
        };
        self.components.iter().map(get_share).collect()
    }

    fn list_released_blocks(&self, threshold: usize, block_length: usize) -> Vec<usize> {
        let count_votes = |cell| self.vectors.iter().filter(|votes| read_bit(votes, cell)).count();
        let cells = (0..64 * self.vectors[0].len()).filter(|&cell| count_votes(cell) >= threshold);
        Vec::from_iter(cells.map(|cell| cell / block_length).collect::<BTreeSet<_>>())
    }
}

fn start_session<C: Channel>(channel: C, party: PartyIndex) -> Session<C> {
    Session::start_on_channel(channel, party, &CONTEXT).unwrap()
}

fn start_with_fixed_keys<C: Channel>(channel: C, party: PartyIndex, right_byte: u8) -> Session<C> {
    let keys = [9, right_byte].map(|byte| Key::copy_from(&[byte; 32]));
    Session::start_with_keys(channel, party, &CONTEXT, keys).unwrap()
}

fn read_vectors<'a>(vectors: &'a [&'a SecretBits]) -> impl Fn(InputRange, &mut [u64]) + Sync {
    |range, words| {
        let component = vectors[range.input_index].get_component(range.component_index);
        words.copy_from_slice(&component[range.first_word..][..words.len()]);
    }
}

pub(super) async fn compute_checks(
    session: &mut Session<impl Channel>,
    votes: &[SecretBits],
    threshold: usize,
    block_length: usize,
) -> Result<SecretBits, MpcError> {
    let (member_count, cell_count) = (votes.len(), 64 * votes[0].get_component(0).len());
    let votes: Vec<_> = votes.iter().collect();
    let read_votes = &read_vectors(&votes);
    session
        .check_blocks(CheckJob { read_votes, member_count, cell_count, threshold, block_length })
        .await
}

/// Returns the indices of the checks that are not zero.
async fn open_checks(
    session: &mut Session<impl Channel>,
    checks: &SecretBits,
) -> Result<Vec<usize>, MpcError> {
    let opened = session.open(&[checks]).await?.remove(0);
    Ok((0..opened.len()).filter(|&index| opened[index] != 0).collect())
}

/// Returns the checks, and the padded votes that were opened for them.
pub(super) async fn compute_prepared_checks(
    session: &mut Session<impl Channel>,
    votes: &[SecretBits],
) -> Result<(SecretBits, Vec<u64>), MpcError> {
    let cell_count = 64 * votes[0].get_component(0).len();
    let cells = session.take_vote_pads(votes.len(), cell_count).expect("the supply suffices");
    let pads = cells.read_pads();
    let mut builder = CircuitBuilder::default();
    let (mut wires, pad_wires) = (builder.add_inputs(votes.len()), builder.add_inputs(pads.len()));
    wires.resize(pads.len(), crate::Wire::ZERO);
    let outputs: Vec<_> =
        wires.iter().zip(pad_wires).map(|(&vote, pad)| builder.open_sum(vote, pad)).collect();
    let inputs: Vec<_> = votes.iter().chain(&pads).collect();
    let (circuit, read_input) = (&builder.build_circuit(&outputs), &read_vectors(&inputs));
    let outputs = session.evaluate(&[Job { circuit, cell_count, read_input }]).await?.remove(0);
    let padded_votes: Vec<_> = outputs.iter().map(|bits| bits.get_component(0)).collect();
    Ok((cells.compute_checks(&padded_votes), padded_votes.concat()))
}

/// Sends every kind of message but an announcement, and returns for each check whether it is nonzero.
pub(super) async fn run_every_operation(
    session: &mut Session<impl Channel>,
    votes: &[SecretBits],
) -> Result<Vec<Vec<u64>>, MpcError> {
    session.prepare_cells(Some(votes.len()), 1).await?;
    let checks = compute_checks(session, votes, 3, 32).await?;
    let opened = session.open_if_zero(&[&SecretBits::new_zeroed(2, 128)], &[&checks]).await?;
    let ConditionalOpening::Values(blocks) = opened else { panic!("a condition is not zero") };
    let (prepared, cells) = session
        .finish_in_branches(
            async |mut branch| {
                let (checks, _) = compute_prepared_checks(&mut branch, votes).await?;
                branch.open(&[&checks]).await
            },
            async |mut branch| {
                branch.prepare_cells(None, 1).await?;
                let (circuit, inputs) =
                    (&build_threshold_circuit(2, 2, Goal::FewestBits), Vec::from_iter(votes));
                // These gates are verified together with the checks.
                branch.withhold_reports();
                branch
                    .evaluate(&[Job {
                        circuit,
                        cell_count: 64,
                        read_input: &read_vectors(&inputs),
                    }])
                    .await?;
                branch.release_reports();
                let checks = branch
                    .check_rows(
                        MaskedRows { masks: votes, rows: votes, row_count: 8, row_bit_count: 16 },
                        3,
                    )
                    .await?;
                branch.open(&[&checks]).await
            },
        )
        .await?;
    let to_bits =
        |checks: Vec<u64>| checks.into_iter().map(|check| u64::from(check != 0)).collect();
    Ok([blocks, prepared, cells].into_iter().flatten().map(to_bits).collect())
}

/// Runs the parties with different kernels and numbers of threads, and returns their common result.
fn run_sessions<T: PartialEq>(
    run: impl AsyncFn(PartyIndex, Session<MemoryChannel>) -> Result<T, MpcError>,
) -> T {
    let kernels: Vec<Kernel> = Kernel::list_supported().collect();
    let [first, second, third] = run_parties(async |party, channel| {
        let kernel = kernels[(kernels.len() - party.to_usize() % kernels.len()) % kernels.len()];
        let session = start_session(channel, party).with_kernel(kernel);
        run(party, session.with_parallelism(Parallelism::new(1 + party.to_usize()))).await.unwrap()
    });
    assert!(first == second && second == third, "the parties have different results");
    first
}

#[test]
fn checks_are_nonzero_exactly_from_the_threshold_on() {
    for threshold in 2..=8 {
        for block_length in [1, 32] {
            // Most cells are just below the threshold, and every 45th has some count up to 12.
            let count_votes =
                |cell: usize| if cell.is_multiple_of(45) { cell / 45 % 13 } else { threshold - 1 };
            let votes = SharedVectors::draw_votes(12, 33, count_votes);
            let blocks = run_sessions(async |party, mut session| {
                let checks =
                    compute_checks(&mut session, &votes.get_shares(party), threshold, block_length)
                        .await?;
                open_checks(&mut session, &checks).await
            });
            let expected = votes.list_released_blocks(threshold, block_length);
            assert_eq!(blocks, expected, "threshold={threshold}, block_length={block_length}");
        }
    }
}

#[test]
fn every_count_up_to_a_unanimous_vote_is_released() {
    // The last case has more chunks than fit in the window.
    for (member_count, word_count) in [(3, 1), (255, 4), (1020, 16), (2048, 33), (5, 17_000)] {
        let votes =
            SharedVectors::draw_votes(member_count, word_count, |cell| cell % (member_count + 1));
        let cells = run_sessions(async |party, mut session| {
            let checks = compute_checks(&mut session, &votes.get_shares(party), 3, 1).await?;
            open_checks(&mut session, &checks).await
        });
        assert_eq!(cells, votes.list_released_blocks(3, 1), "member_count={member_count}");
    }
}

#[test]
fn masked_rows_count_only_under_their_masks() {
    let mut rng = StdRng::seed_from_u64(3);
    let mut draw_vectors =
        |length| (0..9).map(|_| (0..length).map(|_| rng.random()).collect()).collect();
    for (row_bit_count, row_count, threshold) in [(16, 301_usize, 3), (64, 70, 4), (256, 17, 3)] {
        let cell_count = row_count * row_bit_count;
        let masks = SharedVectors::new(draw_vectors(row_count.div_ceil(64)));
        let rows = SharedVectors::new(draw_vectors(cell_count.div_ceil(64)));
        let cells = run_sessions(async |party, mut session| {
            let (masks, rows) = (&masks.get_shares(party), &rows.get_shares(party));
            let rows = MaskedRows { masks, rows, row_count, row_bit_count };
            // At a threshold of 3, two of the three evaluations get prepared cells.
            session.prepare_cells(None, 2 * cell_count).await?;
            let mut cells = BTreeSet::new();
            for _ in 0..3 {
                let checks = session.check_rows(rows, threshold).await?;
                cells.insert(open_checks(&mut session, &checks).await?);
            }
            let is_used_up = session.supply.unwrap().take_sum_pads(cell_count).is_none();
            assert_eq!((cells.len(), is_used_up), (1, threshold == 3));
            Ok(cells.pop_first().unwrap())
        });
        let is_released = |&cell: &usize| {
            let members = masks.vectors.iter().zip(&rows.vectors);
            let voters = members
                .filter(|(mask, row)| read_bit(mask, cell / row_bit_count) && read_bit(row, cell));
            voters.count() >= threshold
        };
        assert_eq!(
            cells,
            Vec::from_iter((0..cell_count).filter(is_released)),
            "row_bit_count={row_bit_count}"
        );
    }
}

#[test]
fn prepared_cells_are_exact_and_used_once() {
    for (member_count, slot_count) in [(40, 40), (5, 43)] {
        let votes = SharedVectors::draw_votes(member_count, 50, |cell| cell % (member_count + 1));
        run_sessions(async |party, mut session| {
            session.prepare_cells(Some(slot_count), 128 * 64).await?;
            assert!(session.take_vote_pads(member_count, 1).is_none(), "no coin has been tossed");
            session.open_if_zero(&[], &[]).await?;
            assert!(session.take_vote_pads(slot_count + 1, 1).is_none(), "a member has no slot");
            let mut padded_words = BTreeSet::new();
            for _ in 0..2 {
                let (checks, padded_votes) =
                    compute_prepared_checks(&mut session, &votes.get_shares(party)).await?;
                assert_eq!(
                    open_checks(&mut session, &checks).await?,
                    votes.list_released_blocks(3, 1)
                );
                padded_words.extend(padded_votes);
            }
            assert_eq!(padded_words.len(), 2 * 50 * slot_count, "a pad was used twice");
            assert!(
                session.take_vote_pads(member_count, 28 * 64 + 1).is_none(),
                "28 words are left"
            );
            Ok(())
        });
    }
}

/// Equal checks would show that two cells have the same voters, and a predictable one who they are.
#[test]
fn cells_with_the_same_voters_open_independent_checks() {
    let votes = SharedVectors::new(vec![vec![u64::MAX; 300]; 3]);
    let checks = run_sessions(async |party, mut session| {
        let (votes, mut checks) = (votes.get_shares(party), Vec::new());
        session.prepare_cells(Some(3), 2 * 300 * 64).await?;
        for _ in 0..2 {
            checks.push(compute_checks(&mut session, &votes, 3, 1).await?);
            checks.push(compute_checks(&mut session, &votes, 3, 32).await?);
            checks.push(compute_prepared_checks(&mut session, &votes).await?.0);
        }
        Ok(session.open(&Vec::from_iter(&checks)).await?.concat())
    });
    let distinct_checks: BTreeSet<_> = checks.iter().filter(|&&check| check != 0).collect();
    assert_eq!(distinct_checks.len(), checks.len());
}

#[test]
fn coins_depend_on_the_key_that_a_party_lacks_and_differ_within_a_session() {
    let mut coins = BTreeSet::new();
    for varied_party in [None].into_iter().chain(PartyIndex::ALL.map(Some)) {
        let components = run_parties(async |party, inner| {
            let mut components = Vec::new();
            let intercept = |_, message: &mut Vec<u8>| {
                if MessageKind::parse_header(message) == Some(MessageKind::Coin) {
                    components.extend_from_slice(&message[1..]);
                }
            };
            let right_byte = party.to_usize() as u8 + 3 * u8::from(varied_party == Some(party));
            let mut session =
                start_with_fixed_keys(InterceptedChannel { inner, intercept }, party, right_byte);
            session.prepare_cells(Some(3), 1).await.unwrap();
            session.open_if_zero(&[], &[]).await.unwrap();
            let coin = *session.coin.as_ref().unwrap().expose_bytes();
            drop(session);
            (components, coin)
        });
        let add_components =
            |index: usize| components.iter().fold(0, |sum, (bytes, _)| sum ^ bytes[index]);
        let tossed: Vec<u8> = (0..64).map(add_components).collect();
        assert_eq!(tossed[32..], components[0].1, "the session must use the later coin");
        coins.extend(tossed.chunks(32).map(<[u8]>::to_vec));
    }
    assert_eq!(coins.len(), 4 * 2);
}

#[test]
fn the_later_coin_assigns_the_slots() {
    let [mut first, mut second] = [1, 2].map(|coin_byte| {
        let [pads, ..] = run_parties(async |party, channel| {
            let mut session = start_with_fixed_keys(channel, party, party.to_usize() as u8);
            session.prepare_cells(Some(40), 1).await.unwrap();
            session.coin = Some(Key::copy_from(&[coin_byte; 32]));
            session.take_vote_pads(40, 64).unwrap().read_pads()
        });
        Vec::from_iter(pads.iter().map(|bits| bits.get_component(0)[0]))
    });
    assert_ne!(first, second);
    first.sort_unstable();
    second.sort_unstable();
    assert_eq!(first, second);
}

#[test]
fn branches_share_no_randomness_with_each_other_or_their_parent() {
    let keys = run_sessions(async |_, mut session| {
        async fn toss_coin(session: &mut Session<impl Channel>) -> Result<[u8; 32], MpcError> {
            session.open_if_zero(&[], &[]).await?;
            Ok(*session.coin.take().unwrap().expose_bytes())
        }
        let parent = toss_coin(&mut session).await?;
        let run_branch = async |mut branch| toss_coin(&mut branch).await;
        let (first, second) = session.finish_in_branches(run_branch, run_branch).await?;
        Ok(BTreeSet::from([parent, first, second]))
    });
    assert_eq!(keys.len(), 3);
}

/// Opens a value under `condition` with fixed keys. Returns the sum of the key shares that party 0
/// receives, the rest of those messages, and its result.
fn open_under_condition(
    value: &SharedVectors,
    condition: [u64; 2],
) -> (u128, Vec<u8>, ConditionalOpening) {
    let (condition, view) =
        (SharedVectors::new(vec![condition.into()]), Mutex::new((0, Vec::new())));
    let [opened, ..] = run_parties(async |party, inner| {
        let intercept = |to: PartyIndex, message: &mut Vec<u8>| {
            let kinds = [MessageKind::ConditionalOpening, MessageKind::ConditionalOpeningDigest];
            if to.to_usize() == 0 && kinds.contains(&MessageKind::parse_header(message).unwrap()) {
                let mut view = view.lock().unwrap();
                view.0 ^= bytemuck::pod_read_unaligned::<u128>(&message[1..17]);
                view.1.extend_from_slice(&message[17..]);
            }
        };
        let mut session = start_with_fixed_keys(
            InterceptedChannel { inner, intercept },
            party,
            party.to_usize() as u8,
        );
        session
            .open_if_zero(&[&condition.get_shares(party)[0]], &[&value.get_shares(party)[0]])
            .await
            .unwrap()
    });
    let (key, payloads) = view.into_inner().unwrap();
    (key, payloads, opened)
}

#[test]
fn a_nonzero_condition_withholds_the_key_of_the_values() {
    let value = SharedVectors::new(vec![vec![5, 6, 7, 8]]);
    let (key, _, opened) = open_under_condition(&value, [0, 0]);
    assert_eq!(opened, ConditionalOpening::Values(value.vectors.clone()));
    let missing_component: &[u8] = bytemuck::cast_slice(&value.components[0][2]);
    for condition in [[1, 0], [0, 1], [1, 1], [u64::MAX, 1 << 63]] {
        let (key_sum, payloads, opened) = open_under_condition(&value, condition);
        assert_eq!(opened, ConditionalOpening::Conditions(vec![condition.into()]));
        assert!((key_sum ^ key).count_ones().abs_diff(64) < 24, "condition={condition:?}");
        for payload in payloads.chunks(32) {
            assert!(payload != missing_component && blake3::hash(missing_component) != *payload);
        }
    }
}

/// Adds errors to a layer's outputs. The pairs cancel if two outputs have the same weight, or if
/// their weights differ by a factor in GF(2^64).
const ERROR_PATTERNS: [fn(&mut [u64]); 6] = [
    |words| words[0] ^= 1,
    |words| words[words.len() - 1] ^= 1 << 63,
    |words| (words[0], words[1]) = (words[0] ^ 1, words[1] ^ 1),
    |words| (words[0], words[1]) = (words[0] ^ 2, words[1] ^ 1),
    |words| (words[0], words[words.len() / 2]) = (words[0] ^ 1, words[words.len() / 2] ^ 1),
    |words| words.iter_mut().step_by(64).for_each(|word| *word ^= 7),
];

#[test]
fn both_verifiers_reject_wrong_word_gates_with_an_honest_proof_before_any_opening() {
    let [votes, words] = [2, 64].map(|count| SharedVectors::draw_votes(6, count, |cell| cell % 7));
    // Preparation, cells, blocks, a threshold of 4, masked rows without and with prepared cells, a
    // threshold of 7, and whole rows.
    for (operation, layer_count) in [3, 3, 3, 3, 4, 1, 4, 4].into_iter().enumerate() {
        for (layer_index, add_errors) in
            (0..layer_count).flat_map(|index| ERROR_PATTERNS.map(|errors| (index, errors)))
        {
            let cheater = PartyIndex::ALL[(operation + layer_index) % 3];
            run_parties(async |party, channel| {
                let (mut session, votes) =
                    (start_session(channel, party), &votes.get_shares(party));
                if operation == 5 {
                    session.prepare_cells(None, 1).await.unwrap();
                }
                if party == cheater {
                    // The coin and the random words take the next two indices.
                    session.word_fault = Some((session.index_count + 3 + layer_index, add_errors));
                }
                let rows =
                    MaskedRows { masks: votes, rows: votes, row_count: 8, row_bit_count: 16 };
                let outcome = match operation {
                    0 => session.prepare_cells(Some(6), 1).await,
                    1 => compute_checks(&mut session, votes, 3, 1).await.map(drop),
                    2 => compute_checks(&mut session, votes, 3, 32).await.map(drop),
                    3 => compute_checks(&mut session, votes, 4, 1).await.map(drop),
                    6 => compute_checks(&mut session, votes, 7, 1).await.map(drop),
                    7 => {
                        let words = &words.get_shares(party);
                        let rows =
                            MaskedRows { rows: words, row_count: 64, row_bit_count: 64, ..rows };
                        session.check_whole_rows(rows, 3).await.map(drop)
                    }
                    _ => session.check_rows(rows, 3).await.map(drop),
                };
                let case = format!("operation={operation}, layer_index={layer_index}");
                if party == cheater {
                    // The honest parties' proofs hold, so the cheater's state is consistent.
                    return assert_eq!(outcome, Ok(()), "{case}");
                }
                assert_eq!(outcome, Err(MpcError::InvalidProof { prover: cheater }), "{case}");
                assert_eq!(session.open(&[]).await, Err(MpcError::SessionAborted), "{case}");
            });
        }
    }
}
