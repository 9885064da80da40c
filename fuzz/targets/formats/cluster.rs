//! Simulated processes that receive altered messages, or start on altered files. This reaches the
//! handlers, the attachments, and the decoders that are private to a crate.

use std::sync::{Arc, LazyLock, Mutex};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use sodalis_host::Disk;
use sodalis_net::Message;
use sodalis_net::catalog::{find_tree_encoders, list_procedures};
use sodalis_protocol::ledger::EpochResult;
use sodalis_protocol::{Consortium, GroupSet, Party};
use sodalis_simulation::cluster::{Cluster, ClusterOptions, ClusterShape};
use sodalis_simulation::faults::Fault;
use sodalis_simulation::world::{Envelope, Machine, run_simulation};
use tokio::time::sleep;

use crate::fixtures::{list_cluster_files, read_latest_text};
use crate::mutation::{alter_attachments, alter_tree};

/// Includes the closes of two epochs.
const RUN_DURATION: Duration = Duration::from_secs(23);
const MAX_KIND_COUNT: usize = 128;

pub fn list_cluster_seeds() -> Vec<Vec<u8>> {
    let create_seed = |index: u8| {
        let mut random = StdRng::seed_from_u64(index.into());
        let rates = (0..MAX_KIND_COUNT).map(|_| [0, 0, 20, 100][random.random_range(0..4)]);
        [index, index, index].into_iter().chain(rates).collect()
    };
    (0..16).map(create_seed).collect()
}

/// The input is the simulation's seed, the index of the faulty party, the options, and for each kind of
/// message how many in 256 the party alters. Its Raft messages stay intact, because Raft trusts them.
pub fn run_with_altered_messages(input: &[u8]) {
    let Some((&[seed, party_index, options], rates)) = input.split_first_chunk() else { return };
    run_simulation(seed.into(), async |world| {
        world.set_groups(if options & 3 == 0 { GroupSet::THREE } else { GroupSet::FOUR });
        let has_collectors = options & 0x1c == 4;
        let cluster_options = ClusterOptions { has_collectors, ..ClusterOptions::default() };
        let cluster = Cluster::start_with_capacity(&world, ClusterShape::SMALLEST, cluster_options);
        // The default observer expects well-formed messages.
        world.set_observer(|_| {});
        let mut parties = Vec::from_iter(cluster.groups.into_iter().map(Party::Group));
        parties.insert(1, cluster.gateways[0].identity.party.clone());
        let party = parties.swap_remove(usize::from(party_index) % parties.len());
        cluster.wait_for_all_groups().await;
        let (rates, procedures) = (rates.to_vec(), list_procedures());
        let random = Mutex::new(StdRng::seed_from_u64(seed.into()));
        world.set_interceptor(move |envelope, message| {
            let Envelope { sender, method, is_response, .. } = *envelope;
            let direction = usize::from(is_response);
            let index = 2 * procedures.range(..method).count() + direction;
            let (rate, random) = (*rates.get(index).unwrap_or(&0), &mut *random.lock().unwrap());
            if sender.identity.party == party
                && !method.starts_with("raft.")
                && random.random::<u8>() < rate
            {
                let Some(decoders) = procedures.get(method) else { return Duration::ZERO };
                let tree = decoders[direction](&message.body).unwrap();
                alter_message(
                    message,
                    tree,
                    find_tree_encoders(method).unwrap()[direction],
                    random,
                );
            }
            Duration::ZERO
        });
        // A lost disk makes the processes fetch shares, bodies and entries from each other.
        let machine = world.draw_item(&world.list_machines());
        let fault = async {
            sleep(world.draw_millis(9_000..=12_000)).await;
            Fault::EmptyDisk.inject_into(&machine, Duration::from_secs(3)).await;
        };
        tokio::join!(fault, sleep(RUN_DURATION));
    });
}

fn alter_message(
    message: &mut Message,
    tree: ciborium::Value,
    encode: sodalis_net::catalog::TreeEncoder,
    random: &mut StdRng,
) {
    if random.random_ratio(if message.attachments.is_empty() { 1 } else { 10 }, 20) {
        return alter_attachments(&mut message.attachments, random);
    }
    let try_change = |_| {
        let mut tree = tree.clone();
        alter_tree(&mut tree, random);
        encode(&tree).filter(|body| *body != message.body)
    };
    if let Some(body) = (0..8).find_map(try_change) {
        message.body = body.into();
    }
}

/// The files of one node and one gateway, without most of the receipts.
static FILES: LazyLock<Vec<(String, Vec<u8>)>> = LazyLock::new(|| {
    let mut files = list_cluster_files();
    files.retain(|(path, _)| {
        (path.starts_with("a1/") || path.starts_with("m05/"))
            && (!path.contains("submissions-v1") || path.ends_with("00.json"))
    });
    files
});

pub fn list_directory_seeds() -> Vec<Vec<u8>> {
    (0..FILES.len() as u8).map(|index| vec![index, 0, 20, 0, 0, 0xff]).collect()
}

/// The input is the index of a file, and changes to it: each is a shift, a 2-byte offset that is
/// multiplied by two to the power of that shift, an addend to the offset, and the new byte.
pub fn start_on_altered_files(input: &[u8]) {
    static CONSORTIUM: LazyLock<Arc<Consortium>> =
        LazyLock::new(|| Arc::new(read_latest_text("cluster/consortium.toml").parse().unwrap()));
    static CLOSE_MILLIS: LazyLock<u64> = LazyLock::new(|| {
        let results = read_latest_text("cluster/results.jsonl");
        let result: EpochResult = serde_json::from_str(results.lines().last().unwrap()).unwrap();
        CONSORTIUM.get_close_millis(result.epoch)
    });
    let Some((&index, changes)) = input.split_first() else { return };
    let Some((altered_path, mut contents)) = FILES.get(usize::from(index)).cloned() else { return };
    for &[shift, low, high, addend, byte] in changes.as_chunks().0 {
        let offset =
            (usize::from(u16::from_le_bytes([low, high])) << (shift % 8)) + addend as usize;
        let length = contents.len();
        contents[offset % length] = byte;
    }
    let name = altered_path.split('/').next().unwrap();
    run_simulation(0, async |world| {
        let _cluster = Cluster::create_machines(&world, ClusterShape::SMALLEST, CONSORTIUM.clone());
        let machines = world.list_machines();
        let machine = machines.iter().find(|it| it.identity.name.as_str() == name).unwrap();
        for (path, original) in &*FILES {
            let Some(relative_path) = path.strip_prefix(&format!("{name}/")) else { continue };
            let disk = machine.get_disk();
            disk.create_directory(relative_path.rsplit_once('/').unwrap_or_default().0).unwrap();
            let contents = if *path == altered_path { &contents } else { original };
            disk.write_file(relative_path, &[contents]).unwrap();
        }
        sleep(Duration::from_millis(*CLOSE_MILLIS + 4_500 - world.get_unix_millis())).await;
        Machine::start_process(machine);
        sleep(Duration::from_millis(500)).await;
    });
}
