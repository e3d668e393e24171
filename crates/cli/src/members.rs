//! `cartwheel join`, `leave` and `remove`: a preview, a question, the change, and its progress.

use std::io::{IsTerminal, stdin};

use anyhow::{Result, ensure};
use cartwheel_admin::api::{Accepted, Node, Overview, Preview, Removed, Status, WorkKind};
use serde_json::json;

use crate::client::{Client, Connection, encode, fetch_overview};
use crate::progress::{self, Progress};
use crate::text::{bytes, count, table, warn};

const MOVES: [WorkKind; 2] = [WorkKind::MovingIn, WorkKind::MovingOut];
const SHARES_SHOWN: usize = 10;

#[derive(clap::Args)]
pub struct Join {
    /// The new node's name
    name: String,
    /// Its data center
    #[arg(long)]
    dc: String,
    // Gains a preview that changes nothing; there is nothing to measure. Off because the command is for making the
    // change. Turn it on to plan one. See journal/operating.md.
    /// Only show what would move
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    connection: Connection,
}

impl Join {
    pub fn run(self) -> Result<()> {
        let Self {
            name,
            dc,
            connection,
            dry_run,
        } = self;
        let client = connection.open()?;
        let status: Status = client.get("/v1/admin/status")?;
        let has_started = |status: &Status| status.members.iter().any(|member| member.name == name);
        let path = format!(
            "/v1/admin/members/{}/preview?join={}",
            encode(&name),
            encode(&dc)
        );
        let preview = match (dry_run || !has_started(&status)).then(|| client.get(&path)) {
            // It has started since, and a member's joining has no preview.
            Some(Err(_)) if !dry_run && has_started(&client.get("/v1/admin/status")?) => None,
            preview => preview.transpose()?,
        };
        if let Some(preview) = preview {
            if dry_run {
                connection.show(&preview, |preview| say!("{}", describe(preview)));
                return Ok(());
            }
            let seed = status
                .members
                .iter()
                .find(|member| member.name == status.node);
            eprintln!(
                "{}\n\nA node joins by starting. On its machine, run:\n\n  \
                 cartwheel node --cluster FILE --name {name} --dc {dc} --data-dir DIR \\\n      \
                 --peer-addr IP:PORT --http-addr IP:PORT --seed {} --credential FILE\n",
                describe(&preview),
                seed.map_or("HOST:PORT", |seed| &seed.peer_addr),
            );
        }
        progress::watch(&client, &MOVES, |overview| {
            match overview.nodes().find(|node| node.name == name) {
                Some(node) if node.vitals.is_some() => moves(overview),
                _ => Progress::Waiting(format!("waiting for {name} to start")),
            }
        })?;
        connection.show(&json!({"node": name, "done": true}), |_| {
            say!("{name} has joined.")
        });
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct Dismiss {
    /// The node's name
    name: String,
    // Gains a preview that changes nothing; there is nothing to measure. Off because the command is for making the
    // change. Turn it on to plan one. See journal/operating.md.
    /// Only show what would move
    #[arg(long)]
    dry_run: bool,
    // Gains a run with no terminal; there is nothing to measure. Off because a wrong name takes out a healthy node.
    // Turn it on in scripts. It has no journal entry.
    /// Do not ask first
    #[arg(short, long)]
    yes: bool,
    // Gains a command that returns at once (not measured). Off because success then means only that the order was
    // taken. Turn it on in a script that goes on to `status --wait`. See
    // journal/bug-revoked-machine-through-a-joiner.md.
    /// Do not wait for the partitions to move
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    connection: Connection,
}

impl Dismiss {
    pub fn leave(self) -> Result<()> {
        self.run(order_leave, "has left", |name, overview, _| {
            if !is_up(overview, name) {
                warn(format!("{name} is unreachable, so it can hand nothing over. If it is dead, remove it."));
            } else if overview.nodes().any(|node| node.vitals.is_none()) {
                warn("Some members are unreachable, and this may wait for them: a row must reach all its owners.");
            }
        })
    }

    pub fn remove(self) -> Result<()> {
        let client = self.connection.open()?;
        let status: Status = client.get("/v1/admin/status")?;
        if !status.members.iter().any(|member| member.name == self.name) {
            return self.only_revoke(&client);
        }
        self.run(order_removal, "has been removed, and its credentials are revoked", |name, overview, preview| {
            warn(match is_up(overview, name) {
                true => format!("{name} is running. `cartwheel leave {name}` would hand its data over first."),
                false => format!("Make sure that {name} is stopped. Cut off, it would go on giving degraded answers."),
            });
            let (r, w) = (overview.shape.r, overview.shape.w);
            warn(format!(
                "Whatever {name} holds is given up, hints included, until you readmit it with a new credential. A write that it confirmed may have only {} \
                 of its {w} copies until the move is done, and one saved with W=1 may be lost.",
                w - 1
            ));
            for (others, partitions) in preview.by_other_owners.iter().enumerate().filter(|(_, found)| **found > 0) {
                let risk = match others {
                    0 => "If those are dead too, their data is LOST.",
                    _ if others < r => "Their reads are degraded, and their move may wait for the rest.",
                    _ => continue,
                };
                warn(format!("{} of its partitions have {others} of their other owners up. {risk}", count(*partitions)));
            }
        })
    }

    /// For a name that is not on the ring: one that has left, has been removed before, or has never joined.
    fn only_revoke(self, client: &Client) -> Result<()> {
        let name = &self.name;
        eprintln!(
            "{name} is not on the ring, so nothing will move. Any credentials of that name will be revoked, so check its spelling."
        );
        if self.dry_run {
            return Ok(());
        }
        ensure!(self.yes || confirms()?, "nothing was changed");
        order_removal(client, name)?;
        let mut outcome = "are being revoked; `cartwheel status` shows whether the news has spread";
        if !self.no_wait {
            progress::watch(client, &[], |overview| match overview.rings_agree {
                true => Progress::Done,
                false => spreading(overview),
            })?;
            outcome = "are revoked";
        }
        self.connection
            .show(&json!({"node": name, "done": !self.no_wait}), |_| {
                say!("The credentials of {name} {outcome}.")
            });
        Ok(())
    }

    fn run(
        self,
        order: fn(&Client, &str) -> Result<()>,
        outcome: &str,
        warn_of_risks: impl Fn(&str, &Overview, &Preview),
    ) -> Result<()> {
        let (client, name) = (self.connection.open()?, &self.name);
        let member = format!("/v1/admin/members/{}", encode(name));
        let preview: Preview = client.get(&format!("{member}/preview"))?;
        if self.dry_run {
            self.connection
                .show(&preview, |preview| say!("{}", describe(preview)));
        } else {
            eprintln!("{}\n", describe(&preview));
        }
        if preview.short_of_owners > 0 {
            let (dc, short) = (&preview.dc, count(preview.short_of_owners));
            warn(format!(
                "{short} partitions will have fewer than N owners. Start another node in {dc} first."
            ));
        }
        warn_of_risks(name, &fetch_overview(&client)?, &preview);
        if self.dry_run {
            return Ok(());
        }
        ensure!(self.yes || confirms()?, "nothing was changed");
        order(&client, name)?;
        if !self.no_wait {
            wait_until_gone(&client, name)?;
        }
        let outcome = if self.no_wait {
            "is on its way out; `cartwheel status` shows the move"
        } else {
            outcome
        };
        self.connection
            .show(&json!({"node": name, "done": !self.no_wait}), |_| {
                say!("{name} {outcome}.")
            });
        Ok(())
    }
}

fn order_leave(client: &Client, name: &str) -> Result<()> {
    let path = format!("/v1/admin/members/{}/leave", encode(name));
    let Accepted { .. } = client.send("POST", &path, &[], &[])?;
    Ok(())
}

fn order_removal(client: &Client, name: &str) -> Result<()> {
    let path = format!("/v1/admin/members/{}/remove", encode(name));
    let Removed { removal, .. } = client.send("POST", &path, &[], &[])?;
    eprintln!(
        "Only a credential from `cartwheel admit --after-removal {removal}` will readmit {name}."
    );
    Ok(())
}

fn is_up(overview: &Overview, name: &str) -> bool {
    overview
        .nodes()
        .any(|node| node.name == name && node.vitals.is_some())
}

fn wait_until_gone(client: &Client, name: &str) -> Result<Overview> {
    progress::watch(client, &MOVES, |overview| {
        match overview.nodes().find(|node| node.name == name) {
            None | Some(Node { leaving: true, .. })
                if !overview.rings_agree && is_minority(overview) =>
            {
                spreading(overview)
            }
            None => moves(overview),
            Some(node) if node.leaving => Progress::Working,
            Some(_) => spreading(overview),
        }
    })
}

fn is_minority(overview: &Overview) -> bool {
    let up = overview.nodes().filter(|node| node.vitals.is_some());
    2 * up.count() < overview.nodes().count()
}

/// A minority does not take one node's word for an order.
fn spreading(overview: &Overview) -> Progress {
    let advice = match is_minority(overview) {
        true => "; most members are unreachable, so give the same order to a second node",
        false => "",
    };
    Progress::Waiting(format!("spreading the news{advice}"))
}

fn moves(overview: &Overview) -> Progress {
    if overview.rings_agree && progress::left(overview, &MOVES) == 0 {
        Progress::Done
    } else {
        Progress::Working
    }
}

fn confirms() -> Result<bool> {
    ensure!(
        stdin().is_terminal(),
        "nothing was changed; to go ahead without a terminal, add --yes"
    );
    eprint!("Go ahead? [y/N] ");
    let mut answer = String::new();
    stdin().read_line(&mut answer)?;
    Ok(matches!(answer.trim(), "y" | "Y" | "yes"))
}

fn describe(preview: &Preview) -> String {
    let Preview {
        dc,
        moving,
        rows,
        shares,
        ..
    } = preview;
    let lines = shares.iter().take(SHARES_SHOWN).map(|share| {
        let after = share.before + share.gains - share.loses;
        [
            share.node.clone(),
            count(share.before),
            count(share.gains),
            count(share.loses),
            count(after),
        ]
    });
    let mut text = table(["NODE", ">PARTITIONS", ">GAINS", ">LOSES", ">AFTER"], lines);
    if shares.len() > SHARES_SHOWN {
        text += &format!("\nand {} more nodes, by less", shares.len() - SHARES_SHOWN);
    }
    let size = format!("about {} rows, or {}", count(*rows), bytes(preview.bytes));
    format!(
        "{text}\n\n{} partitions get a new owner in {dc}: {size}.",
        count(*moving)
    )
}
