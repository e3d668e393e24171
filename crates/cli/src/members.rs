//! `cartwheel join`, `leave` and `remove`: a preview, a question, the change, and its progress.

use std::io::{IsTerminal, stdin};
use std::path::PathBuf;

use anyhow::{Result, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD as BASE64;
use cartwheel_admin::api::{
    Accepted, Dismissal, Draft, Overview, Preview, Removed, SignedOrder, Status, WorkKind,
};
use cartwheel_ring::Order;
use cartwheel_runtime::{clock, load_admission_key, removal_number};
use serde::de::DeserializeOwned;
use serde_json::json;

use crate::client::{Client, Connection, JSON, encode, fetch_overview};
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
        progress::watch(&client, &MOVES, |overview, _| {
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
    /// The admission key, which signs the order [default: the node that is asked signs it, if it has the key, as in a trial]
    #[arg(long, env = "CARTWHEEL_ADMISSION_KEY", value_name = "FILE")]
    admission_key: Option<PathBuf>,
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
        self.run(Self::order_leave, "has left", |name, overview, _| {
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
            return self.only_revoke(&client, &status);
        }
        self.run(Self::order_removal, "has been removed, and its credentials are revoked", |name, overview, preview| {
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
    fn only_revoke(self, client: &Client, status: &Status) -> Result<()> {
        let name = &self.name;
        // The node refuses this for a machine's name.
        self.draft(client)?;
        let is_named_after = |member: &&str| {
            member
                .strip_prefix(name)
                .is_some_and(|it| it.starts_with('-'))
        };
        let members = status.members.iter().map(|it| it.name.as_str());
        let namesakes = Vec::from_iter(members.filter(is_named_after)).join(", ");
        if !namesakes.is_empty() {
            warn(format!(
                "These stay members, and keep their credentials: {namesakes}."
            ));
        }
        eprintln!(
            "{name} is not on the ring, so nothing will move. Any credentials of that name will be revoked, so check its spelling."
        );
        if self.dry_run {
            return Ok(());
        }
        ensure!(self.yes || confirms()?, "nothing was changed");
        self.order_removal(client)?;
        let mut outcome = "are being revoked; `cartwheel status` shows whether the news has spread";
        if !self.no_wait {
            progress::watch(client, &[], |overview, _| match overview.rings_agree {
                true => Progress::Done,
                false => spreading(),
            })?;
            outcome = "are revoked";
        }
        self.connection
            .show(&json!({"node": name, "done": !self.no_wait}), |_| {
                say!("The credentials of {name} {outcome}. No member was removed.")
            });
        Ok(())
    }

    fn run(
        self,
        order: fn(&Self, &Client) -> Result<()>,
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
        order(&self, &client)?;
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

    fn order_leave(&self, client: &Client) -> Result<()> {
        let Accepted { .. } = self.order(client, "leave", |_| None)?;
        Ok(())
    }

    fn order_removal(&self, client: &Client) -> Result<()> {
        // This clock keeps two removals of a name in order, if the node has missed the first and its own is slow.
        let number = |lowest| Some(removal_number(clock::timestamp().0).max(lowest));
        let Removed { removal, .. } = self.order(client, "remove", number)?;
        eprintln!(
            "Only a credential from `cartwheel admit --after-removal {removal}` will readmit {}.",
            self.name
        );
        Ok(())
    }

    /// `number` is given the lowest number that a removal may have.
    fn order<T: DeserializeOwned>(
        &self,
        client: &Client,
        verb: &str,
        number: fn(u64) -> Option<u64>,
    ) -> Result<T> {
        let mut body = Dismissal::default();
        if let Some(path) = &self.admission_key {
            let (key, draft) = (load_admission_key(path)?, self.draft(client)?);
            let (generation, removal) = (draft.generation, number(draft.removal));
            let statement = Order {
                generation,
                removal,
            }
            .statement(&self.name);
            let signature = BASE64.encode(key.sign(&statement));
            body.order = Some(SignedOrder {
                generation,
                removal,
                signature,
            });
        }
        let path = format!("/v1/admin/members/{}/{verb}", encode(&self.name));
        client.send("POST", &path, &[JSON], &serde_json::to_vec(&body)?)
    }

    fn draft(&self, client: &Client) -> Result<Draft> {
        client.get(&format!("/v1/admin/members/{}/order", encode(&self.name)))
    }
}

fn is_up(overview: &Overview, name: &str) -> bool {
    overview
        .nodes()
        .any(|node| node.name == name && node.vitals.is_some())
}

fn wait_until_gone(client: &Client, name: &str) -> Result<Overview> {
    progress::watch(client, &MOVES, |overview, _| {
        match overview.nodes().find(|node| node.name == name) {
            None => moves(overview),
            Some(node) if node.leaving => Progress::Working,
            Some(_) => spreading(),
        }
    })
}

fn spreading() -> Progress {
    Progress::Waiting("spreading the news".into())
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
