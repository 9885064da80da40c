//! Measures the verified threshold circuit, without a network, and checks every opened bit.
//!
//! The three parties run on one thread, so a party's CPU time is a third of the thread's.

use std::time::Duration;

use clap::Parser;
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use sodalis_mpc::testing::{run_parties, split_words};
use sodalis_mpc::{Backend, CircuitBuilder, InputRange, Job, Kernel, Session};

/// With glibc's allocator, the result depends mostly on when it returns pages to the kernel.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 40)]
    members: usize,
    /// The number of cells in all shards together.
    #[arg(long, default_value_t = 14_680_064)]
    cells: usize,
    /// The number of sessions, which run one after another.
    #[arg(long, default_value_t = 16)]
    shards: usize,
    #[arg(long, default_value_t = 5)]
    runs: usize,
    /// avx512, avx2-vpclmul, avx2 or portable. The default is every supported kernel.
    #[arg(long)]
    kernel: Option<String>,
}

/// One shard's votes, as the components of each member, and the cells that 3 members voted for.
struct Shard {
    components: Vec<[Vec<u64>; 3]>,
    expected: Vec<u64>,
}

fn generate_shard(member_count: usize, cell_count: usize, rng: &mut SmallRng) -> Shard {
    let mut votes = vec![vec![0u64; cell_count.div_ceil(64)]; member_count];
    let mut expected = votes[0].clone();
    for cell in 0..cell_count {
        let first_voter = rng.random_range(0..member_count);
        let vote_count = (rng.random::<u32>().trailing_zeros() as usize).min(member_count);
        for voter in first_voter..first_voter + vote_count {
            votes[voter % member_count][cell / 64] |= 1 << (cell % 64);
        }
        expected[cell / 64] |= u64::from(vote_count >= 3) << (cell % 64);
    }
    Shard { components: votes.iter().map(|words| split_words(words)).collect(), expected }
}

fn evaluate_shard(shard: &Shard, cell_count: usize, kernel: Kernel) {
    let results = run_parties(async |party, channel| {
        let mut builder = CircuitBuilder::default();
        let votes = builder.add_inputs(shard.components.len());
        let output = builder.compare_count(&votes, 3);
        let circuit = builder.build_circuit(&[output]);
        let read_input = |range: InputRange, words: &mut [u64]| {
            let component = (party.to_usize() + range.component_index) % 3;
            let source = &shard.components[range.input_index][component];
            words.copy_from_slice(&source[range.first_word..][..words.len()]);
        };
        let job = Job { circuit: &circuit, cell_count, read_input: &read_input };
        let mut session = Session::start_on_channel(channel, party, &[0; 32])?.with_kernel(kernel);
        let outputs = session.evaluate(&[job]).await?;
        session.open(&[&outputs[0][0]]).await
    });
    for result in results {
        assert!(result.expect("honest parties succeed")[0] == shard.expected, "wrong result");
    }
}

fn measure_cpu_time() -> Duration {
    let usage = getrusage(UsageWho::RUSAGE_SELF).expect("getrusage accepts RUSAGE_SELF");
    Duration::from_micros((usage.user_time() + usage.system_time()).num_microseconds() as u64)
}

fn main() {
    let Arguments { members, cells, shards, runs, kernel: kernel_name } = Arguments::parse();
    let cell_count = cells.div_ceil(shards);
    let mut rng = SmallRng::from_os_rng();
    let kernels = Kernel::list_supported()
        .filter(|kernel| kernel_name.as_ref().is_none_or(|name| *name == kernel.to_string()));
    for kernel in kernels {
        let mut seconds = vec![0.0; runs];
        for _ in 0..shards {
            let shard = generate_shard(members, cell_count, &mut rng);
            for total in &mut seconds {
                let start = measure_cpu_time();
                evaluate_shard(&shard, cell_count, kernel);
                *total += (measure_cpu_time() - start).as_secs_f64() / 3.0;
            }
        }
        seconds.sort_by(f64::total_cmp);
        let (fastest, median, slowest) = (seconds[0], seconds[runs / 2], seconds[runs - 1]);
        println!(
            "{kernel}: {median:.3} CPU-seconds per party ({fastest:.3} to {slowest:.3}), {:.0} µs per shard",
            1e6 * median / shards as f64,
        );
    }
}
