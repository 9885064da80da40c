use sodalis_detect::MemberSettings;
use sodalis_protocol::DetectionSettings;

use crate::traffic::*;

fn get_error(text: &str) -> String {
    let settings: MemberSettings = toml::from_str(text).unwrap();
    settings.validate_fields(&DetectionSettings::create_plain()).unwrap_err().to_string()
}

#[test]
fn invalid_settings_name_their_cause() {
    assert_eq!(
        get_error("address_space = []"),
        "address_space is empty, expected at least one prefix"
    );
    assert_eq!(
        get_error("address_space = ['198.18.0.1/16']"),
        "address_space prefix 198.18.0.1/16 has host bits set; the enclosing prefix is 198.18.0.0/16"
    );
    assert_eq!(
        get_error("address_space = ['198.18.0.0/16']\ndetection.scan_min_probes = 4"),
        "scan_min_probes is 4, expected at least the consortium's 5"
    );
}

#[test]
fn higher_of_the_member_and_consortium_threshold_applies() {
    let mut settings = create_settings();
    settings.detection.scan_min_probes = Some(20);
    let mut consortium =
        DetectionSettings { scan_window_seconds: 10, ..DetectionSettings::create_plain() };
    let mut member = Member::new(&consortium, &settings);
    let probe = create_probe(parse_address("45.1.2.3"), 1);
    for threshold in [20, 30] {
        let mut count_sources =
            |count| list_sources(&member.run_epoch(vec![probe; count]).report).len();
        assert_eq!([threshold - 1, threshold].map(&mut count_sources), [0, 1]);
        consortium.scan_min_probes = 30;
        member.detector.update_settings(&consortium, &settings);
    }
}
