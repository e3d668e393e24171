//! `cartwheel upgrade`.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use cartwheel_admin::api::{Outcome, Outcomes, Release};

use crate::client::{Connection, encode};
use crate::text::table;

const NAMES_SHOWN: usize = 6;

#[derive(clap::Args)]
pub struct Upgrade {
    #[command(subcommand)]
    step: Step,
    #[command(flatten)]
    connection: Connection,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Show which release each node runs, and whether the cluster can still go back
    Status,
    /// Have every node use the new release's messages and disk format. There is no way back
    Finish {
        /// Go on without these members if they are down or full. They can come back only on the new release
        #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
        without: Vec<String>,
    },
}

impl Upgrade {
    pub fn run(self) -> Result<()> {
        let client = self.connection.open()?;
        let said: Outcomes<Release> = match &self.step {
            Step::Status => client.get("/v1/admin/upgrade")?,
            Step::Finish { without } => {
                let without = encode(&without.join(","));
                let path = format!("/v1/admin/upgrade/finish?without={without}");
                client.send("POST", &path, &[], &[])?
            }
        };
        self.connection.show(&said, print);
        match &self.step {
            Step::Status => Ok(()),
            Step::Finish { without } => ensure_finished(&said, without),
        }
    }
}

/// A member that cannot note the new level on its disk follows the others without it, so one that was excused is no failure.
fn ensure_finished(said: &Outcomes<Release>, without: &[String]) -> Result<()> {
    let (behind, raised): (Vec<_>, Vec<_>) =
        (said.nodes.iter()).partition(|it| it.outcome.level < it.outcome.newest_level);
    let behind = (behind.iter()).filter(|it| raised.is_empty() || !without.contains(&it.node));
    let behind = Vec::from_iter(behind.map(|it| it.node.as_str())).join(", ");
    ensure!(
        behind.is_empty(),
        "these cannot write the new level to their data directories, so mend their disks and run this again: {behind}"
    );
    Ok(())
}

fn print(said: &Outcomes<Release>) {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for Outcome { node, outcome } in &said.nodes {
        let group = (outcome.newest_level, outcome.level, &outcome.version);
        groups.entry(group).or_default().push(node.clone());
    }
    let rows = groups.iter().map(|((newest, level, version), nodes)| {
        let [level, newest] = [level, newest].map(u8::to_string);
        [version.to_string(), level, newest, some_of(nodes)]
    });
    let heading = ["VERSION", ">LEVEL", ">NEWEST LEVEL", "NODES"];
    say!("{}\n", table(heading, rows));
    if !said.unreachable.is_empty() {
        say!("No reply from {}.", some_of(&said.unreachable));
    }
    let Some(&(newest, level, _)) = groups.keys().next_back() else {
        return;
    };
    if level == newest {
        say!("The cluster is at level {level}. Only a release that has that level can run in it.");
    } else if groups.keys().all(|group| group.0 == newest) {
        say!(
            "The cluster can still go back. To stay on the new release, run `cartwheel upgrade finish`."
        );
    } else {
        say!(
            "The cluster can still go back. To go on, restart the other nodes on the new release."
        );
    }
}

fn some_of(names: &[String]) -> String {
    match names.split_at_checked(NAMES_SHOWN) {
        Some((some, rest @ [_, ..])) => format!("{} and {} more", some.join(", "), rest.len()),
        _ => names.join(", "),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The members are called a, b and so on, and the newest level is 2.
    fn finish(levels: &[u8], without: &str) -> Result<()> {
        let said = |(&level, name): (_, char)| Outcome {
            node: name.into(),
            outcome: Release {
                version: String::new(),
                level,
                newest_level: 2,
                members: None,
                cannot_store: level < 2,
            },
        };
        let said = Outcomes {
            nodes: levels.iter().zip('a'..).map(said).collect(),
            unreachable: Vec::new(),
        };
        ensure_finished(&said, &[without.into()])
    }

    #[test]
    fn a_finish_without_a_full_member_succeeds_once_another_has_the_level() {
        finish(&[2, 1], "b").unwrap();
        assert!(
            finish(&[2, 1, 1], "b")
                .unwrap_err()
                .to_string()
                .ends_with(": c")
        );
        assert!(finish(&[1], "a").is_err());
    }
}
