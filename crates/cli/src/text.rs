//! Tables and numbers, for people.

use std::time::Duration;

use console::{Alignment, measure_text_width, pad_str, style};
use indicatif::{HumanBytes, HumanCount, HumanDuration};

/// Rows under a heading. A heading that starts with `>` marks a column of numbers, set to the right.
pub fn table<const N: usize>(
    heading: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let titles = heading.map(|title| style(title.trim_start_matches('>')).dim().to_string());
    let rows: Vec<_> = [titles].into_iter().chain(rows).collect();
    let widths: [usize; N] = std::array::from_fn(|column| {
        rows.iter()
            .map(|row| measure_text_width(&row[column]))
            .max()
            .unwrap_or(0)
    });
    let line = |row: &[String; N]| {
        let cells = (0..N).map(|column| {
            let side = if heading[column].starts_with('>') {
                Alignment::Right
            } else {
                Alignment::Left
            };
            pad_str(&row[column], widths[column], side, None)
        });
        cells.collect::<Vec<_>>().join("  ").trim_end().to_owned()
    };
    rows.iter().map(line).collect::<Vec<_>>().join("\n")
}

pub fn count(n: impl TryInto<u64>) -> String {
    HumanCount(n.try_into().unwrap_or(u64::MAX)).to_string()
}

pub fn bytes(n: u64) -> String {
    HumanBytes(n).to_string()
}

pub fn duration(seconds: u64) -> String {
    HumanDuration(Duration::from_secs(seconds)).to_string()
}

pub fn or_dash(text: Option<String>) -> String {
    text.unwrap_or_else(|| "-".into())
}

/// Keys, items and values are a stranger's bytes, which must not reach a terminal as commands.
pub fn harmless(text: &str) -> String {
    text.chars()
        .map(|c| {
            if c.is_control() {
                c.escape_default().to_string()
            } else {
                c.into()
            }
        })
        .collect()
}

pub fn warn(warning: impl std::fmt::Display) {
    eprintln!(
        "{} {warning}",
        style("warning:").for_stderr().yellow().bold()
    );
}
