//! The commands on the manual's pages, and the output that those pages show.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::path::Path;
use std::process::Command;

/// A shell block, with the `text` blocks that follow it.
#[derive(Clone)]
pub struct Step {
    pub script: &'static str,
    pub expected_outputs: Vec<&'static str>,
}

/// Returns the steps of `pages` by their heading and their index under it.
pub fn parse_steps(pages: &'static str) -> BTreeMap<(&'static str, usize), Step> {
    let mut steps = BTreeMap::new();
    for (heading, text) in pages.split("\n#").filter_map(|section| section.split_once('\n')) {
        for (index, step) in text.split("```sh\n").skip(1).enumerate() {
            let mut blocks = step.split("```");
            let script = blocks.next().unwrap();
            let expected_outputs = blocks.filter_map(|it| it.strip_prefix("text\n")).collect();
            let key = (heading.trim_matches(['#', ' ']), index);
            assert!(steps.insert(key, Step { script, expected_outputs }).is_none(), "{key:?}");
        }
    }
    steps
}

/// Returns whether `output` has every line of `expected`. An ellipsis stands for any text, and a word
/// with a digit for any such word, because it is an example of a name, number or hash.
pub fn matches_output(output: &str, expected: &str) -> bool {
    let normalize_text = |text: &str| {
        let words = text.split([' ', '\n', '"']).filter(|word| !word.is_empty());
        Vec::from_iter(words.map(|it| if it.contains(char::is_numeric) { "0" } else { it }))
            .join(" ")
    };
    let output = normalize_text(output);
    let expected = Vec::from_iter(expected.lines().map(normalize_text));
    expected.iter().flat_map(|line| line.split('…')).all(|part| output.contains(part.trim()))
}

#[track_caller]
pub fn assert_output(output: &str, expected: &str) {
    assert!(matches_output(output, expected), "expected:\n{expected}\nactual:\n{output}");
}

/// Runs `script` in `directory`. Returns its output, with the error output appended if it fails.
pub fn try_shell_script<V: AsRef<OsStr>>(
    script: &str,
    directory: &Path,
    variables: impl IntoIterator<Item = (impl AsRef<OsStr>, V)>,
) -> Result<String, String> {
    let binary_directory = Path::new(env!("CARGO_BIN_EXE_sodalis")).parent().unwrap();
    let output = Command::new("sh")
        .args(["-euc", script])
        .current_dir(directory)
        .env("PATH", format!("{}:/usr/bin:/bin", binary_directory.display()))
        .env("no_proxy", "*")
        .envs(variables)
        .output()
        .unwrap();
    let [stdout, stderr] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    if output.status.success() { Ok(stdout) } else { Err(stdout + &stderr) }
}
