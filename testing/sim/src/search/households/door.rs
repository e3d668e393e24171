//! Stands for a node's front door, for one attempt at a client's request.

use std::cell::Cell;
use std::time::Duration;

use cartwheel_causal::{Row, Terms, Timestamp};
use cartwheel_protocol::errands::checkout;
use cartwheel_protocol::errands::merge::{self, Inexact};
use cartwheel_protocol::{
    Deadline, Edit, Evidence, Found, Level, Read, Refusal, Reply, Request, Saved, Time, Write,
};
use cartwheel_ring::Key;

use crate::search::tasks::Link;
use crate::{Host, Shape};

pub enum Failure {
    /// The client is told that this attempt has done nothing.
    Refused,
    /// It is told that the attempt may take effect. Or it has given up, and the attempt stops wherever it is.
    Unanswered,
}

impl From<Inexact> for Failure {
    fn from(inexact: Inexact) -> Self {
        match inexact {
            Inexact::HalfDone => Self::Unanswered,
            _ => Self::Refused,
        }
    }
}

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Unconfirmed { .. } => Self::Unanswered,
            _ => Self::Refused,
        }
    }
}

pub struct Door {
    link: Link,
    host: Host,
    shape: Shape,
    gives_up: Time,
    /// The true time, and what the node's wall clock says.
    clocks: Cell<(Time, Duration)>,
    /// Whether any of its reads or writes was.
    pub is_degraded: Cell<bool>,
    /// Its data center is cut off after so many more requests.
    pub cut_after: Cell<Option<usize>>,
}

async fn clocks(link: &Link, host: Host) -> (Time, Duration) {
    link.with(move |world| (world.cluster.now(), world.cluster.wall_clock(host)))
        .await
}

impl Door {
    pub async fn open(link: Link, host: Host, patience: Duration) -> Self {
        let clocks = clocks(&link, host).await;
        Self {
            shape: link.with(|world| world.cluster.shape().clone()).await,
            link,
            host,
            gives_up: clocks.0 + patience,
            clocks: clocks.into(),
            is_degraded: false.into(),
            cut_after: None.into(),
        }
    }

    async fn call(&self, mut request: Request) -> Result<Reply, Failure> {
        let patience = self.gives_up - self.clocks.get().0;
        if patience.is_zero() {
            return Err(Failure::Unanswered);
        }
        if let Request::Write(write) = &mut request
            && write.assigns()
        {
            write.timestamp = merge::Door::timestamp(self);
        }
        let steps = self.cut_after.get();
        self.cut_after.set(steps.and_then(|it| it.checked_sub(1)));
        if steps == Some(0) {
            let host = self.host;
            self.link
                .with(move |world| world.cut_off_between_steps(host))
                .await;
        }
        let reply = self.link.call(self.host, request, patience).await;
        self.clocks.set(clocks(&self.link, self.host).await);
        if matches!(&reply, Some(Reply::Found(it)) if it.degraded)
            || matches!(&reply, Some(Reply::Saved(it)) if it.degraded)
        {
            self.is_degraded.set(true);
        }
        reply.ok_or(Failure::Unanswered)
    }

    pub fn has_client(&self) -> bool {
        self.clocks.get().0 < self.gives_up
    }

    async fn read(&self, read: Read) -> Result<Found, Failure> {
        let evidence = Evidence::Clocks;
        match self
            .call(Request::Read(Box::new(Read { evidence, ..read })))
            .await?
        {
            Reply::Found(found) => Ok(*found),
            _ => Err(Failure::Refused),
        }
    }

    pub async fn save(&self, write: Write) -> Result<Saved, Failure> {
        match self.call(Request::Write(write.into())).await? {
            Reply::Saved(saved) => Ok(*saved),
            _ => Err(Failure::Unanswered),
        }
    }

    pub async fn expire(&self, cart: &Key, lifetime: Duration) -> Result<(), Failure> {
        let found = self.read(Read::of(cart.clone())).await?;
        let change = (found.moment).assigning(Deadline::after(lifetime, found.moment.clocks));
        let write = Write {
            context: Some(found.context()),
            ..Write::of(cart.clone(), Edit::Cart(vec![change]))
        };
        self.save(write).await.map(drop)
    }
}

impl checkout::Door for Door {
    async fn pause(&self, time: Duration) {
        self.link.sleep(time).await;
    }
}

/// As over HTTP, where a connection's earlier writes count for nothing, and with no limit on memory.
impl merge::Door for Door {
    type Failure = Failure;
    type Permit = ();
    type OwnWrites = ();
    const SMALL_ROW_BYTES: usize = usize::MAX;

    fn level(&self) -> Level {
        self.shape.level
    }

    fn replicas(&self) -> usize {
        3 * self.shape.replicas_per_dc
    }

    fn max_cart_bytes(&self) -> usize {
        self.shape.max_cart_bytes
    }

    fn timestamp(&self) -> Timestamp {
        Timestamp(self.clocks.get().1.as_millis() as u64)
    }

    async fn read_guest(&self, read: Read, _: Option<usize>) -> Result<(Found, ()), Failure> {
        Ok((self.read(read).await?, ()))
    }

    async fn call(&self, request: Request) -> Option<Reply> {
        Door::call(self, request).await.ok()
    }

    fn is_refusal(failure: &Failure) -> bool {
        matches!(failure, Failure::Refused)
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
