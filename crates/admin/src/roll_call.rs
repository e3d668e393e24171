//! Gives every member an order, and collects what they say.
//!
//! Orders travel as asides on the peer transport, so nodes need no tokens or certificates for each
//! other's HTTP, and an operator needs to reach only one of them. An aside may be lost, so an order is
//! repeated to those who have not replied, and every order is safe to obey twice. They are in JSON so
//! that the two releases in a rolling upgrade can each ignore what the other has added.

use std::collections::{HashMap, HashSet};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use cartwheel_ring::{Members, NodeId};
use cartwheel_runtime::{Stopped, Topic};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};

use crate::Admin;
use crate::api::{Accepted, Outcome, Outcomes, Retune};
use crate::bad_sectors::Votes;
use crate::orders::Recency;
use crate::saving::SAVING_PATIENCE;
use crate::stopping::Duties;

/// Together about as long as the failure detector waits: an overloaded node is slow, not gone.
const ROUNDS: u32 = 6;
const ROUND: Duration = Duration::from_millis(400);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Order {
    Report,
    History,
    Repair,
    AcceptLoss,
    Settle(Recency),
    Retune(Retune),
    Votes,
    Duties,
    Release,
    Raise {
        level: u8,
    },
    PrepareBackup,
    RaiseBarrier {
        cut: i64,
        life: Duration,
    },
    LiftBarrier {
        cut: i64,
        late: Vec<NodeId>,
    },
    Backup {
        cut: i64,
        name: String,
    },
    NoteCoverage {
        cut: i64,
        text: String,
        #[serde(default)]
        is_complete: bool,
    },
    SaveMembers,
}

#[derive(Serialize, Deserialize)]
enum Aside {
    Order { call: u64, order: Order },
    Reply { call: u64, reply: Box<RawValue> },
}

type Replies = mpsc::Sender<(NodeId, Box<RawValue>)>;

/// The roll calls under way: at most one for each request being served.
pub(crate) struct Calls {
    next: AtomicU64,
    open: Mutex<HashMap<u64, Replies>>,
}

impl Calls {
    pub fn new() -> Self {
        // Not from zero, or a late reply to this node's last run could be taken for a new one.
        Self {
            next: AtomicU64::new(rand::random()),
            open: Mutex::default(),
        }
    }

    fn open(&self, replies: Replies) -> Call<'_> {
        let number = self.next.fetch_add(1, Relaxed);
        self.open.lock().unwrap().insert(number, replies);
        Call {
            calls: self,
            number,
        }
    }
}

struct Call<'a> {
    calls: &'a Calls,
    number: u64,
}

impl Drop for Call<'_> {
    fn drop(&mut self) {
        self.calls.open.lock().unwrap().remove(&self.number);
    }
}

/// The members that were called, and what those who replied said.
pub(crate) struct Roll<T> {
    pub members: Members,
    pub replies: HashMap<NodeId, T>,
}

impl<T> From<Roll<T>> for Outcomes<T> {
    fn from(mut roll: Roll<T>) -> Self {
        let mut members: Vec<_> = roll.members.present().collect();
        members.sort_by_key(|(_, member)| &member.name);
        let mut outcomes = Self {
            nodes: Vec::new(),
            unreachable: Vec::new(),
        };
        for (id, member) in members {
            match roll.replies.remove(&id) {
                Some(outcome) => outcomes.nodes.push(Outcome {
                    node: member.name.clone(),
                    outcome,
                }),
                None => outcomes.unreachable.push(member.name.clone()),
            }
        }
        outcomes
    }
}

impl Admin {
    pub(crate) async fn call_roll<T: DeserializeOwned>(
        self: &Arc<Self>,
        order: Order,
    ) -> Result<Roll<T>, Stopped> {
        let round = match order {
            Order::AcceptLoss => SAVING_PATIENCE / ROUNDS,
            _ => ROUND,
        };
        self.call_in_rounds(order, None, round).await
    }

    /// Calls only these members, and waits for each of them for about so long.
    pub(crate) async fn call_only<T: DeserializeOwned>(
        self: &Arc<Self>,
        order: Order,
        only: &[NodeId],
        patience: Duration,
    ) -> Result<Roll<T>, Stopped> {
        self.call_in_rounds(order, Some(only), patience / ROUNDS)
            .await
    }

    async fn call_in_rounds<T: DeserializeOwned>(
        self: &Arc<Self>,
        order: Order,
        only: Option<&[NodeId]>,
        each_round: Duration,
    ) -> Result<Roll<T>, Stopped> {
        let is_called = |id: &NodeId| only.is_none_or(|only| only.contains(id));
        let (me, members, reachable) = self
            .handle
            .with_node(|node, _| {
                let present = node.members().present().map(|(id, _)| id);
                let reachable: HashSet<_> = present.filter(|id| node.is_reachable(*id)).collect();
                (node.id(), node.members().clone(), reachable)
            })
            .await?;
        let mut silent: HashSet<_> = members
            .present()
            .map(|(id, _)| id)
            .filter(is_called)
            .collect();
        let (sender, mut receiver) = mpsc::channel(silent.len() + 1);
        let call = self.calls.open(sender.clone());
        let mut said = Vec::new();
        if is_called(&me) {
            silent.insert(me);
            let reply = move |reply| _ = sender.try_send((me, reply));
            self.take_order(order.clone(), reply).await?;
        }

        let aside = encode(&Aside::Order {
            call: call.number,
            order,
        });
        for round in 0..ROUNDS {
            // Those thought to be unreachable get one chance, and are not waited for a second time.
            silent.retain(|id| round == 0 || only.is_some() || *id == me || reachable.contains(id));
            (silent.iter().filter(|id| **id != me))
                .for_each(|id| self.handle.send_aside(Topic::Admin, *id, &aside));
            let deadline = Instant::now() + each_round;
            while !silent.is_empty()
                && let Ok(Some((from, reply))) = timeout_at(deadline, receiver.recv()).await
            {
                silent.remove(&from);
                said.push((from, reply));
            }
        }
        let understood = |(id, reply): (NodeId, Box<RawValue>)| {
            Some((id, serde_json::from_str(reply.get()).ok()?))
        };
        Ok(Roll {
            members,
            replies: said.into_iter().filter_map(understood).collect(),
        })
    }

    /// Runs for as long as the node does.
    pub(crate) async fn hear_asides(self: Arc<Self>) -> Result<(), Stopped> {
        let mut asides = self
            .handle
            .asides(Topic::Admin)
            .expect("the admin API is started once");
        while let Some((from, bytes)) = asides.recv().await {
            match serde_json::from_slice(&bytes) {
                Ok(Aside::Order { call, order }) => {
                    let handle = self.handle.clone();
                    let reply = move |reply| {
                        handle.send_aside(
                            Topic::Admin,
                            from,
                            &encode(&Aside::Reply { call, reply }),
                        )
                    };
                    self.take_order(order, reply).await?;
                }
                Ok(Aside::Reply { call, reply }) => {
                    if let Some(replies) = self.calls.open.lock().unwrap().get(&call) {
                        _ = replies.try_send((from, reply));
                    }
                }
                Err(error) => {
                    tracing::debug!(?from, %error, "ignored an aside, perhaps from a later release")
                }
            }
        }
        Ok(())
    }

    /// Orders are obeyed in turn, but for those that wait for the disk.
    async fn take_order(
        self: &Arc<Self>,
        order: Order,
        reply: impl FnOnce(Box<RawValue>) + Send + 'static,
    ) -> Result<(), Stopped> {
        let reply = |said: Option<_>| said.map_or((), reply);
        if matches!(
            order,
            Order::PrepareBackup | Order::AcceptLoss | Order::SaveMembers
        ) {
            let admin = self.clone();
            tokio::spawn(async move { admin.obey(order).await.map(reply) });
            Ok(())
        } else {
            self.obey(order).await.map(reply)
        }
    }

    /// None if the node has nothing to confirm, and so stays silent.
    async fn obey(self: &Arc<Self>, order: Order) -> Result<Option<Box<RawValue>>, Stopped> {
        let reply = match order {
            Order::Report => to_raw_value(&self.report().await?),
            Order::History => to_raw_value(&*self.samples.lock().unwrap()),
            Order::Repair => {
                self.handle.with_node(|node, _| node.start_repair()).await?;
                to_raw_value(&Accepted { accepted: true })
            }
            Order::AcceptLoss => match self.accept_loss().await? {
                Some(accepted) => to_raw_value(&accepted),
                None => return Ok(None),
            },
            Order::SaveMembers => to_raw_value(&self.saved_members().await?),
            Order::Settle(recency) => to_raw_value(&self.settle(recency).await?),
            Order::Retune(retune) => {
                let pacing = self
                    .handle
                    .with_node(move |node, _| {
                        node.set_pacing(retune.applied_to(node.status().pacing));
                        node.status().pacing
                    })
                    .await?;
                tracing::info!(?pacing, "retuned by an operator");
                to_raw_value(&crate::api::Pacing::from(pacing))
            }
            Order::Votes => to_raw_value(&self.handle.with_node(|node, _| Votes::of(node)).await?),
            Order::Duties => {
                let is_failing = self.disk_hangs() || self.disk_has_no_room().await;
                let duties = self
                    .handle
                    .with_node(move |node, _| Duties::of(node, is_failing));
                to_raw_value(&duties.await?)
            }
            Order::Release => to_raw_value(&self.release().await?),
            Order::Raise { level } => to_raw_value(&self.raise_level(level).await?),
            Order::PrepareBackup => to_raw_value(&self.prepare_backup().await?),
            Order::RaiseBarrier { cut, life } => {
                to_raw_value(&self.raise_barrier(cut, life).await?)
            }
            Order::LiftBarrier { cut, late } => to_raw_value(&self.lift_barrier(cut, &late)),
            Order::Backup { cut, name } => to_raw_value(&self.back_up(cut, name)),
            Order::NoteCoverage {
                cut,
                text,
                is_complete,
            } => to_raw_value(&self.note_coverage(cut, text, is_complete).await),
        };
        Ok(Some(reply.expect("replies are plain data")))
    }
}

fn encode(aside: &Aside) -> bytes::Bytes {
    serde_json::to_vec(aside)
        .expect("asides are plain data")
        .into()
}
