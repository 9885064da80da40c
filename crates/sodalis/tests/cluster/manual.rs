//! Checks the links of every Markdown file in the repository.

use std::fs;
use std::path::{Path, PathBuf};

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};

/// The directories that are searched recursively, besides the files in the repository's root.
const DIRECTORIES: [&str; 6] = ["crates", "docs", "experiments", "fixtures", "fuzz", "journal"];
const BUILD_DIRECTORIES: [&str; 2] = ["target", "node_modules"];

fn list_entries(directory: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path())
}

fn list_pages(path: PathBuf) -> Vec<PathBuf> {
    if path.is_dir() && !BUILD_DIRECTORIES.iter().any(|name| path.ends_with(name)) {
        return list_entries(&path).flat_map(list_pages).collect();
    }
    Vec::from_iter(path.extension().is_some_and(|extension| extension == "md").then_some(path))
}

/// Returns the anchor that GitHub derives from each heading.
fn list_anchors(markdown: &str) -> Vec<String> {
    let (mut anchors, mut heading) = (Vec::new(), String::new());
    for event in Parser::new(markdown) {
        match event {
            Event::Start(Tag::Heading { .. }) => heading.clear(),
            Event::Text(text) | Event::Code(text) => heading.push_str(&text),
            Event::End(TagEnd::Heading(_)) => {
                heading
                    .retain(|character| character.is_alphanumeric() || " -_".contains(character));
                anchors.push(heading.to_lowercase().replace(' ', "-"));
            }
            _ => {}
        }
    }
    anchors
}

fn is_link_valid(page: &Path, url: &str) -> bool {
    let (path, anchor) = url.split_once('#').unwrap_or((url, ""));
    let target = if path.is_empty() { page.to_owned() } else { page.with_file_name(path) };
    let has_anchor = |markdown: String| list_anchors(&markdown).iter().any(|name| name == anchor);
    if anchor.is_empty() {
        target.exists()
    } else {
        fs::read_to_string(target).is_ok_and(has_anchor)
    }
}

fn list_broken_links(page: &Path) -> Vec<String> {
    let markdown = fs::read_to_string(page).unwrap();
    let urls = Parser::new_ext(&markdown, Options::ENABLE_TABLES).filter_map(|event| match event {
        Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => Some(dest_url),
        _ => None,
    });
    urls.filter(|url| !url.contains("://") && !is_link_valid(page, url))
        .map(|url| url.into_string())
        .collect()
}

#[test]
fn relative_links_and_anchors_resolve() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).unwrap();
    let root_files = list_entries(root).filter(|path| path.is_file());
    let pages: Vec<_> =
        root_files.chain(DIRECTORIES.map(|name| root.join(name))).flat_map(list_pages).collect();
    assert!(pages.contains(&root.join("docs/README.md")));
    let failures: Vec<_> = (pages.iter().map(|page| (page, list_broken_links(page))))
        .filter(|(_, urls)| !urls.is_empty())
        .collect();
    assert!(failures.is_empty(), "broken links: {failures:#?}");
}

#[test]
fn missing_file_or_anchor_is_a_broken_link() {
    let directory = tempfile::tempdir().unwrap();
    let page = directory.path().join("page.md");
    let links = "[a](#a-nodes-log) [b](page.md#a-nodes-log) [c](page.md#comment) ![d](missing.svg)";
    fs::write(&page, format!("# A node's `log`\n```sh\n# comment\n```\n{links}")).unwrap();
    assert_eq!(list_broken_links(&page), ["page.md#comment", "missing.svg"]);
}
