//! The replacement of the API's tokens, and the secrets that their holders must not see.

use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;

use sodalis_gateway::{Alarm, AlarmEvidence};
use sodalis_host::{Disk, SystemDisk, write_json_file};
use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Digest, LossCause};
use sodalis_submitter::{Inclusion, SubmissionRecord, Violation};
use tempfile::TempDir;

use crate::support::*;

fn write_token(gateway: &TestGateway, file_name: &str, token: &str) {
    std::fs::write(gateway.get_path(file_name), token).unwrap();
    std::fs::set_permissions(gateway.get_path(file_name), PermissionsExt::from_mode(0o600))
        .unwrap();
}

fn fetch_status(gateway: &TestGateway, token: &str) -> u16 {
    gateway.send_request("/v1/status", &[("X-Api-Key", token)]).status().as_u16()
}

#[test]
fn reload_revokes_each_replaced_token_and_ends_its_streams() {
    let gateway = TestGateway::start_gateway("");
    for (index, (file_name, settings)) in
        [("data/api-read-token", ""), ("data/api-token", ""), ("token", "api_token_file = 'token'")]
            .into_iter()
            .enumerate()
    {
        let old_file_name = if settings.is_empty() { file_name } else { "data/api-token" };
        let old_token = gateway.read_file(old_file_name).trim().to_owned();
        let new_token = format!("new-token-0123456789-{index}");
        let mut stream = gateway.send_request("/v1/stream", &[("X-Api-Key", &old_token)]);
        assert_eq!(stream.status(), 200);
        write_token(&gateway, file_name, &new_token);
        assert!(!gateway.reload_settings(settings).contains("restart"));
        assert_eq!([&old_token, &new_token].map(|it| fetch_status(&gateway, it)), [401, 200]);
        let error = stream.body_mut().read_to_vec().unwrap_err();
        assert!(!matches!(error, ureq::Error::Timeout(_)), "{error}");
    }
}

#[test]
fn invalid_token_refuses_the_reload_and_an_unknown_one_cannot_request_it() {
    let gateway = TestGateway::start_gateway("api_token_file = 'token'");
    let read_token = gateway.read_file("data/api-read-token").trim().to_owned();
    write_token(&gateway, "data/api-read-token", "short");
    assert_contains(&gateway.run_command("reload").unwrap_err(), "at least 16");
    assert_eq!(fetch_status(&gateway, &read_token), 200);
    for (token, expected) in [("unknown-token-0123456789", 401), (&read_token, 403)] {
        let request = ureq::post(format!("{}/v1/reload", gateway.url)).config().proxy(None).build();
        let error = request.header("X-Api-Key", token).send_empty().unwrap_err();
        assert!(matches!(error, ureq::Error::StatusCode(code) if code == expected), "{error}");
    }
}

#[test]
fn token_at_a_previous_path_cannot_request_the_reload_of_an_invalid_file() {
    let gateway = TestGateway::start_gateway("");
    gateway.reload_settings("api_token_file = 'token'");
    gateway.write_settings("api_token_file = 'token'\nretentoin = '1d'");
    for (token, expected) in [(gateway.token.as_str(), 401), (TOKEN, 422)] {
        let request = ureq::post(format!("{}/v1/reload", gateway.url)).config().proxy(None).build();
        let error = request.header("X-Api-Key", token).send_empty().unwrap_err();
        assert!(matches!(error, ureq::Error::StatusCode(code) if code == expected), "{error}");
    }
}

#[test]
fn alarm_shows_neither_the_layout_key_nor_losses_and_still_verifies() {
    let keys = TestConsortium::new(5);
    let successor = keys.consortium.get_latest().create_successor(FIRST_EPOCH + 100);
    let consortium = keys.record_version(successor).consortium;
    let entry = consortium.get_versions()[1].find_entry().unwrap();
    let submission = SubmissionRecord {
        group_count: 3,
        losses: [LossCause::SketchCapacity.into()].into(),
        epoch: entry.epoch,
        member: TestConsortium::get_member_name(0),
        submission_id: Digest([3; 32]),
        receipts: Default::default(),
        inclusion: Some(Inclusion::Replaced),
    };
    let alarm = Alarm { violation: Violation::ForeignSubmission, submission, entry };
    let directory = Arc::new(TempDir::new().unwrap());
    let disk = SystemDisk::open_directory(&directory.path().join("data")).unwrap();
    disk.create_directory("alarms-v1").unwrap();
    write_json_file(&disk, &format!("alarms-v1/{}.json", alarm.entry.epoch), &alarm).unwrap();

    let text = TestGateway::start_in(directory, "").fetch_text("/v1/alarms");
    assert!(!text.contains("layout_key") && !text.contains("sketch_capacity"), "{text}");
    let [evidence]: [AlarmEvidence; 1] = serde_json::from_str(&text).unwrap();
    assert!(evidence.clone().into_alarm(&keys.consortium).is_err());
    assert_eq!(evidence.into_alarm(&consortium).unwrap().entry, alarm.entry);
}

#[test]
fn refused_reload_names_the_line_of_a_mistake_but_no_secret() {
    let gateway = TestGateway::start_gateway("");
    std::fs::write(gateway.get_path("list.txt"), "9.9.9.9\n").unwrap();
    let url = "https://chat.invalid/hooks/SECRET";
    for (settings, expected) in [
        (format!("[[webhooks]]\nurl = {url}"), "at line"),
        (format!("[[webhooks]]\nurl = \"{url}"), "at line"),
        (format!("[[webhooks]]\nuri = '{url}'"), "unknown field `uri`"),
        (format!("[[webhooks]]\nurl = '{url}'\nurl = '{url}'"), "duplicate key"),
        (format!("[[webhooks]]\nurl = '{url}'\nformat = '{url}'"), "webhooks.format"),
        (format!("[[webhooks]]\nurl = '{url}'\ntoken = 'SECRET'"), "unknown field `token`"),
        (format!("webhooks = [{{ url = '{url}', start = 'soon' }}]"), "unknown variant `soon`"),
        ("webhooks = ['chat.invalid/hooks/SECRET']".to_owned(), "invalid type: string"),
        (format!("webhooks = '{url}'\ndetection.allowlist.file = 'list.txt'"), "webhooks"),
    ] {
        gateway.write_settings(&settings);
        let request = ureq::post(format!("{}/v1/reload", gateway.url)).config().proxy(None).build();
        request.header("X-Api-Key", &gateway.token).send_empty().unwrap_err();
        let status = gateway.fetch_json("/v1/status");
        let error = status["reload"]["error"].as_str().unwrap();
        assert!(error.contains(expected) && !error.contains("SECRET"), "{settings}: {error}");
    }
}
