//! What a run leaves behind: `report.md`, `plot.svg`, and `history.json` to check again.

use std::fmt::Write as _;
use std::fs::{self, File};
use std::io::{BufWriter, Write as _};
use std::path::Path;

use anyhow::Result;
use cartwheel_checker::{History, Operation, Outcome, Request, SECOND, Time, Verdict};

use crate::run_plot::{percentile_ms, plot};

/// A trouble, as a report names it.
pub struct Stretch {
    pub start: Time,
    pub end: Time,
    pub name: String,
    pub detail: String,
}

pub fn write_report(
    out: &Path,
    history: &History,
    stretches: &[Stretch],
    verdict: &Verdict,
    breakdown: Option<&anyhow::Error>,
) -> Result<()> {
    let (operations, setup) = (&history.operations, &history.setup);
    let origin = operations
        .iter()
        .map(|operation| operation.start)
        .min()
        .unwrap_or(0);
    let result = if verdict.passed() && breakdown.is_none() {
        "every promise held"
    } else {
        "FAILED"
    };
    let mut text = format!("# Fault run: {result}\n\n");
    writeln!(
        text,
        "{} operations through {} nodes, N={}.\n",
        operations.len(),
        setup.nodes.len(),
        setup.n
    )?;
    if let Some(error) = breakdown {
        writeln!(text, "The run broke down:\n\n```\n{error:#}\n```\n")?;
    }
    writeln!(
        text,
        "```\n{verdict}\n```\n\n![Latency and faults over time](plot.svg)\n"
    )?;
    text += "Each row counts the requests sent from its trouble's start until the next one's. Shoppers keep \
             trying dead nodes, ask for up to N confirmations, and abandon some writes on purpose. A refusal is \
             an anomaly only if W nodes were reachable. Times are those of successes.\n\n\
             | At (s) | Trouble | Whom | Writes saved | Degraded | Refused | Unanswered \
             | Write p99 (ms) | Reads | Degraded | Failed | Read p99 (ms) |\n";
    writeln!(text, "|{}", "---|".repeat(12))?;
    let calm = Stretch {
        start: origin,
        end: origin,
        name: "None".into(),
        detail: String::new(),
    };
    let ends = stretches.iter().map(|next| next.start).chain([Time::MAX]);
    for (stretch, end) in [&calm].into_iter().chain(stretches).zip(ends) {
        let during = operations
            .iter()
            .filter(|operation| (stretch.start..end).contains(&operation.start));
        let at = stretch.start.saturating_sub(origin) as f64 / SECOND as f64;
        writeln!(
            text,
            "| {at:.1} | {} | {} | {} |",
            stretch.name,
            stretch.detail,
            figures(during)
        )?;
    }
    fs::create_dir_all(out)?;
    fs::write(out.join("report.md"), text)?;
    fs::write(
        out.join("plot.svg"),
        plot(operations, stretches, verdict).to_svg()?,
    )?;
    let mut file = BufWriter::new(File::create(out.join("history.json"))?);
    serde_json::to_writer(&mut file, history)?;
    Ok(file.flush()?)
}

fn figures<'h>(operations: impl Iterator<Item = &'h Operation>) -> String {
    let (mut writes, mut reads) = (Vec::new(), Vec::new());
    let [
        mut degraded_writes,
        mut refused,
        mut unanswered,
        mut degraded_reads,
        mut failed,
    ] = [0; 5];
    for operation in operations {
        match (&operation.request, &operation.outcome) {
            (_, Outcome::NotSent) => {}
            (_, Outcome::Saved { degraded }) => {
                writes.push(operation.end - operation.start);
                degraded_writes += u64::from(*degraded);
            }
            (_, Outcome::Shown { degraded, .. }) => {
                reads.push(operation.end - operation.start);
                degraded_reads += u64::from(*degraded);
            }
            (Request::Read(_), _) => failed += 1,
            (Request::Write(_), Outcome::Unanswered) => unanswered += 1,
            (Request::Write(_), _) => refused += 1,
        }
    }
    let p99 =
        |times: &mut [Time]| percentile_ms(times, 0.99).map_or("-".into(), |ms| format!("{ms:.0}"));
    let (write_p99, read_p99) = (p99(&mut writes), p99(&mut reads));
    let (saved, shown) = (writes.len(), reads.len());
    format!(
        "{saved} | {degraded_writes} | {refused} | {unanswered} | {write_p99} | {shown} | {degraded_reads} | {failed} | {read_p99}"
    )
}
