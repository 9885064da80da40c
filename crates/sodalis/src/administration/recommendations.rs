//! The settings that suit the number of members.

use sodalis_protocol::Configuration;
use sodalis_protocol::config::MIN_REPORTERS;

/// The most members for each `min_reporters` from 3 on. `journal/min-reporters.md` has the false
/// listings at each size.
const MAX_MEMBER_COUNTS: [usize; 4] = [200, 500, 1000, 2000];
/// With more members, the default layout's uploads fill the links of eight nodes a group. With 400, the
/// large layout's gates overload three nodes; see `journal/four-groups-on-machines.md`.
const MAX_DEFAULT_LAYOUT_MEMBER_COUNT: usize = 1000;
/// No larger consortium has published most of its epochs on real machines; see `docs/performance.md`.
const MAX_TESTED_MEMBER_COUNT: usize = 400;

pub fn recommend_min_reporters(member_count: usize) -> usize {
    MIN_REPORTERS + MAX_MEMBER_COUNTS.partition_point(|&limit| limit < member_count)
}

/// With fewer contributors, a released source shows that well over half of them have reported it.
pub fn recommend_min_contributors(min_reporters: usize) -> usize {
    2 * min_reporters - 1
}

/// Returns a sentence for each setting of `configuration` that does not suit its number of members.
pub fn list_recommendations(configuration: &Configuration) -> Vec<String> {
    let (member_count, mut recommendations) = (configuration.members.len(), Vec::new());
    if member_count < configuration.min_contributors {
        recommendations.push(format!(
            "add members; with {member_count}, every epoch is withheld, because min_contributors is {}",
            configuration.min_contributors
        ));
    }
    let min_reporters = recommend_min_reporters(member_count);
    let min_contributors =
        recommend_min_contributors(min_reporters.max(configuration.min_reporters));
    if configuration.min_reporters < min_reporters {
        let mut settings = format!("min_reporters = {min_reporters}");
        if configuration.min_contributors < min_contributors {
            settings += &format!(" and min_contributors = {min_contributors}");
        }
        recommendations.push(format!(
            "with {member_count} members, set {settings} in a --settings file; {} members vote for \
             an innocent source too often by chance",
            configuration.min_reporters
        ));
    } else if configuration.min_contributors < min_contributors && min_contributors <= member_count
    {
        recommendations.push(format!(
            "set min_contributors = {min_contributors} in a --settings file; a result with {} \
             contributors shows that most of them have reported each source",
            configuration.min_contributors
        ));
    }
    let has_large_layout = configuration.layout.compact_root_votes.is_some();
    match (member_count > MAX_DEFAULT_LAYOUT_MEMBER_COUNT, has_large_layout) {
        (true, false) => recommendations.push(format!(
            "with {member_count} members, pass --layout large if every node's processor has AVX-512 \
             and GFNI, and add nodes otherwise; that layout shrinks each upload from 8 MB to 3 MB, \
             but needs more CPU time, and holds 32,768 IPv4 /24s for each member instead of a million"
        )),
        (false, true) => recommendations.push(format!(
            "with {member_count} members, pass --layout default unless the links cannot carry 8 MB \
             for each upload; the large layout needs more CPU time, and is slower on fast links"
        )),
        _ => {}
    }
    if member_count > MAX_TESTED_MEMBER_COUNT {
        recommendations.push(format!(
            "test the groups' machines with {member_count} members first; this release is known to \
             work with up to {MAX_TESTED_MEMBER_COUNT}, and most epochs of its tests with 2,000 have failed"
        ));
    }
    recommendations
}

#[cfg(test)]
mod tests {
    use sodalis_protocol::testing::TestConsortium;
    use sodalis_sketch::{LayoutParameters, LayoutPreset};

    use super::*;

    #[test]
    fn only_settings_below_the_recommendation_are_named() {
        let cases: [(_, _, _, &[&str]); 10] = [
            (4, 3, LayoutPreset::Default, &["every epoch is withheld"]),
            (5, 3, LayoutPreset::Default, &[]),
            (200, 3, LayoutPreset::Default, &[]),
            (201, 3, LayoutPreset::Default, &["min_reporters = 4"]),
            (400, 3, LayoutPreset::Default, &["min_reporters = 4"]),
            (400, 3, LayoutPreset::Large, &["min_reporters = 4", "--layout default"]),
            (6, 4, LayoutPreset::Default, &[]),
            (1000, 5, LayoutPreset::Default, &["set min_contributors = 9"]),
            (1001, 5, LayoutPreset::Default, &["min_reporters = 6", "--layout large if every"]),
            (2000, 5, LayoutPreset::Large, &["min_reporters = 6 and min_contributors = 11"]),
        ];
        let mut configuration = TestConsortium::new(5).consortium.get_latest().clone();
        let member = configuration.members.values().next().unwrap().clone();
        for (member_count, min_reporters, preset, expected) in cases {
            let names = (0..member_count).map(|index| format!("m{index}").parse().unwrap());
            configuration.members = names.map(|name| (name, member.clone())).collect();
            configuration.min_reporters = min_reporters;
            configuration.layout = LayoutParameters::default().apply_preset(preset);
            let mut actual = list_recommendations(&configuration);
            let size_warning = actual.pop_if(|text| text.contains("known to work with up to 400"));
            assert_eq!(size_warning.is_some(), member_count > 400, "member_count={member_count}");
            let is_expected = actual.len() == expected.len()
                && actual.iter().zip(expected).all(|(text, part)| text.contains(part));
            assert!(is_expected, "member_count={member_count}: {actual:?}");
        }
    }
}
