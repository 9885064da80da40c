//! The replacement of the API's tokens.

use std::os::unix::fs::PermissionsExt;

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
