//! `cartwheel join`, `leave` and `remove`: a preview, a question, the change, and its progress.

use std::collections::HashSet;
use std::io::{IsTerminal, stdin};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use cartwheel_admin::api::{MachinePreview, Overview, Preview, Removed, Stage, Status, WorkKind};
use cartwheel_runtime::{clock, removal_number};
use serde_json::json;

use crate::client::{Client, Connection, encode, fetch_overview};
use crate::progress::{self, Progress};
use crate::signer::{Signer, draft};
use crate::text::{bytes, count, table, warn};

const MOVES: [WorkKind; 2] = [WorkKind::MovingIn, WorkKind::MovingOut];
const SHARES_SHOWN: usize = 10;
/// How long a command waits for a node that is to get partitions, and does not answer. A restart takes less.
const PATIENCE: Duration = Duration::from_secs(60);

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
        let nearby = status.members.iter().filter(|it| it.dc == dc);
        let nearby = nearby.map(|it| it.name.clone()).chain([name.clone()]);
        let mut movers = preview
            .as_ref()
            .map_or_else(|| Movers::among(nearby), Movers::of);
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
        let overview = progress::watch(&client, &MOVES, |overview, _| {
            match overview.nodes().find(|node| node.name == name) {
                Some(node) if node.vitals.is_some() => movers.progress(overview),
                _ => Progress::Waiting(format!("waiting for {name} to start")),
            }
        })?;
        movers.ensure_done(&overview)?;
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
    // Gains one command for all of a machine's nodes; there is nothing to measure. Off so that a name which lacks its
    // last number takes out no whole machine. Turn it on for one that `cartwheel machine` runs. See journal/routine-work.md.
    /// The name is a machine's, and stands for all its nodes
    #[arg(long)]
    machine: bool,
    #[command(flatten)]
    signer: Signer,
    // Gains a preview that changes nothing; there is nothing to measure. Off because the command is for making the
    // change. Turn it on to plan one. See journal/operating.md.
    /// Only show what would move
    #[arg(long)]
    dry_run: bool,
    // Gains a run with no terminal; there is nothing to measure. Off because a wrong name takes out a healthy node.
    // Turn it on in scripts. See journal/switches.md.
    /// Do not ask first
    #[arg(short, long)]
    yes: bool,
    // Gains a command that returns at once (not measured). Off because success then means only that the order was
    // taken. Turn it on in a script that goes on to `status --wait`. See
    // journal/bugs/revoked-machine-through-a-joiner.md.
    /// Do not wait for the partitions to move
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    connection: Connection,
}

/// The nodes that a command is about.
struct Targets {
    /// Those on the ring. The node that is asked comes last, since it has to take the other orders.
    nodes: Vec<String>,
    /// Those of a machine that have left already.
    former_nodes: Vec<String>,
    preview: Preview,
}

impl Dismiss {
    pub fn leave(self) -> Result<()> {
        self.run(Self::order_leave, "has left", |overview, Targets { nodes, .. }| {
            let down = Vec::from_iter(nodes.iter().filter(|it| !is_up(overview, it)));
            for name in &down {
                warn(format!("{name} is unreachable, so it can hand nothing over. If it is dead, remove it."));
            }
            if down.is_empty() && overview.nodes().any(|node| node.vitals.is_none()) {
                warn("Some members are unreachable, and this may wait for them: a row must reach all its owners.");
            }
        })
    }

    pub fn remove(self) -> Result<()> {
        let client = self.connection.open()?;
        let status: Status = client.get("/v1/admin/status")?;
        if !self.machine && !status.members.iter().any(|member| member.name == self.name) {
            return self.only_revoke(&client, &status);
        }
        let (name, flag) = (
            self.name.clone(),
            if self.machine { " --machine" } else { "" },
        );
        self.run(Self::order_removal, "has been removed, and its credentials are revoked", |overview, Targets { nodes, preview, .. }| {
            if nodes.is_empty() {
                return;
            }
            warn(match nodes.iter().any(|it| is_up(overview, it)) {
                true => format!("{name} is running. `cartwheel leave {name}{flag}` would hand its data over first."),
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
        draft(client, name)?;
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
        self.revoke(client, [name])?;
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

    fn targets(&self, client: &Client, asked: &str) -> Result<Targets> {
        let name = encode(&self.name);
        if !self.machine {
            return Ok(Targets {
                nodes: vec![self.name.clone()],
                former_nodes: Vec::new(),
                preview: client.get(&format!("/v1/admin/members/{name}/preview"))?,
            });
        }
        let MachinePreview {
            mut nodes,
            former_nodes,
            preview,
        } = client.get(&format!("/v1/admin/machines/{name}/preview"))?;
        for (names, what) in [
            (&nodes, "Its nodes"),
            (&former_nodes, "Those that have left"),
        ] {
            if !names.is_empty() {
                eprintln!("{what}: {}.", names.join(", "));
            }
        }
        nodes.sort_by_key(|it| it == asked);
        Ok(Targets {
            nodes,
            former_nodes,
            preview,
        })
    }

    fn run(
        self,
        order: fn(&Self, &Client, &Targets) -> Result<()>,
        outcome: &str,
        warn_of_risks: impl Fn(&Overview, &Targets),
    ) -> Result<()> {
        let (client, name) = (self.connection.open()?, &self.name);
        let overview = fetch_overview(&client)?;
        let targets = self.targets(&client, &overview.node)?;
        let preview = &targets.preview;
        if self.dry_run {
            self.connection
                .show(preview, |preview| say!("{}", describe(preview)));
        } else {
            eprintln!("{}\n", describe(preview));
        }
        if preview.short_of_owners > 0 {
            let (dc, short) = (&preview.dc, count(preview.short_of_owners));
            warn(format!(
                "{short} partitions will have fewer than N owners. Start another node in {dc} first."
            ));
        }
        warn_of_risks(&overview, &targets);
        if self.dry_run {
            return Ok(());
        }
        ensure!(self.yes || confirms()?, "nothing was changed");
        order(&self, &client, &targets)?;
        if !self.no_wait {
            wait_until_gone(&client, &targets.nodes, Movers::of(preview))?;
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

    fn order_leave(&self, client: &Client, Targets { nodes, .. }: &Targets) -> Result<()> {
        // The node would refuse only the last orders, with the others already on their way.
        let status: Status = client.get("/v1/admin/status")?;
        let staying = (status.members.iter()).filter(|it| !it.leaving && !nodes.contains(&it.name));
        ensure!(
            nodes.len() < 2 || staying.count() >= status.shape.w,
            "without {} there would be fewer than W active members, so nothing was changed; start another node first",
            self.name
        );
        (nodes.iter()).try_for_each(|name| self.signer.order_leave(client, name))
    }

    fn order_removal(&self, client: &Client, targets: &Targets) -> Result<()> {
        self.revoke(client, targets.former_nodes.iter().chain(&targets.nodes))
    }

    fn revoke<'a>(
        &self,
        client: &Client,
        names: impl IntoIterator<Item = &'a String>,
    ) -> Result<()> {
        // This clock keeps two removals of a name in order, if the node has missed the first and its own is slow.
        let number = |lowest| Some(removal_number(clock::timestamp().0).max(lowest));
        let mut last = 0;
        for name in names {
            let Removed { removal, .. } = self.signer.order(client, name, "remove", number)?;
            last = last.max(removal);
        }
        eprintln!(
            "Only a credential from `cartwheel admit --after-removal {last}` will readmit {}.",
            self.name
        );
        Ok(())
    }
}

fn is_up(overview: &Overview, name: &str) -> bool {
    overview
        .nodes()
        .any(|node| node.name == name && node.vitals.is_some())
}

pub(crate) fn wait_until_gone(
    client: &Client,
    names: &[String],
    mut movers: Movers,
) -> Result<Overview> {
    let overview = progress::watch(client, &MOVES, |overview, _| {
        match overview.nodes().find(|node| names.contains(&node.name)) {
            None => movers.progress(overview),
            Some(node) if node.leaving => Progress::Working,
            Some(_) => spreading(),
        }
    })?;
    movers.ensure_done(&overview)?;
    Ok(overview)
}

fn spreading() -> Progress {
    Progress::Waiting("spreading the news".into())
}

/// The nodes that a change gives or takes partitions, and that have yet to be seen with none on the move. In a large
/// cluster some other move is always under way.
#[derive(Default)]
pub(crate) struct Movers {
    unfinished: HashSet<String>,
    /// The move is not done without these.
    gainers: HashSet<String>,
    /// Since when only unreachable gainers have been left.
    stuck_since: Option<Instant>,
}

impl Movers {
    fn among(names: impl Iterator<Item = String>) -> Self {
        Self {
            unfinished: names.collect(),
            ..Self::default()
        }
    }

    fn of(preview: &Preview) -> Self {
        let gainers = preview.shares.iter().filter(|it| it.gains > 0);
        Self {
            gainers: gainers.map(|it| it.node.clone()).collect(),
            ..Self::among(preview.shares.iter().map(|it| it.node.clone()))
        }
    }

    fn progress(&mut self, overview: &Overview) -> Progress {
        if !overview.rings_agree {
            return Progress::Working;
        }
        let mut is_moving = false;
        for node in overview.nodes() {
            match node
                .vitals
                .as_ref()
                .map(|it| it.backlog.moving_in + it.backlog.moving_out)
            {
                Some(0) => _ = self.unfinished.remove(&node.name),
                Some(_) => is_moving |= self.unfinished.contains(&node.name),
                None => {}
            }
        }
        let awaited = self.awaited(overview);
        if is_moving {
            self.stuck_since = None;
            Progress::Working
        } else if awaited.is_empty()
            || self.stuck_since.get_or_insert_with(Instant::now).elapsed() >= PATIENCE
        {
            Progress::Done
        } else {
            Progress::Waiting(format!(
                "waiting for unreachable nodes to take partitions: {awaited}"
            ))
        }
    }

    /// The names of the gainers that have yet to be seen done. Those of a data center that is being retired are left out:
    /// nothing is to stay there, and one that is down is removed node by node.
    fn awaited(&self, overview: &Overview) -> String {
        let dcs = overview.datacenters.iter();
        let ending = (overview.change.as_ref())
            .filter(|it| matches!(it.stage, Stage::Retiring | Stage::Cancelled));
        let dcs = dcs.filter(|dc| ending.is_none_or(|it| it.dc != dc.name));
        let names = dcs.flat_map(|dc| &dc.nodes).map(|it| &it.name[..]);
        let names = names.filter(|it| self.gainers.contains(*it) && self.unfinished.contains(*it));
        Vec::from_iter(names).join(", ")
    }

    /// Call once the wait has ended.
    fn ensure_done(&self, overview: &Overview) -> Result<()> {
        let awaited = self.awaited(overview);
        ensure!(
            awaited.is_empty(),
            "the change stands, but its move is not done, since these nodes are unreachable: {awaited}. Bring them back, or `cartwheel remove` them"
        );
        Ok(())
    }
}

pub(crate) fn confirms() -> Result<bool> {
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
