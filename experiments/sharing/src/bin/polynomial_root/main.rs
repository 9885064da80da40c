//! Uploads the IPv4 root as a mask and a polynomial, and expands it on replicated shares.
//!
//! Usage: `polynomial_root CAPACITY`, the nonempty rows of a member: a power of two up to 524,288.

mod code;

use std::array::from_fn;

use sharing_experiment::{Stream, Vector, measure_cpu_time};

use code::{Code, Row};

const SHARD_COUNT: usize = 16;
/// The rows of 16 cells in a shard.
const ROW_COUNT: usize = 57_344;
/// One member for each lane.
const MEMBER_COUNT: usize = 64;

/// One shard of all members, or one component of it.
struct Component {
    /// For each row, the members that have a vote in it.
    masks: Vec<u64>,
    coefficients: Vec<Row>,
}

impl Component {
    fn new(roots: &[Vec<u16>], polynomials: &[Vec<u16>]) -> Self {
        let pack_mask = |row: usize| (0..64).map(|m| u64::from(roots[m][row] != 0) << m).sum();
        let pack_coefficient = |index: usize| {
            [0, 8].map(|bit| Vector::from_bytes(from_fn(|m| (polynomials[m][index] >> bit) as u8)))
        };
        Self {
            masks: (0..ROW_COUNT).map(pack_mask).collect(),
            coefficients: (0..polynomials[0].len()).map(pack_coefficient).collect(),
        }
    }

    /// Draws a component, and subtracts it from `self`.
    fn split_off(&mut self, stream: &mut Stream) -> Self {
        let masks: Vec<_> = self.masks.iter().map(|_| stream.draw_word()).collect();
        let coefficients: Vec<Row> =
            self.coefficients.iter().map(|_| from_fn(|_| stream.draw_vector())).collect();
        self.masks.iter_mut().zip(&masks).for_each(|(x, y)| *x ^= y);
        let own = self.coefficients.as_flattened_mut();
        own.iter_mut().zip(coefficients.as_flattened()).for_each(|(x, &y)| *x ^= y);
        Self { masks, coefficients }
    }
}

/// Writes a group's additive share of mask AND row for one block of rows. A gate would reshare it.
fn expand_block(code: &Code, held: [&Component; 2], block: usize, buffers: &mut [Vec<Row>; 2]) {
    for (rows, component) in buffers.iter_mut().zip(held) {
        rows.clone_from(&component.coefficients);
        code.evaluate_block(rows, block);
    }
    let [own_rows, next_rows] = buffers;
    let [own_masks, next_masks] = held.map(|held| &held.masks[block * own_rows.len()..]);
    let masks = own_masks.iter().zip(next_masks);
    for ((own, next), (&own_mask, next_mask)) in own_rows.iter_mut().zip(next_rows).zip(masks) {
        *own = from_fn(|k| own[k].keep_lanes(own_mask ^ next_mask) ^ next[k].keep_lanes(own_mask));
    }
}

/// Member 0 has no votes. Members 1 to 3 fill the capacity with regular patterns.
fn create_root(member: usize, capacity: usize, stream: &mut Stream) -> Vec<u16> {
    let mut rows = vec![0; ROW_COUNT];
    match member {
        0 => {}
        1 => rows[..capacity].fill(u16::MAX),
        2 => rows[ROW_COUNT - capacity..].fill_with(|| stream.draw_word() as u16 | 1),
        3 => (0..capacity).for_each(|k| rows[k * (ROW_COUNT / capacity)] = 1 << (k % 13)),
        _ => {
            for _ in 0..capacity * (member + 1) / MEMBER_COUNT {
                let cell = stream.draw_word() as usize % (16 * ROW_COUNT);
                rows[cell / 16] |= 1 << (cell % 16);
            }
        }
    }
    rows
}

fn main() {
    sharing_experiment::require_instructions();
    let total: usize = std::env::args().nth(1).expect("expected CAPACITY").parse().unwrap();
    let (code, capacity, mut stream) = (Code::new(), total / SHARD_COUNT, Stream::new(&[total]));
    assert!(capacity.is_power_of_two() && (2..ROW_COUNT).contains(&capacity));
    assert!(code.interpolate_rows(&vec![1; capacity + 1], capacity).is_none());
    let (mut gateway_seconds, mut group_seconds) = (0.0, 0.0);
    let mut buffers: [[Vec<Row>; 2]; 3] = Default::default();
    for _ in 0..SHARD_COUNT {
        let roots: [_; MEMBER_COUNT] = from_fn(|m| create_root(m, capacity, &mut stream));
        let polynomials = measure_cpu_time(&mut gateway_seconds, || {
            roots.each_ref().map(|root| code.interpolate_rows(root, capacity).unwrap())
        });
        let mut explicit = Component::new(&roots, &polynomials);
        let shares = [explicit.split_off(&mut stream), explicit.split_off(&mut stream), explicit];

        for block in 0..ROW_COUNT.div_ceil(capacity) {
            for (group, buffers) in buffers.iter_mut().enumerate() {
                let held = [&shares[group], &shares[(group + 1) % 3]];
                measure_cpu_time(&mut group_seconds, || expand_block(&code, held, block, buffers));
            }
            for (k, row) in (block * capacity..ROW_COUNT).take(capacity).enumerate() {
                let [a, b, c] = buffers.each_ref().map(|buffers| buffers[0][k]);
                let [low, high] = from_fn(|byte| (a[byte] ^ b[byte] ^ c[byte]).to_bytes());
                assert!((0..64).all(|m| roots[m][row].to_le_bytes() == [low[m], high[m]]));
            }
        }
    }
    let byte_count = SHARD_COUNT * (ROW_COUNT / 8 + 2 * capacity);
    println!(
        "capacity {total}: {byte_count} bytes, {:.1} times smaller; CPU-ms a member: gateway \
         {:.1}, group {:.3}; equals plaintext",
        (2 * SHARD_COUNT * ROW_COUNT) as f64 / byte_count as f64,
        1e3 * gateway_seconds / MEMBER_COUNT as f64,
        1e3 * group_seconds / (3 * MEMBER_COUNT) as f64,
    );
}
