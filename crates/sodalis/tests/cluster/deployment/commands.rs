//! Commands that need no running process.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use sodalis_collector::ApprovalFollower;
use sodalis_host::{parse_file, read_toml_file};
use sodalis_ledger::{Participant, read_keyring};
use sodalis_net::tls::{Credentials, ServerLimits, TlsTransport, TrustStore};
use sodalis_net::{CallError, Caller, Client, Peer, Router};
use sodalis_protocol::config::{Proposal, Signer};
use sodalis_protocol::ledger::{EntryApproval, Outcome, UnsignedEntry};
use sodalis_protocol::rpc::{Access, Rpc};
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Consortium, Digest, GroupId, GroupSet, Party};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::{Guide, INSTALL};

/// Returns a guide in which member `m1` has set up its gateway, and the output of `compare`.
fn set_up_member() -> (Guide, String) {
    let mut guide = super::create_keys();
    let comparison = super::assemble_first_version(&mut guide);
    let variables = [
        ("FINGERPRINT", comparison.split_whitespace().last().unwrap()),
        ("HOST", "127.0.0.1"),
        ("ADDRESS_SPACE", "198.18.0.0/16"),
        ("UNUSED_SPACE", "198.18.128.0/17"),
        ("ROUTERS", "127.0.0.0/8"),
    ];
    guide.run_block("m1", ("Set up a gateway", 0), &variables);
    (guide, comparison)
}

#[test]
fn party_sees_the_fingerprints_that_operators_compare() {
    let (guide, comparison) = set_up_member();
    for (party, line_count) in [("a", 5), ("m1", 3)] {
        let output = guide.try_script(party, "sodalis keys fingerprint", &[]).unwrap();
        assert_eq!(output.lines().count(), line_count, "{output}");
        for line in output.lines() {
            let value = line.trim_start_matches("installed version 1, ");
            assert!(comparison.contains(value), "{value} is not in {comparison}");
        }
    }
}

/// Proposes `arguments`, and has the three operators sign through files.
fn sign_offline(guide: &Guide, arguments: &str) -> Result<(), String> {
    guide.try_script(
        "a",
        &format!("sodalis consortium propose {arguments} --output ../proposal"),
        &[],
    )?;
    ["a", "b", "c"].into_iter().try_for_each(|group| {
        let command = format!("sodalis consortium sign ../proposal --output ../{group}.signature");
        guide.try_script(group, &command, &[]).map(drop)
    })
}

/// Records the proposal of `arguments` as the groups would, and returns the extended history.
fn record_version(guide: &Guide, arguments: &str) -> Consortium {
    sign_offline(guide, arguments).unwrap();
    let mut history: Consortium =
        parse_file(&guide.get_path("a/consortium.toml"), str::parse).unwrap();
    let mut proposal = Proposal::new(read_toml_file(&guide.get_path("proposal")).unwrap());
    for Signer { group, key, .. } in proposal.list_signers(history.get_latest()) {
        let file: toml::Table =
            read_toml_file(&guide.get_path(&format!("{group}.signature"))).unwrap();
        proposal.signatures.insert(key, file["signature"].clone().try_into().unwrap());
    }
    let epoch = history.get_latest().first_epoch;
    let manifest = TestConsortium { consortium: history.clone().into() }.create_manifest(epoch);
    let entry = UnsignedEntry::new(
        epoch,
        Digest::default(),
        Outcome::Withheld { manifest },
        Some(proposal.into()),
    );
    let sign_entry = |group| {
        let keyring = read_keyring(&guide.get_path(&format!("{group}/keys"))).unwrap();
        let approval = EntryApproval { epoch, group, entry_hash: entry.hash };
        (group, keyring.sign_statement(approval, &history).unwrap().signature)
    };
    let signatures = GroupSet::THREE.into_iter().map(sign_entry).collect();
    history.apply_entry(&entry.into_entry(signatures, Vec::new())).unwrap();
    history
}

fn agree_on_version(guide: &Guide, arguments: &str) {
    let history = record_version(guide, arguments);
    fs::write(guide.get_path("history"), history.encode_file()).unwrap();
    let fingerprint = history.get_latest().compute_hash();
    for party in ["a", "b", "c", "m1"] {
        let command = format!("sodalis consortium install ../history --fingerprint {fingerprint}");
        guide.try_script(party, &command, &[]).unwrap();
    }
}

#[test]
fn later_version_cannot_be_assembled_as_a_file() {
    let guide = set_up_operators();
    sign_offline(&guide, "--start-in 2h").unwrap();
    let command = "sodalis consortium assemble ../proposal ../?.signature --output ../history";
    let error = guide.try_script("a", command, &[]).unwrap_err();
    assert!(error.contains("sodalis consortium submit"), "{error}");
    assert!(!guide.get_path("history").exists());
}

#[test]
fn operator_signs_neither_a_foreign_key_nor_a_retired_one_for_its_group() {
    let guide = set_up_operators();
    for options in ["", "--authority", "--operator"] {
        let script = format!("rm -rf keys; cp -r ../c/keys .; sodalis keys rotate {options}");
        guide.try_script("impostor", &script, &[]).unwrap();
        let error = sign_offline(&guide, "../impostor/keys/public.toml").unwrap_err();
        assert!(error.contains("gives group c a signing key or authority"), "{error}");
    }
    guide.try_script("c", "sodalis keys rotate", &[]).unwrap();
    agree_on_version(&guide, "../c/keys/public.toml");
    let error = sign_offline(&guide, "../exchange/c.public.toml").unwrap_err();
    assert!(error.contains("gives group c a signing key or authority"), "{error}");
}

#[test]
fn member_installs_a_history_with_an_earlier_signing_key_of_its_own() {
    let guide = set_up_operators();
    let script = "sodalis keys rotate; cp keys/public.toml ../second.toml; sodalis keys rotate";
    guide.try_script("m1", script, &[]).unwrap();
    agree_on_version(&guide, "../second.toml");
    let output = guide.try_script("m1", "sodalis keys fingerprint", &[]).unwrap();
    assert!(output.contains("installed version 2"), "{output}");
}

#[test]
fn rotation_gives_each_process_only_the_keys_of_its_role() {
    let guide = set_up_operators();
    for (party, issue_option, expected_files) in [
        ("a", "", "signing-1.key signing-2.key tls.key tls.pem"),
        ("m1", "--collector", "tls.key tls.pem"),
    ] {
        let script = format!(
            "sodalis keys issue process {issue_option} --output issued; \
             sodalis keys rotate --all --issue issued >/dev/null; cd issued; echo *"
        );
        assert_eq!(guide.try_script(party, &script, &[]).unwrap().trim(), expected_files);
        let credentials = Credentials::load_directory(&guide.get_path(party).join("issued"));
        assert_eq!(credentials.unwrap().parse_name().unwrap().as_str(), "process");
    }
}

#[test]
fn commands_name_the_cause_of_a_wrong_argument() {
    let guide = set_up_operators();
    for (arguments, cause) in [
        ("propose --remove-group b --output proposal", "successor with `--replace-group b`"),
        ("propose --remove-group d --output proposal", "has no group d"),
        ("propose --replace-group c --output proposal", "needs its own signing_key"),
        ("propose --remove m9 --output proposal", "m9 is not a member"),
        ("review 5be107c4", "all 64 digits of its fingerprint"),
    ] {
        let error =
            guide.try_script("a", &format!("sodalis consortium {arguments}"), &[]).unwrap_err();
        assert!(error.contains(cause), "{error}");
    }
}

pub(super) fn set_up_operators() -> Guide {
    let (mut guide, comparison) = set_up_member();
    let fingerprint = comparison.split_whitespace().last().unwrap();
    for group in ["a", "b", "c"] {
        guide.run_block(group, INSTALL, &[("FINGERPRINT", fingerprint)]);
    }
    guide
}

#[tokio::test]
async fn process_starts_with_a_certificate_that_only_its_installed_history_knows() {
    let guide = set_up_operators();
    let directory = guide.get_path("m1/gateway");
    let open_participant = || {
        let [history, keys, data] =
            ["consortium.toml", "keys", "data"].map(|it| directory.join(it));
        let party = Party::Member("m1".parse().unwrap());
        Participant::open_for_party(&party, &history, &keys, &data, None).map(drop)
    };
    open_participant().unwrap();
    guide.try_script("m1", "sodalis keys rotate --authority", &[]).unwrap();
    agree_on_version(&guide, "../m1/keys/public.toml");
    let renew = "sodalis keys issue gateway --output gateway/keys; cp consortium.toml gateway/";
    guide.try_script("m1", renew, &[]).unwrap();
    open_participant().unwrap();
}

#[tokio::test]
async fn node_with_an_outdated_file_starts_and_accepts_its_certificate_with_the_next_version() {
    let guide = set_up_operators();
    let set_up_node = "sodalis keys rotate --authority; rm keys/authority-1.key; \
        sodalis keys issue a1 --output a1/keys; cp consortium.toml a1/";
    guide.try_script("a", set_up_node, &[]).unwrap();
    agree_on_version(&guide, "keys/public.toml");
    let [history, keys, data] =
        ["a/a1/consortium.toml", "a/a1/keys", "a/a1/data"].map(|path| guide.get_path(path));
    let party = Party::Group(GroupId::A);
    let node = Participant::open_for_party(&party, &history, &keys, &data, None).unwrap();
    assert!(node.transport.identify_own_certificate().is_err());

    fs::copy(guide.get_path("history"), history).unwrap();
    tokio::select! {
        never = node.follow_changes() => match never {},
        checked = node.check_certificate() => checked.unwrap(),
    }
}

#[tokio::test]
async fn node_takes_up_a_renewed_certificate_once_its_authority_is_in_effect() {
    let guide = set_up_operators();
    guide.try_script("a", "sodalis keys issue a1 --output a1/keys", &[]).unwrap();
    let [history, keys, data] =
        ["a/consortium.toml", "a/a1/keys", "a/a1/data"].map(|path| guide.get_path(path));
    let party = Party::Group(GroupId::A);
    let node = Participant::open_for_party(&party, &history, &keys, &data, None).unwrap();
    // Certificates differ in their expiry, which has whole seconds.
    let issue_certificate = async |name: &str| {
        sleep(Duration::from_millis(1100)).await;
        guide.try_script("a", &format!("sodalis keys issue {name} --output a1/keys"), &[]).unwrap();
    };
    let check_renewals = async {
        let first_expiry = node.transport.get_expiry_seconds();
        issue_certificate("a1").await;
        while node.transport.get_expiry_seconds() == first_expiry {
            sleep(Duration::from_millis(50)).await;
        }
        let second_expiry = node.transport.get_expiry_seconds();
        issue_certificate("a2").await;
        let replace_authority = "sodalis keys rotate --authority; rm keys/authority-1.key";
        guide.try_script("a", replace_authority, &[]).unwrap();
        agree_on_version(&guide, "keys/public.toml");
        node.watch_consortium().wait_for(|it| it.get_latest().version == 2).await.unwrap();
        issue_certificate("a1").await;
        sleep(Duration::from_millis(1500)).await;
        assert_eq!(node.transport.get_expiry_seconds(), second_expiry);
    };
    tokio::select! {
        never = node.follow_changes() => match never {},
        checked = timeout(Duration::from_secs(120), check_renewals) => checked.unwrap(),
    }
}

#[tokio::test]
async fn collector_with_an_outdated_file_asks_for_the_current_one_and_accepts_its_keys_with_it() {
    let guide = set_up_operators();
    let start_collector = "sodalis keys rotate --authority; rm keys/authority-1.key; \
        sodalis keys issue edge1 --collector --output edge1/keys; \
        timeout 60 sodalis collector --config outdated.toml";
    let config = "gateway = '127.0.0.1:1'\nconsortium = 'consortium.toml'\n\
        key_directory = 'edge1/keys'\ndata_directory = 'edge1/data'\n\
        http_listen = '127.0.0.1:0'\ncollector.listen = ['127.0.0.1:0']";
    fs::write(guide.get_path("m1/outdated.toml"), config).unwrap();
    let error = guide.try_script("m1", start_collector, &[]).unwrap_err();
    assert!(error.contains("consortium.toml with the gateway's file"), "{error}");

    let history = watch::channel(Arc::new(record_version(&guide, "../m1/keys/public.toml"))).1;
    TlsTransport::open_with_keys(&guide.get_path("m1/edge1/keys"), history, None).unwrap();
}

#[derive(serde::Serialize, serde::Deserialize)]
struct GetCaller;

impl Rpc for GetCaller {
    const METHOD: &'static str = "test.get_caller.v1";
    const ACCESS: Access = Access::Consortium;
    type Response = (Party, String);
}

/// Returns the identity that `server` sees in a call from `client`.
async fn identify_client(
    server: Arc<TlsTransport>,
    client: Arc<TlsTransport>,
) -> Result<(Party, String), CallError> {
    let party = server.get_identity().party.clone();
    let mut router = Router::new(party.clone());
    router.add_route(&(), async |(), caller: Caller, GetCaller| {
        Ok((caller.party, caller.name.to_string()))
    });
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let peer = Peer { party, address: listener.local_addr().unwrap().to_string() };
    let client = Client::new(client);
    tokio::select! {
        never = server.serve_router(listener, router, ServerLimits::default()) => match never {},
        response = client.call_rpc(&peer, &GetCaller, Duration::from_secs(60)) => response,
    }
}

#[tokio::test]
async fn member_process_trusts_a_recorded_authority_in_its_name_only_if_it_is_its_own() {
    let guide = set_up_operators();
    for (party, script) in [
        ("m1", "sodalis keys rotate --authority --issue gateway/keys; rm keys/authority-1.key"),
        ("impostor", "mkdir keys; cp ../m1/keys/public.toml keys; sodalis keys rotate --authority"),
    ] {
        let script = format!("{script}; sodalis keys issue edge1 --collector --output edge1");
        guide.try_script(party, &script, &[]).unwrap();
    }
    let history =
        watch::channel(Arc::new(record_version(&guide, "../impostor/keys/public.toml"))).1;
    let open_transport =
        |path| TlsTransport::open_with_keys(&guide.get_path(path), history.clone(), None).unwrap();
    let gateway = open_transport("m1/gateway/keys");
    identify_client(gateway.clone(), open_transport("impostor/edge1")).await.unwrap();

    let [installed, keys] = ["m1/consortium.toml", "m1/gateway/keys"].map(|it| guide.get_path(it));
    ApprovalFollower::restrict_transport(&gateway, history.clone(), &installed, &keys).unwrap();
    for (path, is_trusted) in [("m1/edge1", true), ("impostor/edge1", false)] {
        assert_eq!(
            identify_client(gateway.clone(), open_transport(path)).await.is_ok(),
            is_trusted
        );
        assert_eq!(
            identify_client(open_transport(path), gateway.clone()).await.is_ok(),
            is_trusted
        );
    }
}

/// Every role loads its key directory in this way when it starts.
#[tokio::test]
async fn key_directory_is_accepted_before_and_after_the_change_of_its_authority() {
    let guide = set_up_operators();
    let renew = "sodalis keys rotate --authority; sodalis keys issue process --output renewed";
    let parties = [("a", Party::Group(GroupId::A)), ("m1", Party::Member("m1".parse().unwrap()))];
    for (directory, _) in &parties {
        guide.try_script(directory, renew, &[]).unwrap();
    }
    for authority_index in [0, 1] {
        let authorities = parties.clone().map(|(directory, party)| {
            let text = fs::read_to_string(guide.get_path(directory).join("keys/public.toml"));
            let file: toml::Table = text.unwrap().parse().unwrap();
            (party, file["authorities"][authority_index].as_str().unwrap().to_owned())
        });
        let [server, client] = parties.clone().map(|(directory, _)| {
            let credentials =
                Credentials::load_directory(&guide.get_path(directory).join("renewed"));
            let trust = TrustStore::new(authorities.clone()).unwrap();
            TlsTransport::new(&credentials.unwrap(), trust, None).unwrap()
        });
        let caller = identify_client(server, client).await.unwrap();
        assert_eq!(caller, (parties[1].1.clone(), "process".to_owned()));
    }
}

#[test]
fn sample_reads_saved_lists_and_refuses_typos_and_small_space() {
    let (guide, _) = set_up_member();
    let draw_sample =
        |arguments| guide.try_script("m1", &format!("sodalis sample {arguments}"), &[]);
    let list = "\u{feff}# Unused\r\n198.18.128.0/18\r\n\r\n\"198.18.192.0/18\", # lab\r\n";
    fs::write(guide.get_path("m1/unused.txt"), list).unwrap();
    let expected = draw_sample("198.18.128.0/17").unwrap();
    for arguments in ["--file unused.txt", "\"$(cat unused.txt)\""] {
        assert_eq!(draw_sample(arguments).unwrap(), expected);
    }
    for (arguments, cause) in [
        ("198.18.128.0/16", "has host bits set"),
        ("198.18.128.0/18", "--allow-whole-space"),
        ("198.18.128.0/17 2001:db8::/48", "1 IPv6 /48s"),
    ] {
        let error = draw_sample(arguments).unwrap_err();
        assert!(error.contains(cause), "{error}");
    }
    let whole_space = draw_sample("198.18.128.0/24 --allow-whole-space").unwrap();
    assert_eq!(whole_space, "unused_space = [\"198.18.128.0/24\"]\n");
}

#[test]
fn config_check_names_what_would_keep_a_gateway_from_its_job() {
    let (guide, _) = set_up_member();
    let path = guide.get_path("m1/gateway/gateway.toml");
    let valid = fs::read_to_string(&path).unwrap();
    let check_config = |text: &str| {
        fs::write(&path, text).unwrap();
        guide.try_script("m1", "sodalis config check gateway/gateway.toml", &[])
    };
    fs::write(path.with_file_name("own.txt"), "198.18.0.0/17\r\n198.18.128.0/17\r\n").unwrap();
    check_config(&valid.replace("[\"198.18.0.0/16\"]", "{ file = 'own.txt' }")).unwrap();
    for (text, cause) in [
        (
            valid.replace("[\"198.18.0.0/16\"]", "{ file = 'typo.txt' }"),
            "cannot read gateway/typo.txt",
        ),
        (format!("api_token_file = 'absent-token'\n{valid}"), "absent-token"),
        (valid.replace("198.18.0.0/16", "198.19.0.0/16"), "outside address_space"),
        (valid.split("[collector]").next().unwrap().to_owned(), "has no collector"),
        (
            format!("{valid}[[blocklist.outputs]]\nformat = 'nftables'\npath = 'typo/list.nft'"),
            "gateway/typo/list.nft does not exist",
        ),
    ] {
        let error = check_config(&text).unwrap_err();
        assert!(error.contains(cause), "{error}");
    }
}

#[test]
fn config_check_refuses_a_node_outside_the_networks_of_its_group() {
    let (mut guide, _) = set_up_member();
    fs::copy(guide.get_path("m1/consortium.toml"), guide.get_path("a/consortium.toml")).unwrap();
    let [first, second, third] = [1, 2, 3].map(|machine| guide.get_host(machine));
    for (host, is_inside) in [(&*guide.get_host(4), true), ("127.0.0.1", false)] {
        let variables = [
            ("GROUP", "a"),
            ("NODE", "a4"),
            ("HOST", host),
            ("HOST1", &first),
            ("HOST2", &second),
            ("HOST3", &third),
        ];
        match guide.try_block("a", ("Set up a node", 0), &variables) {
            Ok(_) => assert!(is_inside, "{host} is accepted"),
            Err(error) => {
                assert!(!is_inside && error.contains("outside the networks of group a"), "{error}")
            }
        }
    }
}
