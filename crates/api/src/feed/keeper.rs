//! A node's own list: when it is kept, how long it grows, and what readers are told of it.

use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;
use std::time::{Duration, Instant};

use cartwheel_causal::Timestamp;
use cartwheel_disk::{Disk, DiskError};
use cartwheel_protocol::{Fate, FeedEntry, FeedExtent, Node};
use cartwheel_ring::{Key, Layout, NodeId};
use cartwheel_runtime::{Stopped, clock};
use rand::seq::IteratorRandom;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::{Answer, Aside, Change, Feed, Position, Question, Start};

/// At each, a node that knows of a reader tells one member. So a joiner keeps a list even while the reader is away.
pub(super) const BEAT: Duration = Duration::from_millis(500);
/// A new process has heard of any reader by then.
const HOLDING: Duration = Duration::from_secs(60);
const MAX_LIST_BYTES: u64 = 2 << 30;
const TRIMS_PER_RETENTION: u32 = 64;
/// An answer ends once it has this much, or once so much of the list has been searched for it.
const ENOUGH_ANSWER_BYTES: usize = 64 << 10;
const ENOUGH_SEARCHED_BYTES: u64 = 1 << 20;
pub(super) const SYNC_LOOK: Duration = Duration::from_millis(5);

/// What it takes to read this node's list. That waits for the device.
pub(super) struct List {
    pub disk: Box<dyn Disk + Send>,
    layout: Layout,
}

impl List {
    /// What a reader is to hear of a listed change.
    pub fn resolve(&self, key: Key, fate: Fate) -> Result<Option<(Key, Fate)>, DiskError> {
        match fate {
            Fate::Inherited(time, number) => Fate::inherited(&*self.disk, time, number),
            _ => Ok(Some((key, fate))),
        }
    }
}

impl Feed {
    pub(super) async fn keep_list(self: Arc<Self>) -> Result<(), Stopped> {
        let (handle, retention, started) = (&self.handle, self.retention(), Instant::now());
        let begin = |node: &mut Node, _| {
            node.review_feed();
            node.hold_feed(true);
        };
        handle.with_node(begin).await?;
        if let Some(stored) = handle.with_node(|node, _| node.feed().extent()).await? {
            let rest = stored.wanted_until.0.saturating_sub(clock::timestamp().0);
            self.want_for(Duration::from_millis(rest));
        }
        let mut trimmed = started;
        loop {
            sleep(BEAT).await;
            let is_recording = handle.with_node(move |node, _| {
                if started.elapsed() > HOLDING {
                    node.hold_feed(false);
                }
                node.review_feed().is_recording()
            });
            let (is_recording, now) = (is_recording.await?, Instant::now());
            let rest = self.wanted_for();
            if rest.is_zero() {
                if is_recording {
                    handle.with_node(|node, _| node.end_feed()).await?;
                }
                continue;
            }
            if !is_recording || now - trimmed >= retention / TRIMS_PER_RETENTION {
                trimmed = now;
                self.trim().await?;
            }
            // Less than is left, or the time that it takes to travel would keep the word going for ever.
            if let Some(rest) = rest.checked_sub(BEAT) {
                let any = handle.with_node(|node, _| {
                    let members = node.members().present().map(|(id, _)| id);
                    members.choose(&mut rand::rng())
                });
                if let Some(member) = any.await? {
                    self.send(member, &Aside::Wanted(rest));
                }
            }
        }
    }

    async fn trim(&self) -> Result<(), Stopped> {
        let extent = self.handle.with_node(|node, _| node.feed().extent());
        let (extent, disk) = (extent.await?, self.handle.storage().clone());
        let age = self.retention().as_millis() as u64;
        let since = Timestamp(clock::timestamp().0.saturating_sub(age));
        let search = spawn_blocking(move || first_to_keep(&disk, extent?, since).ok());
        let place = search.await.or(Err(Stopped))?.unwrap_or(0);
        self.keep_from(place).await
    }

    async fn keep_from(&self, place: u64) -> Result<(), Stopped> {
        let until = Timestamp(clock::timestamp().0 + self.wanted_for().as_millis() as u64);
        let keep = move |node: &mut Node, _| node.keep_feed_from(place, until);
        self.handle.with_node(keep).await
    }

    /// A node whose disk fails says nothing, and its changes come from the other owners.
    pub(super) async fn answer(
        self: Arc<Self>,
        mut questions: mpsc::Receiver<(NodeId, u64, Question)>,
    ) -> Result<(), Stopped> {
        while let Some((asker, call, question)) = questions.recv().await {
            let (extent, layout) = self.extent().await?;
            let list = self.list(layout);
            let answer = spawn_blocking(move || read(&list, extent, &question));
            if let Ok(answer) = answer.await.or(Err(Stopped))? {
                self.send(asker, &Aside::Answer(call, answer));
            }
        }
        Ok(())
    }

    pub(super) fn list(&self, layout: Layout) -> List {
        List {
            disk: Box::new(self.handle.storage().clone()),
            layout,
        }
    }

    /// Waits until a list is on disk.
    pub(super) async fn extent(&self) -> Result<(FeedExtent, Layout), Stopped> {
        let look = |node: &mut Node, _| Some((node.feed().extent()?, node.layout().clone()));
        loop {
            if let Some(extent) = self.handle.with_node(look).await? {
                return Ok(extent);
            }
            self.keep_from(0).await?;
            sleep(SYNC_LOOK).await;
        }
    }
}

fn entry_from(
    disk: &dyn Disk,
    extent: FeedExtent,
    place: u64,
) -> Result<Option<(u64, FeedEntry)>, DiskError> {
    let mut found = None;
    if (extent.start..extent.end).contains(&place) {
        FeedEntry::scan(disk, place..extent.end, |place, entry| {
            found = Some((place, entry));
            Break(())
        })?;
    }
    Ok(found)
}

fn first_to_keep(disk: &dyn Disk, extent: FeedExtent, since: Timestamp) -> Result<u64, DiskError> {
    let mut last = extent.head.0;
    let mut first = extent.start.max(last.saturating_sub(MAX_LIST_BYTES));
    while first < last {
        let middle = first.midpoint(last);
        match entry_from(disk, extent, middle)? {
            Some((_, entry)) if entry.time < since => first = middle + 1,
            _ => last = middle,
        }
    }
    Ok(last)
}

fn read(
    list: &List,
    extent: FeedExtent,
    &Question { from, shard, limit }: &Question,
) -> Result<Answer, DiskError> {
    let at = |(place, name), taken| Position { place, name, taken };
    let (disk, head, mut failure) = (&*list.disk, Position::at_head_of(extent), None);
    let known = match from {
        Start::Now => Some(head),
        Start::Beginning => None,
        Start::After(it) => entry_from(disk, extent, it.place)?
            .and_then(|(place, entry)| ((place, entry.name) == (it.place, it.name)).then_some(it)),
    };
    let start = known.map_or(extent.start, |it| it.place);
    let (mut began, mut reached, mut changes, mut bytes) = (None, head, Vec::new(), 0);
    FeedEntry::scan(disk, start..extent.end, |place, entry| {
        let taken = known
            .filter(|it| it.place == place)
            .map_or(0, |it| it.taken);
        began.get_or_insert(at((place, entry.name), taken));
        for ((key, fate), taken) in entry.changes.into_iter().zip(1..u8::MAX).skip(taken.into()) {
            reached = at((place, entry.name), taken);
            if shard.has(list.layout.partition_of(&key))
                && let Ok(Some((key, fate))) =
                    list.resolve(key, fate).map_err(|it| failure = Some(it))
            {
                bytes += key.name().len() + fate.bytes();
                changes.push(Change {
                    position: reached,
                    time: entry.time,
                    key,
                    fate,
                });
            }
            if changes.len() >= limit || bytes >= ENOUGH_ANSWER_BYTES {
                return Break(());
            }
        }
        reached = at((place, entry.name), u8::MAX);
        match place - start < ENOUGH_SEARCHED_BYTES {
            true => Continue(()),
            false => Break(()),
        }
    })?;
    failure.map_or(Ok(()), Err)?;
    let is_unbroken = known.is_some() || (matches!(from, Start::Beginning) && extent.is_whole);
    Ok(Answer {
        // The list may have been trimmed meanwhile.
        has_gap: !is_unbroken || began.is_none_or(|it| it.place != start),
        began: began.unwrap_or(head),
        is_drained: (reached.place, reached.taken) == (head.place, head.taken),
        changes,
        reached,
    })
}
