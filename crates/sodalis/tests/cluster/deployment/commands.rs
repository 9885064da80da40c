//! Commands that need no running process.

use std::fs;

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
    for (party, line_count) in [("a", 4), ("m1", 3)] {
        let output = guide.try_script(party, "sodalis keys fingerprint", &[]).unwrap();
        assert_eq!(output.lines().count(), line_count, "{output}");
        for line in output.lines() {
            let value = line.trim_start_matches("installed version 1, ");
            assert!(comparison.contains(value), "{value} is not in {comparison}");
        }
    }
}

#[test]
fn operator_signs_only_one_proposal_for_a_version_unless_it_abandons_the_first() {
    let (mut guide, comparison) = set_up_member();
    guide.run_block(
        "a",
        INSTALL,
        &[("FINGERPRINT", comparison.split_whitespace().last().unwrap())],
    );
    let run_command =
        |arguments: &str| guide.try_script("a", &format!("sodalis consortium {arguments}"), &[]);
    let [first, second] = ["2h", "3h"].map(|start_in| {
        let output = run_command(&format!("propose --start-in {start_in} --output {start_in}"));
        output.unwrap().split_whitespace().last().unwrap().to_owned()
    });
    for _ in 0..2 {
        run_command("sign 2h --output first").unwrap();
    }
    for option in [String::new(), format!("--abandon {second}")] {
        let error = run_command(&format!("sign 3h --output second {option}")).unwrap_err();
        assert!(error.contains("signed another version 2") && error.contains(&first), "{error}");
        assert!(!guide.get_path("a/second").exists());
    }
    run_command(&format!("sign 3h --output second --abandon {first}")).unwrap();
    assert!(run_command("sign 2h --output first").unwrap_err().contains(&second));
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
