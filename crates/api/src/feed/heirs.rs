//! A node that leaves first gives its list to another, so that no reader's changes go with it.

use std::ops::ControlFlow::{Break, Continue};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use cartwheel_causal::Timestamp;
use cartwheel_disk::DiskError;
use cartwheel_protocol::{Fate, FeedEntry, Node};
use cartwheel_ring::{Key, NodeId, Phase};
use cartwheel_runtime::Stopped;
use itertools::Itertools;
use rand::seq::IteratorRandom;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use super::keeper::{BEAT, List, SYNC_LOOK};
use super::{Answer, Aside, Feed, Position};

/// Changes, each with the time at which it was first listed.
pub(super) type Bequest = Vec<(Timestamp, Key, Fate)>;

const ENOUGH_BYTES: usize = 64 << 10;
/// Then another member is asked.
const PATIENCE: Duration = Duration::from_secs(5);

impl Feed {
    pub(super) async fn bequeath(self: Arc<Self>) -> Result<(), Stopped> {
        let mut heir = None;
        loop {
            let look = move |node: &mut Node, _| {
                let places = node.feed_to_bequeath()?;
                Some((
                    places,
                    heir.or_else(|| choose_heir(node))?,
                    node.layout().clone(),
                ))
            };
            let Some((places, chosen, layout)) = self.handle.with_node(look).await? else {
                sleep(BEAT).await;
                continue;
            };
            let list = self.list(layout);
            let part = spawn_blocking(move || first_part(&list, places));
            heir = None;
            match part.await.or(Err(Stopped))? {
                Ok((bequest, until)) => {
                    if self.pass_on(chosen, bequest).await {
                        heir = Some(chosen);
                        self.handle
                            .with_node(move |node, _| node.bequeathed_feed_until(until))
                            .await?;
                    }
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot pass on the change feed's list, and so cannot leave; remove this node if that lasts");
                    sleep(PATIENCE).await;
                }
            }
        }
    }

    /// Whether the heir has it all on disk. One entry may have many large carts, so it may take several messages.
    async fn pass_on(&self, heir: NodeId, bequest: Bequest) -> bool {
        self.send(heir, &Aside::Wanted(self.wanted_for().saturating_sub(BEAT)));
        let mut rest = bequest.into_iter();
        while rest.len() > 0 {
            let mut bytes = 0;
            let part = Vec::from_iter(rest.by_ref().take_while_inclusive(|(_, key, fate)| {
                bytes += key.as_bytes().len() + fate.bytes();
                bytes < 2 * ENOUGH_BYTES
            }));
            if self
                .call(vec![(heir, part)], Aside::Bequest, PATIENCE)
                .await
                .is_empty()
            {
                return false;
            }
        }
        true
    }

    /// Answers each bequest once it is on disk.
    pub(super) async fn inherit(
        self: Arc<Self>,
        mut bequests: mpsc::Receiver<(NodeId, u64, Bequest)>,
    ) -> Result<(), Stopped> {
        while let Some((leaver, call, bequest)) = bequests.recv().await {
            self.extent().await?;
            let before = self
                .handle
                .with_node(|node, _| node.inherit_feed(bequest))
                .await?;
            let deadline = Instant::now() + PATIENCE;
            while let Some(before) = before.filter(|_| Instant::now() < deadline) {
                let (extent, _) = self.extent().await?;
                if extent.end > before {
                    let head = Position::at_head_of(extent);
                    let answer = Answer {
                        has_gap: false,
                        began: head,
                        changes: Vec::new(),
                        reached: head,
                        is_drained: true,
                    };
                    self.send(leaver, &Aside::Answer(call, answer));
                    break;
                }
                sleep(SYNC_LOOK).await;
            }
        }
        Ok(())
    }
}

/// One of the same data center, if any is in reach.
fn choose_heir(node: &Node) -> Option<NodeId> {
    let dc = &node.members().get(node.id())?.dc;
    let staying = || {
        (node.members().present())
            .filter(|(id, it)| it.phase == Phase::Active && node.is_reachable(*id))
    };
    let near = staying()
        .filter(|(_, it)| it.dc == *dc)
        .choose(&mut rand::rng());
    near.or_else(|| staying().choose(&mut rand::rng()))
        .map(|it| it.0)
}

/// With the place at which the next part begins.
fn first_part(list: &List, places: Range<u64>) -> Result<(Bequest, u64), DiskError> {
    let (mut bequest, mut until, mut bytes, mut failure) = (Vec::new(), places.end, 0, None);
    FeedEntry::scan(&*list.disk, places, |place, entry| {
        if bytes >= ENOUGH_BYTES {
            until = place;
            return Break(());
        }
        for (key, fate) in entry.changes {
            let time = match fate {
                Fate::Inherited(time, _) => time,
                _ => entry.time,
            };
            match list.resolve(key, fate) {
                Ok(None | Some((_, Fate::Unlisted))) => {}
                Ok(Some((key, fate))) => {
                    bytes += key.as_bytes().len() + fate.bytes();
                    bequest.push((time, key, fate));
                }
                Err(error) => failure = Some(error),
            }
        }
        Continue(())
    })?;
    failure.map_or(Ok((bequest, until)), Err)
}
