//! Outputs whose files can be neither replaced nor enlarged, and a full data disk.

use std::fs::File;
use std::io::Write;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use nix::fcntl::{FcntlArg, SealFlag, fcntl};
use nix::sys::memfd::{MFdFlags, memfd_create};
use sodalis_sketch::Findings;

use crate::faulty_disk::{FaultyDisk, isolate_mounts};
use crate::hanging_store::{LARGE_MARKER, LARGE_OPEN_COUNT};
use crate::nftables::Container;
use crate::outputs::wait_for_file;
use crate::support::*;

/// Returns an empty file, and its path, in whose directory no file can be created.
fn create_irreplaceable_file() -> (File, String) {
    let flags = MFdFlags::MFD_ALLOW_SEALING | MFdFlags::MFD_CLOEXEC;
    let file = File::from(memfd_create("output", flags).unwrap());
    let path = format!("/proc/{}/fd/{}", std::process::id(), file.as_raw_fd());
    (file, path)
}

fn forbid_growth(file: &File) {
    fcntl(file, FcntlArg::F_ADD_SEALS(SealFlag::F_SEAL_GROW)).unwrap();
}

fn create_full_file(contents: &str) -> (File, String) {
    let (mut file, path) = create_irreplaceable_file();
    file.write_all(contents.as_bytes()).unwrap();
    forbid_growth(&file);
    (file, path)
}

#[test]
fn full_disk_keeps_the_entries_through_a_restart_and_loses_them_in_a_dry_run() {
    for (format, enforced_text) in [
        ("text", "11.0.0.1"),
        ("bird", "accept"),
        ("flowspec", "accept"),
        ("routeros", "add list=sodalis "),
        ("nftables", " drop"),
        ("misp", r#""to_ids":true"#),
    ] {
        let gateway = TestGateway::start_gateway("blocklist.enforce = true");
        gateway.publish_sources(vec![create_scanner("11.0.0.1"), create_scanner("2a00:1::1")]);
        let contents = gateway.fetch_text(&format!("/v1/blocklist?format={format}"));
        gateway.publish_sources(vec![create_scanner("11.0.1.1")]);
        let ((_file, path), loaded) = (create_full_file(&contents), gateway.get_path("loaded"));
        let format_settings = |enforce: bool| {
            format!(
                "blocklist.enforce = {enforce}\n[[blocklist.outputs]]\nformat = '{format}'\n\
                 path = {path:?}\ncommand = ['sh', '-c', 'cat {path} > {0}~ && mv {0}~ {0}']",
                loaded.display()
            )
        };
        let gateway = gateway.restart_gateway(&format_settings(true));
        let text = wait_for_file(&gateway, "loaded", |_| true);
        for expected in ["11.0.0.1", "2a00:1::/64", enforced_text] {
            assert_contains(&text, expected);
        }
        gateway.reload_settings(&format_settings(false));
        wait_for_file(&gateway, "loaded", |text| !text.contains(enforced_text));
    }
}

#[test]
fn longer_header_does_not_cut_an_entry_on_a_full_disk() {
    let gateway = TestGateway::start_gateway("blocklist.enforce = true");
    gateway.publish_sources(create_scanners(2));
    let contents = gateway.fetch_text("/v1/blocklist?format=bird");
    let (_file, path) = create_full_file(&contents);
    gateway.reload_settings(&format!(
        "blocklist = {{ enforce = true, outputs = [{{ format = 'bird', path = {path:?} }}] }}"
    ));
    gateway.fail_epoch();
    gateway.run_command("allowlist add 11.0.0.1 --reason customer").unwrap();
    let expected = contents.replace("\troute 11.0.0.1/32 blackhole;\n", "");
    let list_rules = |text: &str| {
        Vec::from_iter(text.lines().filter(|it| !it.starts_with('#')).map(str::to_owned))
    };
    wait_for_file(&gateway, &path, |text| list_rules(text) == list_rules(&expected));
}

#[test]
fn nftables_differences_follow_the_list_on_a_full_disk() {
    let Some(container) = Container::start_process() else { return };
    let (file, path) = create_irreplaceable_file();
    let settings = format!(
        "blocklist.enforce = true\n[[blocklist.outputs]]\nformat = 'nftables'\npath = {path:?}\n\
         command = ['sh', '-c', 'cat {path} > {0} && {1} -f {0}']",
        container.directory.path().join("rules").display(),
        container.nft
    );
    let gateway = TestGateway::start_in(container.directory.clone(), &settings);
    gateway.publish_sources(create_scanners(9000));
    container.wait_for_list(&gateway);
    wait_for_file(&gateway, &path, |text| text.contains("as differences"));
    forbid_growth(&file);

    let create_ipv6_scanner = |index| create_scanner(&format!("2a00:1111:{index:x}:ffff::1"));
    gateway.publish_sources((0x1000..0x2000).map(create_ipv6_scanner).collect());
    gateway.run_command("allowlist add 11.0.0.1 --reason customer").unwrap();
    container.wait_for_list(&gateway);
    wait_for_file(&gateway, &path, |text| text.contains("as differences"));
    let gateway = gateway.restart_gateway(&settings);
    gateway.run_command("allowlist add 11.0.1.1 --reason customer").unwrap();
    container.wait_for_list(&gateway);
}

#[test]
fn large_databases_are_not_verified_again_at_each_retry_on_a_full_disk() {
    let check_retries = || {
        let Some(()) = isolate_mounts() else { return };
        let directory = Arc::new(tempfile::TempDir::new().unwrap());
        let disk = FaultyDisk::mount_at(directory.path().join("data"));
        std::fs::write(directory.path().join("data").join(LARGE_MARKER), "").unwrap();
        let gateway = TestGateway::start_in(directory, "");
        let body_hash = gateway.store_findings(
            FIRST_EPOCH + 1,
            &Findings { sources: create_scanners(30_000), ..Findings::default() },
        );
        gateway.publish_sources(Vec::new());
        gateway.wait_for_store();
        let fault = disk.fill_disk();
        gateway.save_outcome(Some(body_hash));
        wait_until("the ledger cannot be written", || (!gateway.save_outcome(None)).then_some(()));
        (0..10).for_each(|_| _ = gateway.save_outcome(None));
        wait_until("the store has failed three times", || {
            let metrics = gateway.fetch_text("/metrics");
            let count =
                metrics.lines().find_map(|it| it.strip_prefix("sodalis_history_errors_total "))?;
            (count.parse::<u64>().unwrap() >= 3).then_some(())
        });
        // Each is opened at the start, and again for its readers. The ledger's retention may fail too.
        assert!(LARGE_OPEN_COUNT.load(Ordering::Relaxed) <= 6, "{LARGE_OPEN_COUNT:?}");
        drop(fault);
        assert!(gateway.save_outcome(None));
        gateway.publish_sources(Vec::new());
        gateway.wait_for_store();
    };
    // The mount namespace ends with this thread.
    let thread = std::thread::Builder::new().name("full disk".into());
    thread.spawn(check_retries).unwrap().join().unwrap();
}
