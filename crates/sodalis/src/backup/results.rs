//! The results that only the gateway still has, because its retention is longer than the groups'
//! or they are down.

use std::io::Read;
use std::ops::Range;

use sodalis_ledger::{Ledger, compress_body};
use sodalis_protocol::{Consortium, Epoch};

use crate::result_file::ResultReader;

/// Bounds the duration of a request, and the number of bodies in memory.
const PAGE_RESULT_COUNT: u64 = 32;

/// Verifies and stores the gateway's results of `epochs`. `query_gateway` requests a path.
pub async fn import_results<R: Read>(
    ledger: &Ledger,
    consortium: &Consortium,
    mut epochs: Range<Epoch>,
    query_gateway: impl Fn(&str) -> anyhow::Result<R>,
) -> anyhow::Result<()> {
    while !epochs.is_empty() {
        let limit = PAGE_RESULT_COUNT.min(epochs.end.0 - epochs.start.0);
        let path = format!("/v1/epochs?after={}&limit={limit}", epochs.start.0.saturating_sub(1));
        let mut results = Vec::new();
        for result in ResultReader::new(query_gateway(&path)?) {
            let (entry, body) = result?.into_entry_and_body(consortium)?;
            if !epochs.contains(&entry.epoch) {
                break;
            }
            epochs.start = entry.epoch + 1;
            results.push((entry, body.map(compress_body)));
        }
        if results.is_empty() {
            break;
        }
        ledger.insert_results(results).await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use sodalis_host::SystemHost;
    use sodalis_ledger::{BodyId, Omissions};
    use sodalis_protocol::ledger::{EpochResult, Outcome, compute_body_hash};
    use sodalis_protocol::testing::TestConsortium;
    use sodalis_sketch::Findings;
    use tokio::sync::watch;

    use super::*;

    #[tokio::test]
    async fn results_of_the_gateway_fill_gaps_and_are_verified() {
        let (keys, directory) = (TestConsortium::new(5), tempfile::tempdir().unwrap());
        let (body, mut head) = (Findings::default().encode_bytes(), keys.consortium.get_genesis());
        let entries = Vec::from_iter((0..40).map(|_| {
            let (manifest, body_hash) =
                (keys.create_manifest(head.next_epoch), compute_body_hash(&body));
            let entry = keys.create_entry(head, Outcome::Published { manifest, body_hash });
            head = entry.get_head();
            entry
        }));
        let host = SystemHost::open_directory(directory.path()).unwrap();
        let ledger =
            Ledger::open_on_host(host, watch::Sender::new(keys.consortium.clone())).await.unwrap();
        let import = async |epochs, is_forged| {
            let query_gateway = |path: &str| {
                let (after, limit) =
                    path["/v1/epochs?after=".len()..].split_once("&limit=").unwrap();
                let later = entries.iter().filter(|entry| entry.epoch.0 > after.parse().unwrap());
                let mut text = Vec::new();
                for entry in later.take(limit.parse()?) {
                    let mut result = EpochResult::new(entry, Findings::default(), &keys.consortium);
                    result.truncated = is_forged;
                    serde_json::to_writer(&mut text, &result)?;
                }
                Ok(std::io::Cursor::new(text))
            };
            import_results(&ledger, &keys.consortium, epochs, query_gateway).await
        };
        ledger.append_entries(entries[..2].to_vec()).await.unwrap();
        import(entries[38].epoch..Epoch(u64::MAX), false).await.unwrap();
        let omissions = ledger.list_omissions(head.next_epoch).await.unwrap();
        assert_eq!(omissions.gaps, [entries[2].epoch..entries[38].epoch]);
        assert!(import(omissions.gaps[0].clone(), true).await.is_err());

        for epochs in [omissions.gaps, omissions.bodiless_epochs].concat() {
            import(epochs, false).await.unwrap();
        }
        assert_eq!(ledger.list_omissions(head.next_epoch).await.unwrap(), Omissions::default());
        assert_eq!(ledger.read_entries(Epoch(0), 100).await.unwrap(), entries);
        let id = BodyId::from_entry(&entries[20]).unwrap();
        assert_eq!(ledger.wait_for_body(id).await.unwrap(), body);
    }
}
