//! Refuses settings with which every upload would miss the seal.

use anyhow::ensure;
use sodalis_protocol::config::ClockKind;
use sodalis_protocol::{Configuration, Consortium, Epoch};
use sodalis_submitter::count_upload_bytes;

use super::{GatewayConfig, SubmissionSettings};

/// The share of the time from the upload offset to the seal deadline that the shares may take. The
/// rest is for packet headers, and for the group to store them.
const MAX_TRANSFER_PERCENT: u64 = 90;

impl GatewayConfig {
    pub fn get_submission_settings(&self) -> SubmissionSettings {
        let upload_mbit_per_second = Some(self.upload_mbit_per_second);
        SubmissionSettings { upload_mbit_per_second, ..self.submission }
    }

    /// Returns why uploads miss the seal deadline in `epoch` or later. Fails only if no version of
    /// `consortium` allows the settings, so a new version never prevents a start.
    pub fn check_seal_deadlines(
        &self,
        consortium: &Consortium,
        epoch: Epoch,
    ) -> anyhow::Result<Vec<anyhow::Error>> {
        let check = |configuration| self.check_seal_deadline(configuration);
        if consortium.get_versions().iter().all(|signed| check(&signed.configuration).is_err()) {
            check(consortium.get_configuration(epoch))?;
        }
        Ok(consortium.list_versions_from(epoch).filter_map(|it| check(it).err()).collect())
    }

    /// Fails if the upload's offset and rate cannot meet the seal deadline of `configuration`.
    pub fn check_seal_deadline(&self, configuration: &Configuration) -> anyhow::Result<()> {
        let timing = configuration.timing;
        if self.submission.allow_late_upload || timing.clock == ClockKind::Logical {
            return Ok(());
        }
        let (version, deadline_ms) = (configuration.version, timing.seal_deadline_ms);
        let offset_ms = self.submission.get_offset_millis(&timing);
        ensure!(
            offset_ms < deadline_ms,
            "upload_offset_ms is {offset_ms}, expected less than seal_deadline_ms = {deadline_ms} \
             of configuration version {version}"
        );
        // One Mbit/s is 1,000 bits in each millisecond.
        let byte_count =
            count_upload_bytes(&configuration.create_layout(configuration.first_epoch));
        let duration_ms_at_one_mbit = (8 * byte_count * 100).div_ceil(1000 * MAX_TRANSFER_PERCENT);
        let min_rate = duration_ms_at_one_mbit.div_ceil(deadline_ms - offset_ms);
        let rate = u64::from(self.upload_mbit_per_second.get());
        ensure!(
            rate >= min_rate,
            "upload_mbit_per_second is {rate}, expected at least {min_rate} to send a group \
             {byte_count} bytes between upload_offset_ms = {offset_ms} and seal_deadline_ms = \
             {deadline_ms} of configuration version {version}"
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use sodalis_protocol::testing::TestConsortium;

    use super::*;

    const BASE_CONFIG: &str = r#"
        member = "m01"
        consortium = "consortium.toml"
        key_directory = "keys"
        data_directory = "data"
        address_space = ["198.18.0.0/16"]
    "#;

    #[test]
    fn new_version_with_a_shorter_deadline_causes_only_a_warning() {
        let mut history = (*TestConsortium::new(5).consortium).clone();
        let first_epoch = TestConsortium::FIRST_EPOCH + 10;
        let mut successor = history.get_latest().create_successor(first_epoch);
        successor.timing.seal_deadline_ms = 1000;
        history.append_version(TestConsortium::sign_configuration(successor)).unwrap();
        for epoch in [TestConsortium::FIRST_EPOCH, first_epoch] {
            for (offset_ms, expected) in [(150, Some(0)), (1200, Some(1)), (3000, None)] {
                let text = format!("{BASE_CONFIG}submission.upload_offset_ms = {offset_ms}");
                let config: GatewayConfig = toml::from_str(&text).unwrap();
                let warnings = config.check_seal_deadlines(&history, epoch).ok();
                assert_eq!(warnings.map(|it| it.len()), expected, "offset_ms={offset_ms}");
            }
        }
    }

    #[test]
    fn settings_that_miss_the_default_deadline_are_refused_with_their_limit() {
        let keys = TestConsortium::with_changes(5, |c| c.layout = Default::default());
        for (settings, expected_error) in [
            ("", None),
            ("upload_mbit_per_second = 13", None),
            ("upload_mbit_per_second = 12", Some("is 12, expected at least 13")),
            ("submission.upload_offset_ms = 2890", None),
            ("submission.upload_offset_ms = 2950", Some("is 360, expected at least 734")),
            ("submission.upload_offset_ms = 3000", Some("less than seal_deadline_ms = 3000")),
            ("submission = { upload_offset_ms = 5000, allow_late_upload = true }", None),
        ] {
            let config: GatewayConfig = toml::from_str(&[BASE_CONFIG, settings].concat()).unwrap();
            match (config.check_seal_deadline(keys.consortium.get_latest()), expected_error) {
                (Ok(()), None) => {}
                (Err(error), Some(expected)) if error.to_string().contains(expected) => {}
                (result, _) => panic!("{settings}: expected {expected_error:?}, got {result:?}"),
            }
        }
    }
}
