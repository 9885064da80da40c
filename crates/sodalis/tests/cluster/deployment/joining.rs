//! `sodalis join` with the input that members really type, and proposals of a feature level.

use std::fs;

use ipnet::IpNet;

use super::{Guide, assemble_first_version, create_keys};

/// Returns a guide with a signed history, and the start of the command with which `m1` joins.
fn prepare_member() -> (Guide, String) {
    let mut guide = create_keys();
    let comparison = assemble_first_version(&mut guide);
    let fingerprint = comparison.split_whitespace().last().unwrap();
    let command = format!(
        "sodalis join ../exchange/consortium.toml --fingerprint {fingerprint} --data-directory data"
    );
    (guide, command)
}

#[test]
fn lists_in_options_and_in_files_give_the_same_checked_gateway() {
    let (guide, command) = prepare_member();
    let spreadsheet = "\u{feff}# our prefixes\r\n2001:DB8::/32\r\n\r\n 198.18.0.0/16 # access\r\n";
    fs::write(guide.get_path("m1/space.txt"), spreadsheet).unwrap();
    let variants = [
        "--address-space 198.18.0.0/16,2001:db8::/32 --routers '192.0.2.1, 2001:db8::1'",
        "--address-space space.txt --router 2001:db8::1 --router 192.0.2.1 --router 192.0.2.1/32",
    ];
    let [first, second] = [0, 1].map(|index| {
        let script = format!(
            "{command} {} --unused-space 198.18.128.0/17 --output {index}
             sodalis config check {index}/gateway.toml",
            variants[index]
        );
        guide.try_script("m1", &script, &[]).unwrap();
        fs::read_to_string(guide.get_path(&format!("m1/{index}/gateway.toml"))).unwrap()
    });
    assert_eq!(first, second);
    let config: toml::Table = first.parse().unwrap();
    let sample: Vec<IpNet> = config["unused_space"].clone().try_into().unwrap();
    let unused_space: IpNet = "198.18.128.0/17".parse().unwrap();
    assert!(sample.len() == 64 && sample.iter().all(|prefix| unused_space.contains(prefix)));
    assert_eq!(config["collector"]["exporters"].as_array().unwrap().len(), 2);
    assert_eq!(config["collector"]["listen"][0].as_str(), Some("[::]:2055"));
    assert!(!guide.get_path("m1/0/keys/authority-1.key").exists());
}

#[test]
fn bad_input_is_named_and_writes_no_gateway() {
    let (guide, command) = prepare_member();
    let run_join = |party, unused_space, routers| {
        let lists = format!("--unused-space '{unused_space}' --routers '{routers}'");
        let script = format!("{command} --address-space 198.18.0.0/16 {lists} --output gateway");
        guide.try_script(party, &script, &[])
    };
    guide.try_script("m2", "sodalis keys create --member m2", &[]).unwrap();
    for (party, unused_space, routers, expected) in [
        ("m1", "198.18.128.0/17 198.19.0.0/24", "192.0.2.1", "198.19.0.0/24, which is outside"),
        ("m1", "198.18.128.0/20", "192.0.2.1", "--allow-whole-space"),
        ("m1", "unused.txt", "192.0.2.1", "invalid --unused-space: it is neither a file"),
        ("m1", "198.18.128.0/17", "router.example", "invalid --routers"),
        ("m1", "198.18.128.0/17", "", "--routers has no prefix"),
        ("m2", "198.18.128.0/17", "192.0.2.1", "has no member m2"),
        ("m3", "198.18.128.0/17", "192.0.2.1", "first run `sodalis keys create"),
        ("a", "198.18.128.0/17", "192.0.2.1", "expected a member's"),
    ] {
        let error = run_join(party, unused_space, routers).unwrap_err();
        assert!(error.contains(expected), "{party}: {error}");
        assert!(!guide.get_path(party).join("gateway").exists(), "{error}");
    }
    run_join("m1", "198.18.128.0/17", "192.0.2.1").unwrap();
    let error = run_join("m1", "198.18.0.0/17", "192.0.2.1").unwrap_err();
    assert!(error.contains("gateway.toml exists"), "{error}");

    let error =
        guide.try_script("m1", "sodalis diagnose --json --config gateway/gateway.toml", &[]);
    assert!(error.as_ref().unwrap_err().contains(r#""failed_stage": "gateway""#), "{error:?}");
}

#[test]
fn feature_level_beyond_this_release_cannot_be_proposed() {
    let guide = create_keys();
    let propose = "sodalis consortium propose ../exchange/*.toml --settings s.toml --output p.toml";
    for (level, expected) in [(u32::MAX, "supports at most"), (0, "expected at least 1")] {
        let script = format!("echo 'feature_level = {level}' > s.toml; {propose}");
        let error = guide.try_script("a", &script, &[]).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}
