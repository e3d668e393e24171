//! What a write asks of its client before it is made. Doubt delays it, and only a close that has been seen refuses it.
//!
//! There is one exception. A client that is in doubt, and cannot be heard, has its write [refused](Failure::Backlogged) too.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use cartwheel_causal::{Change, DEADLINE_FIELD, Row, makes_a_key};
use cartwheel_expiry::dots_of_lines;
use cartwheel_protocol::StillWanted;
use cartwheel_ring::Key;
use tokio::sync::oneshot;

use super::Presence;
use crate::fields;
use crate::limits::{Client, Rejection, ReplyMemory};
use crate::store::Failure;

/// What a write that is built on a read may take from its key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stake {
    OnlyAdds,
    /// It does more, but the read has found nothing.
    EmptyKey,
    Lines,
}

/// A write to one key, with the read that it is built on.
#[derive(Clone, Copy)]
pub struct Risk<'a> {
    key: &'a Key,
    read: &'a Row,
    stake: Stake,
}

impl<'a> Risk<'a> {
    pub fn of(key: &'a Key, read: &'a Row, changes: &[Change]) -> Self {
        let only_adds = |change: &Change| match change {
            Change::Add { .. } | Change::Stamp(_) => true,
            Change::Remove { field } => **field == *cartwheel_causal::EVERY_MEMBER,
            Change::Set { field, .. } => {
                makes_a_key(field) && **field != *fields::STRING && !read.has_line(field)
            }
            _ => false,
        };
        let stake = Stake::OnlyAdds;
        match changes.iter().all(only_adds) {
            true => Self { key, read, stake },
            false => Self::of_an_edit(key, read),
        }
    }

    /// For a write that may take whatever was read.
    pub fn of_an_edit(key: &'a Key, read: &'a Row) -> Self {
        let stake = read
            .lines()
            .next()
            .map_or(Stake::EmptyKey, |_| Stake::Lines);
        Self { key, read, stake }
    }
}

/// The dots that a write which is built on this read could take away.
fn dots_at_stake(read: &Row) -> Row {
    let deadlines = read.assignments(DEADLINE_FIELD).map(|(dots, _)| dots);
    dots_of_lines(read).merge(&Row::killing(deadlines))
}

/// The writes of one connection that wait to hear from its client.
#[derive(Default)]
pub(super) struct Waits {
    all: Vec<Wait>,
    /// What the first of them had at stake, when the client was last heard. That request may have no byte left to send.
    vouched: Vec<(Key, Row)>,
}

struct Wait {
    place: u64,
    first_byte: u8,
    at_stake: Vec<(Key, Row)>,
    heard: oneshot::Sender<()>,
}

impl Waits {
    fn has_vouched_for(&self, (key, dots): &(Key, Row)) -> bool {
        (self.vouched.iter()).any(|it| it.0 == *key && dots.without(&it.1).is_empty())
    }
}

impl Presence {
    /// Whether any write waits to hear from the client.
    pub fn is_awaited(&self) -> bool {
        !self.waits.lock().unwrap().all.is_empty()
    }

    /// How the reply at this place is to begin, if its request is such a one.
    pub fn first_byte_of(&self, place: u64) -> Option<u8> {
        let waits = self.waits.lock().unwrap();
        let wait = waits.all.iter().find(|it| it.place == place);
        wait.map(|it| it.first_byte)
    }

    pub(super) fn let_writes_go_on(&self) {
        let mut waits = self.waits.lock().unwrap();
        let Waits { all, vouched } = &mut *waits;
        if let Some(first) = all.iter_mut().min_by_key(|it| it.place) {
            *vouched = std::mem::take(&mut first.at_stake);
        }
        for wait in std::mem::take(all) {
            _ = wait.heard.send(());
        }
    }

    pub(super) fn refuse_writes(&self) {
        self.waits.lock().unwrap().all = Vec::new();
    }

    pub(super) fn forget_what_was_vouched_for(&self) {
        self.waits.lock().unwrap().vouched = Vec::new();
    }

    /// `None` if the client has been heard since all of these dots were read.
    fn wait(
        &self,
        place: u64,
        first_byte: u8,
        at_stake: Vec<(Key, Row)>,
    ) -> Option<oneshot::Receiver<()>> {
        let mut waits = self.waits.lock().unwrap();
        if at_stake.iter().all(|it| waits.has_vouched_for(it)) {
            return None;
        }
        let (heard, hearing) = oneshot::channel();
        waits.all.push(Wait {
            place,
            first_byte,
            at_stake,
            heard,
        });
        Some(hearing)
    }
}

/// Call after a request's reads, and before the writes that are built on them. Fails if its client has gone, or its node is about to.
///
/// If that is in doubt, this waits until the client has been heard. A Redis connection may send the `first_byte` of the request's reply for that.
pub async fn confirm(
    request: &(impl ReplyMemory + Sync),
    risks: &[Risk<'_>],
    first_byte: u8,
) -> Result<(), Failure> {
    let Some(stake) = risks.iter().map(|it| it.stake).max() else {
        return Ok(());
    };
    if request.is_out_of_time() {
        return Err(Failure::TurnedAway);
    }
    let client = request.client();
    client.ensure_open(stake)?;
    if stake < Stake::Lines || !client.presence.is_in_doubt() {
        return Ok(());
    }
    let at_stake = risks.iter().filter(|it| it.stake == Stake::Lines);
    let at_stake = at_stake.map(|it| (it.key.clone(), dots_at_stake(it.read)));
    let Some(hearing) = (client.presence).wait(request.place(), first_byte, at_stake.collect())
    else {
        return Ok(());
    };
    // A doubt that has arisen since is of no concern: the reads had ended before.
    let is_heard = hearing.await.is_ok();
    client.ensure_open(stake)?;
    if !is_heard {
        client.limits.count(Rejection::Backlogged);
        return Err(Failure::Backlogged);
    }
    Ok(())
}

/// Confirms a write whose read the node makes for it. The node cannot wait, so it gives the write back, to be sent again once the client has been heard.
#[derive(Default)]
pub struct Confirmation(Mutex<Reads>);

#[derive(Default)]
struct Reads {
    doubted: Option<Row>,
    /// The dots of the one before, since which the client has been heard.
    vouched: Row,
}

impl Confirmation {
    /// `is_harmless` says that the write could take nothing from this cart.
    pub fn for_the_node(
        self: &Arc<Self>,
        client: &Arc<Client>,
        is_harmless: impl Fn(&Row) -> bool + Send + Sync + 'static,
    ) -> StillWanted {
        let (confirmation, client) = (self.clone(), client.clone());
        StillWanted(Arc::new(move |cart| {
            let (presence, mut reads) = (&client.presence, confirmation.0.lock().unwrap());
            let is_in_doubt = cart.lines().next().is_some()
                && presence.is_in_doubt()
                && !is_harmless(cart)
                && !dots_at_stake(cart).without(&reads.vouched).is_empty();
            reads.doubted = is_in_doubt.then(|| cart.clone());
            !is_in_doubt && !presence.has_hung_up() && !presence.has_dropped_a_write()
        }))
    }

    /// Call when the node has given the write back. Unless this fails, it is to be sent again.
    pub async fn settle(
        &self,
        request: &(impl ReplyMemory + Sync),
        key: &Key,
        first_byte: u8,
    ) -> Result<(), Failure> {
        let cart = self.0.lock().unwrap().doubted.take().unwrap_or_default();
        confirm(request, &[Risk::of_an_edit(key, &cart)], first_byte).await?;
        self.0.lock().unwrap().vouched = dots_at_stake(&cart);
        Ok(())
    }
}

impl Client {
    fn ensure_open(&self, stake: Stake) -> Result<(), Failure> {
        if stake > Stake::OnlyAdds && self.presence.has_hung_up() {
            self.presence.has_dropped_a_write.store(true, Relaxed);
        }
        self.ensure_nothing_dropped()
    }

    /// For a write that may give a deadline, and has been confirmed. If the node drops that, its commands are to be worked out as for any closed connection.
    pub fn while_open(self: &Arc<Self>) -> StillWanted {
        let client = self.clone();
        StillWanted(Arc::new(move |_| !client.presence.has_hung_up()))
    }

    /// Call before a pipeline's write that needs no read. It must not be made without the writes before it.
    pub fn ensure_nothing_dropped(&self) -> Result<(), Failure> {
        if self.presence.has_dropped_a_write() {
            self.limits.count(Rejection::Abandoned);
            return Err(Failure::Abandoned);
        }
        Ok(())
    }
}
