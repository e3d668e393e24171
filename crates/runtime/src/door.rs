//! Where clients' requests wait for the node, and its replies for them.
//!
//! A request has one place in a slab from its submission until both sides are done with it, and its ticket is that place's
//! number. The node takes and answers many at once, under one lock.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use cartwheel_causal::{prefetch, prefetch_at};
use cartwheel_protocol::{Reply, Request, Ticket, Time};
use slab::Slab;
use tokio::sync::Semaphore;

use crate::clock;

/// When the node is backlogged this many requests wait for it, and then their senders do.
const MAX_WAITING_REQUESTS: usize = 1024;
/// A request whose client has gone is dropped only if it has waited so long. One that sends and closes at once is still served.
const PATIENCE: Duration = Duration::from_millis(100);
/// A slab that a burst has stretched beyond this is given back.
const KEPT_PLACES: usize = 8192;
/// A ticket's higher bits tell it from the earlier ones of its place.
const PLACE_BITS: u32 = 32;
/// What waking a task touches of it.
const TASK_HEAD_BYTES: usize = 80;

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("this node is shutting down; try another")]
pub struct Stopped;

pub(crate) struct Door {
    room: Semaphore,
    lobby: Mutex<Lobby>,
}

#[derive(Default)]
struct Lobby {
    places: Slab<Place>,
    arriving: VecDeque<(Ticket, Request)>,
    tickets_issued: u32,
    /// The node's, if it has found no request.
    waker: Option<Waker>,
    is_closed: bool,
}

struct Place {
    ticket: Ticket,
    /// When the request began to wait for the node, and then when that took it on.
    since: Time,
    stage: Stage,
}

enum Stage {
    Awaited(Option<Waker>),
    /// The node is done with it. It has no reply if it was abandoned.
    Over(Option<Reply>),
    /// Its client is.
    Unwanted,
}

fn place_of(ticket: Ticket) -> usize {
    ticket.0 as u32 as usize
}

fn note_waker(waker: &mut Option<Waker>, cx: &Context) {
    (waker.get_or_insert_with(|| cx.waker().clone())).clone_from(cx.waker());
}

impl Door {
    pub fn open() -> (Arc<Self>, Doorkeeper) {
        let door = Arc::new(Self {
            room: Semaphore::new(MAX_WAITING_REQUESTS),
            lobby: Mutex::default(),
        });
        let keeper = Doorkeeper {
            door: door.clone(),
            under_way: 0,
            outcomes: Vec::new(),
            wakers: Vec::new(),
        };
        (door, keeper)
    }

    fn lobby(&self) -> MutexGuard<'_, Lobby> {
        self.lobby.lock().unwrap()
    }

    pub fn room(self: &Arc<Self>) -> Option<Room<'_>> {
        self.room.try_acquire().ok()?.forget();
        Some(Room(self))
    }

    pub async fn reserve(self: Arc<Self>, count: usize) -> Reservation {
        let permit = self.room.acquire_many(count as u32).await;
        let count = permit.map(|it| it.forget()).map_or(0, |()| count);
        Reservation(self, count)
    }

    pub fn rooms(self: &Arc<Self>, mut reservation: Reservation) -> Vec<Room<'_>> {
        Vec::from_iter((0..std::mem::take(&mut reservation.1)).map(|_| Room(self)))
    }

    pub fn waiting_requests(&self) -> usize {
        MAX_WAITING_REQUESTS - self.room.available_permits()
    }
}

/// Room for one request.
pub struct Room<'a>(&'a Arc<Door>);

/// Room for so many, which borrows nothing.
pub struct Reservation(Arc<Door>, usize);

impl Drop for Room<'_> {
    fn drop(&mut self) {
        self.0.room.add_permits(1);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.0.room.add_permits(self.1);
    }
}

impl Room<'_> {
    pub fn submit(self, request: Request) -> Pending {
        self.submit_as_of(clock::now(), request)
    }

    /// `since` is when the request began to wait for room.
    pub fn submit_as_of(self, since: Time, mut request: Request) -> Pending {
        if let Request::Write(write) = &mut request
            && (write.assigns() || write.idempotency_key.is_some())
            && write.timestamp.0 == 0
        {
            write.timestamp = clock::timestamp();
        }
        let door = std::mem::ManuallyDrop::new(self).0;
        let mut lobby = door.lobby();
        lobby.tickets_issued = (lobby.tickets_issued + 1) % (1 << 31);
        let place = lobby.places.vacant_key();
        let ticket = Ticket(u64::from(lobby.tickets_issued) << PLACE_BITS | place as u64);
        let stage = match lobby.is_closed {
            true => Stage::Over(None),
            false => {
                lobby.arriving.push_back((ticket, request));
                Stage::Awaited(None)
            }
        };
        lobby.places.insert(Place {
            ticket,
            since,
            stage,
        });
        let waker = lobby.waker.take();
        drop(lobby);
        waker.into_iter().for_each(Waker::wake);
        Pending(Some((door.clone(), place)))
    }
}

/// The reply to a request that has been submitted. If this is dropped, a request that has to wait may be given up.
pub struct Pending(Option<(Arc<Door>, usize)>);

impl Future for Pending {
    type Output = Result<Reply, Stopped>;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Self::Output> {
        let (door, place) = self.0.as_ref().expect("it has one reply");
        let mut lobby = door.lobby();
        if let Stage::Awaited(waker) = &mut lobby.places[*place].stage {
            note_waker(waker, cx);
            return Poll::Pending;
        }
        let stage = lobby.places.remove(*place).stage;
        drop(lobby);
        self.0 = None;
        Poll::Ready(match stage {
            Stage::Over(Some(reply)) => Ok(reply),
            _ => Err(Stopped),
        })
    }
}

impl Drop for Pending {
    fn drop(&mut self) {
        if let Some((door, place)) = &self.0 {
            let mut lobby = door.lobby();
            let stage = std::mem::replace(&mut lobby.places[*place].stage, Stage::Unwanted);
            if matches!(stage, Stage::Over(_)) {
                lobby.places.remove(*place);
            }
            // What it holds may take other locks as it goes.
            drop(lobby);
        }
    }
}

/// The node's side. Once it is dropped, every request is answered with [`Stopped`].
pub(crate) struct Doorkeeper {
    door: Arc<Door>,
    under_way: usize,
    outcomes: Vec<(Ticket, Option<Reply>)>,
    wakers: Vec<Waker>,
}

impl Doorkeeper {
    /// How many requests the node has taken on, and is not done with.
    pub fn under_way(&self) -> usize {
        self.under_way
    }

    /// Takes at most so many requests, and says how many. Those that were given up while they waited are not put `into` the list.
    pub fn poll_requests(
        &mut self,
        cx: &mut Context,
        most: usize,
        into: &mut Vec<(Ticket, Request)>,
    ) -> Poll<usize> {
        let mut guard = self.door.lobby();
        let lobby = &mut *guard;
        let count = most.min(lobby.arriving.len());
        if count == 0 {
            note_waker(&mut lobby.waker, cx);
            if lobby.places.is_empty() && lobby.places.capacity() > KEPT_PLACES {
                lobby.places = Slab::new();
            }
            return Poll::Pending;
        }
        let (now, mut given_up) = (clock::now(), Vec::new());
        for (ticket, request) in lobby.arriving.drain(..count) {
            let place = &mut lobby.places[place_of(ticket)];
            if matches!(place.stage, Stage::Unwanted) && now - place.since >= PATIENCE {
                lobby.places.remove(place_of(ticket));
                given_up.push(request);
            } else {
                place.since = now;
                into.push((ticket, request));
            }
        }
        drop(guard);
        self.under_way += count - given_up.len();
        self.door.room.add_permits(count);
        Poll::Ready(count)
    }

    pub fn has_gone(&self, ticket: Ticket) -> bool {
        let lobby = self.door.lobby();
        let place = lobby.places.get(place_of(ticket));
        !place.is_some_and(|it| it.ticket == ticket && matches!(it.stage, Stage::Awaited(_)))
    }

    /// The node is done with a request. Its client hears of that at the next [delivery](Self::deliver).
    pub fn end(&mut self, ticket: Ticket, reply: Option<Reply>) {
        self.outcomes.push((ticket, reply));
    }

    /// `note` is told the time, each reply, and how long the node took over that.
    pub fn deliver(&mut self, mut note: impl FnMut(Time, &Reply, Duration)) {
        if self.outcomes.is_empty() {
            return;
        }
        let (now, mut lobby) = (clock::now(), self.door.lobby());
        for (ticket, reply) in &self.outcomes {
            lobby
                .places
                .get(place_of(*ticket))
                .into_iter()
                .for_each(prefetch);
            match reply {
                Some(Reply::Found(found)) => prefetch(&*found.decoded),
                Some(Reply::Saved(saved)) => saved.token.warm(),
                _ => {}
            }
        }
        for (ticket, reply) in &mut self.outcomes {
            let place = lobby.places.get_mut(place_of(*ticket));
            let Some(place) =
                place.filter(|it| it.ticket == *ticket && !matches!(it.stage, Stage::Over(_)))
            else {
                continue;
            };
            self.under_way -= 1;
            reply.iter().for_each(|it| note(now, it, now - place.since));
            match &mut place.stage {
                Stage::Awaited(waker) => {
                    waker
                        .iter()
                        .for_each(|it| prefetch_at(it.data().cast(), TASK_HEAD_BYTES));
                    self.wakers.extend(waker.take());
                    // Most rows have lain unused for long, and rendering one would wait for each of its parts in turn.
                    if let Some(Reply::Found(found)) = reply {
                        found.decoded.warm();
                    }
                    place.stage = Stage::Over(reply.take());
                }
                _ => _ = lobby.places.remove(place_of(*ticket)),
            }
        }
        drop(lobby);
        self.outcomes.clear();
        self.wakers.drain(..).for_each(Waker::wake);
    }
}

impl Drop for Doorkeeper {
    fn drop(&mut self) {
        self.door.room.close();
        self.deliver(|_, _, _| {});
        let mut lobby = self.door.lobby();
        lobby.is_closed = true;
        let _unread = std::mem::take(&mut lobby.arriving);
        (self.outcomes).extend(lobby.places.iter().map(|(_, it)| (it.ticket, None)));
        drop(lobby);
        self.under_way = self.outcomes.len();
        self.deliver(|_, _, _| {});
    }
}

#[cfg(test)]
mod tests {
    use cartwheel_protocol::{Read, Refusal};
    use cartwheel_ring::{Key, Space};

    use super::*;

    fn submit(door: &Arc<Door>, waited: Duration) -> Pending {
        let read = Read::of(Key::new(Space::Cart, b"k").unwrap());
        let since = clock::now().saturating_sub(waited);
        (door.room().unwrap()).submit_as_of(since, Request::Read(read.into()))
    }

    fn take(keeper: &mut Doorkeeper) -> Vec<Ticket> {
        let (cx, mut taken) = (&mut Context::from_waker(Waker::noop()), Vec::new());
        _ = keeper.poll_requests(cx, usize::MAX, &mut taken);
        taken.into_iter().map(|it| it.0).collect()
    }

    fn answer(keeper: &mut Doorkeeper, ticket: Ticket) {
        keeper.end(ticket, Some(Reply::Refused(Refusal::Unavailable)));
        keeper.deliver(|_, _, _| {});
    }

    /// Whether it has a reply, once it is over.
    fn outcome(pending: &mut Pending) -> Poll<bool> {
        let cx = &mut Context::from_waker(Waker::noop());
        Pin::new(pending).poll(cx).map(|it| it.is_ok())
    }

    #[test]
    fn a_request_is_dropped_at_the_door_only_if_it_has_waited_and_its_client_has_gone() {
        let (door, mut keeper) = Door::open();
        let _patient = submit(&door, 10 * PATIENCE);
        drop(submit(&door, 10 * PATIENCE));
        let read = Request::Read(Read::of(Key::new(Space::Cart, b"k").unwrap()).into());
        drop((door.room().unwrap()).submit_as_of(clock::now() + 100 * PATIENCE, read));
        let gone = Vec::from_iter(take(&mut keeper).iter().map(|it| keeper.has_gone(*it)));
        assert_eq!((&gone[..], keeper.under_way()), (&[false, true][..], 2));
        assert_eq!(door.waiting_requests(), 0);
    }

    #[test]
    fn a_second_reply_reaches_no_later_request_in_the_same_place() {
        let (door, mut keeper) = Door::open();
        let mut first = submit(&door, Duration::ZERO);
        let ticket = take(&mut keeper)[0];
        answer(&mut keeper, ticket);
        assert_eq!(outcome(&mut first), Poll::Ready(true));

        let mut second = submit(&door, Duration::ZERO);
        assert_eq!(place_of(take(&mut keeper)[0]), place_of(ticket));
        answer(&mut keeper, ticket);
        assert_eq!(outcome(&mut second), Poll::Pending);
    }

    #[test]
    fn a_place_is_freed_whichever_side_is_done_first() {
        let (door, mut keeper) = Door::open();
        let [early, late] = [(); 2].map(|()| submit(&door, Duration::ZERO));
        let tickets = take(&mut keeper);
        drop(early);
        tickets.into_iter().for_each(|it| answer(&mut keeper, it));
        drop(late);
        assert_eq!((door.lobby().places.len(), keeper.under_way()), (0, 0));
    }

    #[test]
    fn a_node_that_stops_ends_every_request_and_keeps_the_replies_that_it_has_made() {
        let (door, mut keeper) = Door::open();
        let [mut answered, mut taken] = [(); 2].map(|()| submit(&door, Duration::ZERO));
        let ticket = take(&mut keeper)[0];
        answer(&mut keeper, ticket);
        let (mut waiting, room) = (submit(&door, Duration::ZERO), door.room().unwrap());
        drop(keeper);
        let read = Read::of(Key::new(Space::Cart, b"k").unwrap());
        let mut last = room.submit(Request::Read(read.into()));
        let outcomes = [&mut answered, &mut taken, &mut waiting, &mut last].map(outcome);
        assert_eq!(outcomes, [true, false, false, false].map(Poll::Ready));
        assert!(door.room().is_none());
    }
}
