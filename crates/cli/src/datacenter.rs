//! `cartwheel datacenter add` and `remove`. Either can be interrupted, and given again.

use anyhow::{Result, ensure};
use cartwheel_admin::api::{Accepted, DatacenterOrder, Node, Overview, Stage};
use cartwheel_ring::{Change, Step, Verb};
use serde_json::json;

use crate::client::{Client, Connection, JSON, encode, fetch_overview};
use crate::members::{Movers, confirms, wait_until_gone};
use crate::progress::{self, Progress};
use crate::signer::Signer;
use crate::text::warn;

#[derive(clap::Args)]
pub struct Datacenter {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    connection: Connection,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Let nodes join a new data center. It gets a copy of every key, and then counts toward quorums
    Add {
        #[command(flatten)]
        order: Order,
        /// Fill it once it has so many nodes [default: half as many as the smallest data center has]
        #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
        nodes: Option<u16>,
    },
    /// Take a data center out of the quorums, and have its nodes hand everything over and exit
    Remove(Order),
}

#[derive(clap::Args)]
struct Order {
    /// The data center's name
    name: String,
    #[command(flatten)]
    signer: Signer,
    // Gains a run with no terminal; there is nothing to measure. Off because a wrong name retires a healthy data center.
    // Turn it on in scripts. See journal/switches.md.
    /// Do not ask first
    #[arg(short, long)]
    yes: bool,
}

impl Datacenter {
    pub fn run(self) -> Result<()> {
        let client = self.connection.open()?;
        let (order, outcome) = match &self.action {
            Action::Add { order, nodes } => (order, order.add(&client, *nodes)?),
            Action::Remove(order) => (order, order.remove(client)?),
        };
        (self.connection).show(&json!({"dc": order.name, "done": true}), |_| {
            say!("{outcome}")
        });
        Ok(())
    }
}

impl Order {
    fn add(&self, client: &Client, nodes: Option<u16>) -> Result<String> {
        let name = &self.name;
        eprintln!("{name} will get a copy of every key. N rises then, and R and W follow.");
        self.give(client, Verb::Add, nodes)?;
        let overview = progress::watch(client, &[], |overview, _| match overview.rings_agree {
            true => Progress::Done,
            false => Progress::Waiting("spreading the news".into()),
        })?;
        Ok(match overview.change.as_ref().filter(|it| it.dc == *name) {
            Some(change) => format!(
                "Nodes may now join {name}. It is filled once it has {}, and `cartwheel status` shows how far that has got.",
                change.nodes
            ),
            None => {
                ensure!(self.owns_keys(&overview), "{OVERTAKEN}");
                format!("{name} has been added.")
            }
        })
    }

    fn remove(&self, mut client: Client) -> Result<String> {
        let (name, overview) = (&self.name, fetch_overview(&client)?);
        let is_changing =
            |overview: &Overview| overview.change.as_ref().is_some_and(|it| it.dc == *name);
        ensure!(
            self.nodes(&overview).all(|it| it.name != overview.node)
                || overview.datacenters.len() == 1,
            "{} is in {name}, and would exit halfway; give --addr a node in another data center",
            overview.node
        );
        eprintln!(
            "{name} will keep no copies, and its {} nodes will leave. R and W follow the copies that remain.",
            self.nodes(&overview).count()
        );
        if self.owns_keys(&overview) && overview.datacenters.len() <= 3 {
            warn(
                "With fewer than three data centers, reads fail or are degraded whenever one is down.",
            );
        }
        if self.owns_keys(&overview)
            || is_changing(&overview)
            || self.nodes(&overview).next().is_none()
        {
            self.give(&client, Verb::Retire, None)?;
        } else {
            ensure!(self.yes || confirms()?, "nothing was changed");
        }

        let is_cancelled = |overview: &Overview| {
            overview
                .change
                .as_ref()
                .is_some_and(|it| it.stage == Stage::Cancelled)
        };
        let overview = wait_until(&mut client, |it| !is_changing(it) || is_cancelled(it))?;
        ensure!(
            is_changing(&overview) || !self.owns_keys(&overview),
            "{OVERTAKEN}"
        );
        let names = |are_up: bool| {
            let chosen = self
                .nodes(&overview)
                .filter(|it| it.vitals.is_some() == are_up);
            Vec::from_iter(chosen.map(|it| it.name.clone()))
        };
        let (up, down) = (names(true), names(false));
        (up.iter()).try_for_each(|node| self.signer.order_leave(&client, node))?;
        let overview = wait_until_gone(&client, &up, Movers::default())?;
        ensure!(
            down.is_empty() || self.nodes(&overview).next().is_none(),
            "{name} no longer counts, but these nodes are unreachable, and have handed nothing over: {}. Bring them back \
             and run this again, or `cartwheel remove` them",
            down.join(", ")
        );
        let shape = wait_until(&mut client, |it| !is_changing(it))?.shape;
        Ok(format!(
            "{name} is retired. Now N={}, R={} and W={}.",
            shape.replicas, shape.r, shape.w
        ))
    }

    fn nodes<'a>(&self, overview: &'a Overview) -> impl Iterator<Item = &'a Node> {
        let own = overview
            .datacenters
            .iter()
            .filter(|it| it.name == self.name);
        own.flat_map(|it| &it.nodes)
    }

    fn owns_keys(&self, overview: &Overview) -> bool {
        (overview.datacenters.iter()).any(|it| it.name == self.name && !it.owns_nothing)
    }

    fn give(&self, client: &Client, verb: Verb, nodes: Option<u16>) -> Result<()> {
        ensure!(self.yes || confirms()?, "nothing was changed");
        let number = fetch_overview(client)?.next_change;
        let change = Change {
            number,
            verb,
            dc: self.name.clone(),
            step: Step::Ordered,
            nodes: 0,
        };
        let signature = self.signer.sign(&Change::ORDER.statement(&change.name()))?;
        let body = serde_json::to_vec(&DatacenterOrder {
            number: Some(number),
            signature,
            nodes,
        })?;
        let verb = if verb == Verb::Add { "add" } else { "remove" };
        let path = format!("/v1/admin/datacenters/{}/{verb}", encode(&self.name));
        let Accepted { .. } = client.send("POST", &path, &[JSON], &body)?;
        Ok(())
    }
}

const OVERTAKEN: &str =
    "another order was given at the same time, and has overtaken this one; see `cartwheel status`";

/// `client` becomes that of the node which answered last.
fn wait_until(client: &mut Client, is_done: impl Fn(&Overview) -> bool) -> Result<Overview> {
    progress::watch(&client.clone(), &[], |overview, asked| {
        *client = asked.clone();
        match overview.rings_agree && is_done(overview) {
            true => Progress::Done,
            false => Progress::Waiting(overview.health.reasons.join(" ")),
        }
    })
}
