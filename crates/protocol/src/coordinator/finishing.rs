//! Finishing the merges that have stopped halfway, and that no retry has found.
//!
//! The sweep finds their claims. The node then runs the [merge] as a client of itself, and polls it at each reply.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use cartwheel_causal::{Change, Row, Terms, Timestamp, Unfinished};
use cartwheel_ring::Key;

use super::expiring::own_ticket;
use crate::errands::merge::{self, Inexact, Merge};
use crate::local::Local;
use crate::{Edit, Found, Level, Map, Read, Refusal, Reply, Request, Saved, Ticket, Write};

/// So many may be under way. The rest wait for a later sweep.
const MOST_JOBS: usize = 16;

#[derive(Default)]
pub(super) struct Finishers {
    /// The requests that are to begin during the present event.
    pub arriving: Vec<(Ticket, Request)>,
    /// By the request that each waits for.
    jobs: Map<Ticket, Job>,
}

struct Job {
    guest: Key,
    door: Rc<Door>,
    future: Pin<Box<dyn Future<Output = ()>>>,
}

/// A merge makes one request at a time.
struct Door {
    level: Level,
    replicas: usize,
    max_cart_bytes: usize,
    now: Cell<Timestamp>,
    request: RefCell<Option<Request>>,
    reply: RefCell<Option<Reply>>,
}

enum Failure {
    /// The other cart cannot take the lines, and so has not got them.
    Final,
    Passing,
}

impl Finishers {
    /// Begins on the merges that a sweep's read of a guest's cart has found to be overdue, if any.
    pub fn begin(&mut self, local: &mut Local, guest: Key, found: &Found) {
        let (claims, stopped) = found.decoded.overdue_merges(local.agreement.time);
        let is_busy =
            self.jobs.len() >= MOST_JOBS || self.jobs.values().any(|it| it.guest == guest);
        if claims.is_empty() || is_busy {
            return;
        }
        local.counters.merges_finished += 1;
        let door = Rc::new(Door {
            level: local.settings.level,
            replicas: local.view.replicas(),
            max_cart_bytes: local.settings.max_cart_bytes,
            now: Cell::default(),
            request: RefCell::default(),
            reply: RefCell::default(),
        });
        let random = local.entropy.u64(..);
        let future = Box::pin(finish(door.clone(), guest.clone(), stopped, claims, random));
        self.poll(
            local,
            Job {
                guest,
                door,
                future,
            },
        );
    }

    pub fn awaits(&self, ticket: Ticket) -> bool {
        self.jobs.contains_key(&ticket)
    }

    pub fn take_reply(&mut self, local: &mut Local, ticket: Ticket, reply: Option<Reply>) {
        if let Some(job) = self.jobs.remove(&ticket) {
            job.door.reply.replace(reply);
            self.poll(local, job);
        }
    }

    fn poll(&mut self, local: &mut Local, mut job: Job) {
        job.door.now.set(local.time().time);
        _ = (job.future.as_mut()).poll(&mut Context::from_waker(Waker::noop()));
        if let Some(request) = job.door.request.take() {
            let ticket = own_ticket(local);
            self.arriving.push((ticket, request));
            self.jobs.insert(ticket, job);
        }
    }
}

/// Whatever lines are left with the guest afterwards are its own, so their `claims` end too.
async fn finish(door: Rc<Door>, guest: Key, stopped: Vec<Unfinished>, claims: Row, random: u64) {
    if let Ok(_) | Err(Failure::Final) = Merge::finish(&*door, &guest, stopped, false, random).await
    {
        let ending = Write::of(guest, Edit::Cart(vec![Change::Graft(claims.into())]));
        _ = merge::save(&*door, ending).await;
    }
}

impl From<Inexact> for Failure {
    fn from(_: Inexact) -> Self {
        Self::Passing
    }
}

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Self {
        match refusal.is_client_error() {
            true => Self::Final,
            false => Self::Passing,
        }
    }
}

/// It has no client, and the lines were found movable when they were claimed.
impl merge::Door for Door {
    type Failure = Failure;
    type Permit = ();
    type OwnWrites = ();
    const SMALL_ROW_BYTES: usize = usize::MAX;

    fn level(&self) -> Level {
        self.level
    }

    fn replicas(&self) -> usize {
        self.replicas
    }

    fn max_cart_bytes(&self) -> usize {
        self.max_cart_bytes
    }

    fn timestamp(&self) -> Timestamp {
        self.now.get()
    }

    async fn call(&self, request: Request) -> Option<Reply> {
        self.request.replace(Some(request));
        let mut wait = Some(Poll::Pending);
        poll_fn(|_| wait.take().unwrap_or(Poll::Ready(()))).await;
        self.reply.take()
    }

    async fn read_guest(&self, read: Read, _: Option<usize>) -> Result<(Found, ()), Failure> {
        match self.call(Request::Read(read.into())).await {
            Some(Reply::Found(found)) if !found.degraded => Ok((*found, ())),
            _ => Err(Failure::Passing),
        }
    }

    fn is_refusal(_: &Failure) -> bool {
        true
    }

    async fn confirm_client(&self, _: &Key, _: &Row) -> Result<(), Failure> {
        Ok(())
    }

    fn check_movable(_: &Row, _: &Terms) -> Result<(), Failure> {
        Ok(())
    }

    fn own_writes_so_far(&self, _: &Key) {}

    fn ensure_seen_in(&self, (): &(), _: &Row) -> Result<(), Failure> {
        Ok(())
    }

    fn are_all_own_writes_in(&self, _: &Key, _: &Row) -> bool {
        true
    }

    fn remember(&self, _: &Key, _: &mut Saved) {}
}
