//! Commands that need no running process.

use std::fs;
use std::time::Duration;

use sodalis_ledger::{Ledger, Participant};
use sodalis_net::tls::{Credentials, ServerLimits, TlsTransport, TrustStore};
use sodalis_net::{Caller, Client, Peer, Router};
use sodalis_protocol::rpc::{Access, Rpc};
use sodalis_protocol::{Consortium, GroupId, Party};
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};

use super::{Guide, INSTALL};

/// Returns a guide in which member `m1` has set up its gateway, and the output of `compare`.
fn set_up_member() -> (Guide, String) {
    let mut guide = super::create_keys();
    let comparison = super::assemble_first_version(&mut guide);
    guide.run_block(
        "m1",
        INSTALL,
        &[("FINGERPRINT", comparison.split_whitespace().last().unwrap())],
    );
    let variables = [
        ("MEMBER", "m1"),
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

/// Returns the fingerprint of the new proposal `../NAME`.
fn propose_version(guide: &Guide, name: &str, options: &str) -> String {
    let command = format!("sodalis consortium propose {options} --output ../{name}");
    guide.try_script("a", &command, &[]).unwrap().split_whitespace().last().unwrap().to_owned()
}

fn sign_proposal(guide: &Guide, group: &str, name: &str, options: &str) -> Result<String, String> {
    let command = format!("sodalis consortium sign ../{name} --output ../{name}.{group} {options}");
    guide.try_script(group, &command, &[])
}

fn assemble_history(guide: &Guide, name: &str) -> Consortium {
    let command =
        format!("sodalis consortium assemble ../{name} ../{name}.? --output ../{name}.toml");
    guide.try_script("c", &command, &[]).unwrap();
    fs::read_to_string(guide.get_path(&format!("{name}.toml"))).unwrap().parse().unwrap()
}

#[test]
fn last_signer_cannot_fork_the_history_with_an_abandoned_proposal() {
    let guide = set_up_operators();
    let first = propose_version(&guide, "first", "--start-in 2h");
    propose_version(&guide, "rival", "--start-in 3h");
    for group in ["a", "a", "b", "c"] {
        sign_proposal(&guide, group, "first", "").unwrap();
    }
    let error = sign_proposal(&guide, "a", "rival", "").unwrap_err();
    assert!(error.contains("signed another version 2") && error.contains(&first), "{error}");
    assert!(!guide.get_path("rival.a").exists());

    let second = propose_version(&guide, "second", "--start-in 3h --abandon ../first");
    for group in ["a", "b", "c"] {
        assert!(sign_proposal(&guide, group, "second", "").unwrap().contains(&first));
    }
    let [completed, abandoning] = ["first", "second"].map(|name| assemble_history(&guide, name));
    completed.check_consistency(&abandoning).unwrap();
    assert!(abandoning.list_effective_versions().map(|it| it.version).eq([1, 3]));

    // If the nodes have started the first one, the operators continue from it.
    let install_history = |name, fingerprint| {
        let command =
            format!("sodalis consortium install ../{name}.toml --fingerprint {fingerprint}");
        guide.try_script("a", &command, &[])
    };
    install_history("second", &second).unwrap();
    let propose = "sodalis consortium propose --start-in 4h --base-version 2 --output ../third";
    let error = guide.try_script("a", propose, &[]).unwrap_err();
    assert!(error.contains("version 2 has no signatures"), "{error}");
    install_history("first", &first).unwrap();
    assert!(guide.try_script("a", propose, &[]).unwrap().starts_with("version 4"));
    assert!(install_history("first", &first).unwrap_err().contains("later version 3"));
}

#[test]
fn operator_that_has_signed_a_rival_of_the_abandoned_proposal_signs_last() {
    let guide = set_up_operators();
    for (group, name, start_in) in [("a", "first", "2h"), ("b", "rival", "3h")] {
        propose_version(&guide, name, &format!("--start-in {start_in}"));
        sign_proposal(&guide, group, name, "").unwrap();
    }
    propose_version(&guide, "second", "--start-in 4h --abandon ../first");
    for group in ["a", "c"] {
        sign_proposal(&guide, group, "second", "").unwrap();
    }
    assert!(sign_proposal(&guide, "c", "rival", "").unwrap_err().contains("another version 2"));

    let signature = fs::read_to_string(guide.get_path("second.c")).unwrap();
    fs::write(guide.get_path("forged"), signature.replace("\"c\"", "\"a\"")).unwrap();
    for (options, expected) in [
        ("", "sign last"),
        ("--after ../second.c ../second.c", "needs the signatures"),
        ("--after ../forged ../second.c", "group a is invalid"),
    ] {
        let error = sign_proposal(&guide, "b", "second", options).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
    sign_proposal(&guide, "b", "second", "--after ../second.a ../second.c").unwrap();
    assert_eq!(assemble_history(&guide, "second").get_latest().version, 3);
}

#[test]
fn operators_abandon_a_signed_proposal_whose_file_was_overwritten() {
    let guide = set_up_operators();
    let first = propose_version(&guide, "next", "--start-in 2h");
    for group in ["a", "b"] {
        sign_proposal(&guide, group, "next", "").unwrap();
    }
    propose_version(&guide, "next", "--start-in 3h");
    let error = sign_proposal(&guide, "a", "next", "").unwrap_err();
    let option = error.split('`').find(|text| text.starts_with("--abandon ")).expect(&error);
    propose_version(&guide, "next", &format!("--start-in 3h {option}"));
    for group in ["a", "b", "c"] {
        assert!(sign_proposal(&guide, group, "next", "").unwrap().contains(&first));
    }
    assert_eq!(assemble_history(&guide, "next").get_latest().version, 3);
}

#[test]
fn operators_that_have_signed_three_different_proposals_replace_them() {
    let guide = set_up_operators();
    for (group, start_in) in [("a", "2h"), ("b", "3h"), ("c", "4h")] {
        propose_version(&guide, start_in, &format!("--start-in {start_in}"));
        sign_proposal(&guide, group, start_in, "").unwrap();
    }
    propose_version(&guide, "next", "--start-in 5h --abandon ../2h");
    sign_proposal(&guide, "a", "next", "").unwrap();
    assert!(sign_proposal(&guide, "b", "next", "").unwrap_err().contains("--rival"));
    sign_proposal(&guide, "b", "next", "--after ../next.a ../4h.c --rival ../4h").unwrap();
    // Otherwise b and c could each move to the other's proposal, and a could complete both.
    for name in ["2h", "4h"] {
        assert!(sign_proposal(&guide, "b", name, "").unwrap_err().contains("another version 2"));
    }
    sign_proposal(&guide, "c", "next", "--after ../next.a ../next.b").unwrap();
    assert_eq!(assemble_history(&guide, "next").get_latest().version, 3);
}

#[test]
fn operator_does_not_leave_a_proposal_that_a_faulty_one_can_complete() {
    let guide = set_up_operators();
    propose_version(&guide, "first", "--start-in 2h");
    propose_version(&guide, "shared", "--start-in 3h");
    propose_version(&guide, "later", "--start-in 4h --abandon ../shared");
    propose_version(&guide, "next", "--start-in 5h --abandon ../first");
    for (group, name) in [("a", "next"), ("b", "shared"), ("c", "shared"), ("c", "later")] {
        sign_proposal(&guide, group, name, "").unwrap();
    }
    for name in ["shared", "later"] {
        let options = format!("--after ../next.a ../{name}.c --rival ../{name}");
        let error = sign_proposal(&guide, "b", "next", &options).unwrap_err();
        assert!(error.contains("needs the signatures"), "{error}");
    }
}

/// Group a signs `first`. Group c and b's successor d sign `next`, which abandons `abandoned`.
fn set_up_handover(abandoned: &str) -> Guide {
    let guide = set_up_operators();
    propose_version(&guide, "first", "--start-in 2h");
    propose_version(&guide, "rival", "--start-in 3h");
    sign_proposal(&guide, "a", "first", "").unwrap();
    create_successor(&guide, "b", "d");
    let options =
        format!("../d/keys/public.toml --replace-group b --start-in 4h --abandon ../{abandoned}");
    propose_version(&guide, "next", &options);
    for party in ["c", "d"] {
        sign_proposal(&guide, party, "next", "").unwrap();
    }
    guide
}

#[test]
fn after_option_needs_the_signature_of_a_replaced_group_and_not_its_successor() {
    let guide = set_up_handover("rival");
    let options = "../d/keys/public.toml --replace-group b --start-in 5h --abandon ../next";
    propose_version(&guide, "later", options);
    sign_proposal(&guide, "d", "later", "").unwrap();
    for options in ["--after ../next.c ../next.d", "--after ../next.c ../later.d --rival ../later"]
    {
        let error = sign_proposal(&guide, "a", "next", options).unwrap_err();
        assert!(error.contains("successor's does not count"), "{error}");
    }
    sign_proposal(&guide, "b", "rival", "").unwrap();
    sign_proposal(&guide, "a", "next", "--after ../next.c ../rival.b --rival ../rival").unwrap();
    assert_eq!(assemble_history(&guide, "next").get_latest().version, 3);
}

#[test]
fn handover_abandons_a_half_signed_proposal() {
    let guide = set_up_handover("first");
    sign_proposal(&guide, "a", "next", "").unwrap();
    assert_eq!(assemble_history(&guide, "next").get_latest().version, 3);
}

#[test]
#[should_panic(expected = "successor's does not count")]
fn operators_that_have_signed_different_proposals_replace_a_lost_group() {
    let guide = set_up_handover("rival");
    sign_proposal(&guide, "c", "rival", "").unwrap();
    sign_proposal(&guide, "a", "next", "--after ../next.c ../next.d").unwrap();
}

/// Creates the keys of `successor` for `group`, with the group's history and without its records.
fn create_successor(guide: &Guide, group: &str, successor: &str) {
    let script = format!(
        "cp -r ../{group} ../{successor}; cd ../{successor}; rm -rf keys/signed-v1; sodalis keys rotate --all --operator"
    );
    guide.try_script(group, &script, &[]).unwrap();
}

#[test]
fn after_option_needs_the_successor_of_a_handover_that_the_group_has_signed() {
    let guide = set_up_operators();
    create_successor(&guide, "b", "d");
    let handover = "../d/keys/public.toml --replace-group b";
    propose_version(&guide, "first", &format!("{handover} --start-in 2h"));
    propose_version(&guide, "rival", "--start-in 3h");
    propose_version(&guide, "next", "--start-in 4h --abandon ../rival");
    for (party, name) in [("a", "first"), ("b", "next"), ("c", "next")] {
        sign_proposal(&guide, party, name, "").unwrap();
    }
    // Group c could complete the handover without b.
    let error = sign_proposal(&guide, "a", "next", "--after ../next.b ../next.c").unwrap_err();
    assert!(error.contains("group b is invalid"), "{error}");
    propose_version(&guide, "other", &format!("{handover} --start-in 5h"));
    sign_proposal(&guide, "d", "other", "").unwrap();
    sign_proposal(&guide, "a", "next", "--after ../other.d ../next.c --rival ../other").unwrap();
}

#[test]
fn after_option_does_not_count_the_replaced_group_of_an_earlier_base_version() {
    let guide = set_up_operators();
    create_successor(&guide, "b", "d");
    let options = "../d/keys/public.toml --replace-group b --start-in 2h";
    let fingerprint = propose_version(&guide, "handover", options);
    for party in ["a", "c", "d"] {
        sign_proposal(&guide, party, "handover", "").unwrap();
    }
    assemble_history(&guide, "handover");
    let install =
        format!("sodalis consortium install ../handover.toml --fingerprint {fingerprint}");
    for party in ["a", "b", "c", "d"] {
        guide.try_script(party, &install, &[]).unwrap();
    }
    propose_version(&guide, "first", "--start-in 3h");
    propose_version(&guide, "rival", "--start-in 4h");
    propose_version(&guide, "next", "--start-in 5h --base-version 1 --abandon ../rival");
    for (party, name) in [("a", "first"), ("d", "first"), ("b", "next"), ("c", "next")] {
        sign_proposal(&guide, party, name, "").unwrap();
    }
    let error = sign_proposal(&guide, "a", "next", "--after ../next.b ../next.c").unwrap_err();
    assert!(error.contains("group b is invalid"), "{error}");
}

#[test]
fn after_option_needs_the_file_of_a_proposal_that_was_signed_without_a_copy() {
    let guide = set_up_operators();
    let first = propose_version(&guide, "first", "--start-in 2h");
    propose_version(&guide, "rival", "--start-in 3h");
    propose_version(&guide, "next", "--start-in 4h --abandon ../rival");
    for (group, name) in [("a", "first"), ("b", "next"), ("c", "next")] {
        sign_proposal(&guide, group, name, "").unwrap();
    }
    let copy_path = format!("keys/signed-v1/{first}.toml");
    for script in [format!("rm {copy_path}"), format!("cp ../rival {copy_path}")] {
        guide.try_script("a", &script, &[]).unwrap();
        let error = sign_proposal(&guide, "a", "next", "--after ../next.b ../next.c").unwrap_err();
        assert!(error.contains(&copy_path), "{error}");
    }
    guide.try_script("a", &format!("cp ../first {copy_path}"), &[]).unwrap();
    sign_proposal(&guide, "a", "next", "--after ../next.b ../next.c").unwrap();
}

/// A known issue: the two handovers have only the faulty group a in common.
#[test]
#[should_panic(expected = "the history has forked")]
fn groups_that_each_sign_the_handover_of_the_other_do_not_fork_the_history() {
    let guide = set_up_operators();
    let histories = [["b", "d", "c"], ["c", "e", "b"]].map(|[group, successor, remaining]| {
        create_successor(&guide, group, successor);
        let name = format!("without-{group}");
        let options = format!("../{successor}/keys/public.toml --replace-group {group}");
        propose_version(&guide, &name, &format!("{options} --start-in 2h"));
        for party in ["a", successor, remaining] {
            sign_proposal(&guide, party, &name, "").unwrap();
        }
        guide.try_script("a", "rm -r keys/signed-v1", &[]).unwrap();
        assemble_history(&guide, &name)
    });
    histories[0].check_consistency(&histories[1]).expect("the history has forked");
}

/// Lets the operators sign the proposal of `arguments`, and installs it for them and member `m1`.
fn agree_on_version(guide: &Guide, arguments: &str) {
    let run_command = |party, arguments: &str| {
        guide.try_script(party, &format!("sodalis consortium {arguments}"), &[]).unwrap()
    };
    let output = run_command("a", &format!("propose {arguments} --output ../proposal"));
    for group in ["a", "b", "c"] {
        run_command(group, &format!("sign ../proposal --output ../{group}.signature"));
    }
    run_command("a", "assemble ../proposal ../?.signature --output ../history");
    let fingerprint = output.split_whitespace().last().unwrap();
    for party in ["a", "b", "c", "m1"] {
        run_command(party, &format!("install ../history --fingerprint {fingerprint}"));
    }
}

fn set_up_operators() -> Guide {
    let (mut guide, comparison) = set_up_member();
    let fingerprint = comparison.split_whitespace().last().unwrap();
    for group in ["a", "b", "c"] {
        guide.run_block(group, INSTALL, &[("FINGERPRINT", fingerprint)]);
    }
    guide
}

#[test]
fn pending_authority_is_cancelled_only_on_purpose() {
    let guide = set_up_operators();
    guide.try_script("b", "sodalis keys rotate --authority", &[]).unwrap();
    agree_on_version(&guide, "../b/keys/public.toml --start-in 200d");
    let run_command = |party, arguments: &str| {
        guide.try_script(party, &format!("sodalis consortium {arguments}"), &[])
    };
    let propose = "propose --start-in 100d --output ../urgent";
    let error = run_command("a", propose).unwrap_err();
    assert!(error.contains("name the public file of group b"), "{error}");

    let output = run_command("a", &format!("{propose} --base-version 1")).unwrap();
    assert!(output.contains("cancelled authority of group b"), "{output}");
    let error = run_command("b", "sign ../urgent --output signature").unwrap_err();
    assert!(error.contains("cancels the newest authority of group b"), "{error}");

    agree_on_version(&guide, "../b/keys/public.toml --start-in 100d");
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
    agree_on_version(&guide, "../m1/keys/public.toml --start-in 200d");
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
    agree_on_version(&guide, "keys/public.toml --start-in 200d");
    let [history, keys, data] =
        ["a/a1/consortium.toml", "a/a1/keys", "a/a1/data"].map(|path| guide.get_path(path));
    let party = Party::Group(GroupId::A);
    let node = Participant::open_for_party(&party, &history, &keys, &data, None).unwrap();
    assert!(node.transport.identify_own_certificate().is_err());

    let ledger = Ledger::open_on_host(node.host.clone(), node.watch_consortium()).await.unwrap();
    fs::copy(guide.get_path("history"), history).unwrap();
    tokio::select! {
        never = node.follow_changes(&ledger) => match never {},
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
    let ledger = Ledger::open_on_host(node.host.clone(), node.watch_consortium()).await.unwrap();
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
        agree_on_version(&guide, "keys/public.toml --start-in 200d");
        node.watch_consortium().wait_for(|it| it.get_latest().version == 2).await.unwrap();
        issue_certificate("a1").await;
        sleep(Duration::from_millis(1500)).await;
        assert_eq!(node.transport.get_expiry_seconds(), second_expiry);
    };
    tokio::select! {
        never = node.follow_changes(&ledger) => match never {},
        checked = timeout(Duration::from_secs(120), check_renewals) => checked.unwrap(),
    }
}

#[derive(serde::Serialize, serde::Deserialize)]
struct GetCaller;

impl Rpc for GetCaller {
    const METHOD: &'static str = "test.get_caller.v1";
    const ACCESS: Access = Access::Consortium;
    type Response = (Party, String);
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
        let mut router = Router::new(parties[0].1.clone());
        router.add_route(&(), async |(), caller: Caller, GetCaller| {
            Ok((caller.party, caller.name.to_string()))
        });
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let peer = Peer {
            party: parties[0].1.clone(),
            address: listener.local_addr().unwrap().to_string(),
        };
        let client = Client::new(client);
        let caller = tokio::select! {
            never = server.serve_router(listener, router, ServerLimits::default()) => match never {},
            response = client.call_rpc(&peer, &GetCaller, Duration::from_secs(60)) => response.unwrap(),
        };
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
