//! The documents say what the program does.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Result, ensure};
use cartwheel_harness::Cluster;

use crate::{BINARY, Run, repository, spec};

/// Whether `text` is `pattern`, in which `…` stands for anything and all white space is alike.
fn matches(pattern: &str, text: &str) -> bool {
    let [pattern, text] =
        [pattern, text].map(|text| text.split_whitespace().collect::<Vec<_>>().join(" "));
    let mut parts = pattern.split('…');
    let rest = text.strip_prefix(parts.next().unwrap_or_default());
    let Some(last) = parts.next_back() else {
        return rest == Some("");
    };
    rest.and_then(|rest| parts.try_fold(rest, |rest, part| Some(rest.split_once(part)?.1)))
        .is_some_and(|rest| rest.ends_with(last))
}

#[test]
fn the_readme_examples_print_what_it_says_they_do() -> Result<()> {
    run_examples("README.md")
}

#[test]
fn the_examples_of_the_guarantees_print_what_the_page_says_they_do() -> Result<()> {
    run_examples("docs/guarantees.md")
}

/// Runs the commands in a document's `console` blocks in order, against a new `cartwheel dev`, and checks what each prints.
fn run_examples(document: &str) -> Result<()> {
    // Only for its private address and folder: the nodes are those of `cartwheel dev`.
    let mut plan = Cluster::plan(spec(1))?;
    let (ip, dir) = (
        plan.node("east-1").http_addr.ip().to_string(),
        plan.dir().join("dev"),
    );
    let _dev = plan.run_beside(&[
        BINARY.into(),
        "dev".into(),
        format!("--ip={ip}"),
        format!("--dir={}", dir.display()),
    ])?;
    let path = format!(
        "{}:{}",
        Path::new(BINARY).with_file_name("").display(),
        std::env::var("PATH")?
    );
    let shell = |line: &str| {
        let line = line
            .replace("127.0.0.1", &ip)
            .replace("redis-cli", &format!("redis-cli --no-raw -h {ip}"));
        let mut bash = Command::new("bash");
        bash.args(["-c", &line])
            .env("PATH", &path)
            .env("CARTWHEEL_DEV_DIR", &dir);
        bash.env("CARTWHEEL_ADDR", format!("{ip}:8080")).text()
    };
    plan.wait_for("the cluster", |_| shell("cartwheel dev list"))?;

    let text = fs::read_to_string(repository().join(document))?;
    let blocks = text
        .split("```console")
        .skip(1)
        .filter_map(|rest| rest.split("```").next());
    let examples: Vec<_> = blocks
        .flat_map(|block| block.split("\n$ ").skip(1))
        .collect();
    assert!(examples.len() > 5);
    for example in examples {
        let (line, expected) = example.split_once('\n').unwrap_or((example, ""));
        let printed = shell(line)?.replace(&ip, "127.0.0.1");
        ensure!(
            matches(expected, &printed),
            "`{line}` printed:\n{printed}\n{document} has:\n{expected}"
        );
    }
    Ok(())
}

#[test]
fn the_reference_names_every_command_and_setting() -> Result<()> {
    let reference = fs::read_to_string(repository().join("docs/reference.md"))?;
    let help = Command::new(BINARY).arg("--help").text()?;
    let commands = help
        .lines()
        .filter_map(|line| line.strip_prefix("  ")?.split(' ').next());
    for command in commands.filter(|word| word.starts_with(char::is_alphabetic) && *word != "help")
    {
        assert!(
            reference.contains(&format!("`{command}")),
            "docs/reference.md lacks the command {command}"
        );
    }
    let help = Command::new(BINARY).args(["node", "--help"]).text()?;
    for flag in help
        .lines()
        .filter_map(|line| line.strip_prefix("      --")?.split(' ').next())
    {
        assert!(
            reference.contains(&format!("`--{flag}`")),
            "docs/reference.md lacks the setting --{flag}"
        );
    }
    Ok(())
}

/// The fragment by which GitHub links to a heading.
fn anchor(heading: &str) -> String {
    let title = heading.trim_start_matches('#').trim().to_lowercase();
    title
        .replace(' ', "-")
        .chars()
        .filter(|&c| c.is_alphanumeric() || c == '-' || c == '_')
        .collect()
}

/// The fragments of all the headings of a Markdown text.
fn anchors(markdown: &str) -> impl Iterator<Item = String> {
    markdown
        .lines()
        .filter(|line| line.starts_with('#'))
        .map(anchor)
}

#[test]
fn every_link_in_the_documents_leads_to_a_file_and_heading() -> Result<()> {
    let documents = Command::new("git")
        .args(["ls-files", "*.md"])
        .current_dir(repository())
        .text()?;
    assert!(documents.lines().count() > 50);
    let mut broken = Vec::new();
    for document in documents.lines() {
        let path = repository().join(document);
        let text = fs::read_to_string(&path)?;
        let links = text
            .split("](")
            .skip(1)
            .filter_map(|rest| rest.split(')').next());
        for link in links.filter(|link| !link.contains("://")) {
            let (file, heading) = link.split_once('#').unwrap_or((link, ""));
            let target = if file.is_empty() {
                path.clone()
            } else {
                path.with_file_name(file)
            };
            let has_heading = |text: String| anchors(&text).any(|anchor| anchor == heading);
            let exists = match heading {
                "" => target.exists(),
                _ => fs::read_to_string(target).is_ok_and(has_heading),
            };
            if !exists {
                broken.push(format!("{document}: {link}"));
            }
        }
    }
    ensure!(
        broken.is_empty(),
        "these links lead nowhere:\n{}",
        broken.join("\n")
    );
    Ok(())
}

#[test]
fn the_journals_indexes_list_every_entry() -> Result<()> {
    Command::new(repository().join("scripts/journal-index"))
        .arg("--check")
        .text()?;
    Ok(())
}

#[test]
fn the_readme_lists_every_known_loss_and_wrong_answer_and_links_to_the_other_issues() -> Result<()>
{
    let readme = fs::read_to_string(repository().join("README.md"))?;
    let page = fs::read_to_string(repository().join("docs/known-issues.md"))?;
    let in_readme: Vec<_> = readme
        .lines()
        .filter_map(|line| {
            line.strip_prefix("- [")?
                .split_once(".](docs/known-issues.md#")
        })
        .map(|(title, _)| title)
        .collect();
    let mut on_page = Vec::new();
    for section in page.split("\n## ").skip(1) {
        let title = section.lines().next().unwrap_or_default();
        if ["Lost writes", "Wrong contents", "Stale reads"].contains(&title) {
            on_page.extend(section.lines().filter_map(|line| line.strip_prefix("### ")));
        } else {
            let link = format!("](docs/known-issues.md#{})", anchor(title));
            ensure!(readme.contains(&link), "README.md has no link to {title}");
        }
    }
    assert_eq!(in_readme, on_page);
    Ok(())
}

/// The names of the tests in `source` that are expected to fail.
fn failing_tests(source: &str) -> impl Iterator<Item = String> {
    source
        .split("#[should_panic")
        .skip(1)
        .filter_map(|test| Some(test.split_once("fn ")?.1.split_once('(')?.0.to_owned()))
}

#[test]
fn whatever_no_store_can_do_has_a_proof_advice_and_a_test() -> Result<()> {
    let page = fs::read_to_string(repository().join("docs/impossible.md"))?;
    let entries: Vec<_> = page.split("\n### ").skip(1).collect();
    assert!(!entries.is_empty());
    for entry in entries {
        for part in ["\n\n**Why.** ", "* Test", ":\n`"] {
            ensure!(entry.contains(part), "this entry lacks {part:?}:\n{entry}");
        }
    }
    Ok(())
}

/// So no entry is dropped while its bug is open, or kept once it is fixed.
#[test]
fn the_known_issues_name_the_tests_of_every_open_bug_and_none_that_passes() -> Result<()> {
    let files = Command::new("git")
        .args(["ls-files", "*.rs"])
        .current_dir(repository())
        .text()?;
    let (mut failing, mut open) = (BTreeSet::new(), BTreeSet::new());
    for file in files.lines().filter(|&file| file != file!()) {
        let source = fs::read_to_string(repository().join(file))?;
        failing.extend(failing_tests(&source));
        if file.contains("known_issues") {
            open.extend(failing_tests(&source));
        } else if let Some((_, module)) = source.split_once("mod known_issues {") {
            open.extend(failing_tests(module));
        }
    }
    let pages = fs::read_to_string(repository().join("docs/known-issues.md"))?
        + &fs::read_to_string(repository().join("docs/impossible.md"))?;
    let named: BTreeSet<_> = pages
        .lines()
        .filter_map(|line| Some(line.trim().strip_prefix('`')?.strip_suffix('`')?.to_owned()))
        .collect();
    assert!(!open.is_empty());
    ensure!(
        open.is_subset(&named),
        "docs/known-issues.md or docs/impossible.md needs a line for each of {:?}",
        &open - &named
    );
    ensure!(
        named.is_subset(&failing),
        "docs/known-issues.md or docs/impossible.md names {:?}, which are not expected to fail",
        &named - &failing
    );
    Ok(())
}
