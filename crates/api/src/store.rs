//! The node, as the doors see it: checked requests in, signed answers out.

use cartwheel_protocol::{Found, Level, Refusal, Reply, Request, Saved, Write};
use cartwheel_ring::Key;
use cartwheel_runtime::{Handle, Stopped};
use futures_util::FutureExt;

use crate::check::{Checker, Wrong};
use crate::limits::Client;
use crate::merge::Inexact;
use crate::read_check::ReadCheck;
use crate::redis::{Census, Gates, Scripts, SharedMap};
use crate::rendered::Rendered;

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error(transparent)]
    Wrong(#[from] Wrong),
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    Inexact(#[from] Inexact),
    #[error(
        "too few owners of some keys are reachable and caught up; try again shortly with the same cursor"
    )]
    CannotList,
    /// Nothing was written.
    #[error(
        "too few owners of this key are reachable and caught up; try again shortly, or send CART.STALE ON to accept stale answers"
    )]
    MayBeStale,
    #[error(
        "this read came between writes to its key that may not have been saved; send it again by itself"
    )]
    AmidUnsavedWrites,
    #[error("this node is stopping; ask another")]
    ReadStopped,
    #[error("this node is stopping, and did not run the command; send it to another")]
    TurnedAway,
    #[error(
        "this node is stopping, and the write may still appear; retry on another with the same idempotency key"
    )]
    WriteStopped,
    #[error(
        "the write was dropped, because the connection was closed or half closed; keep it open until the answer comes"
    )]
    Abandoned,
    #[error(
        "nothing was written, because so much is unread on this connection that the node cannot tell whether it is still open; send the write again"
    )]
    Backlogged,
    #[error(
        "an earlier write of this connection may be out of reach, so nothing was written; try again shortly"
    )]
    MayLackOwnWrite,
    #[error("other writes to this key kept coming first, so nothing was written; try again")]
    Overtaken,
    #[error(
        "the write was saved, but so long after the old deadline that the key may have expired first; read it to find out"
    )]
    RenewedLate,
    #[error(
        "some of this command's keys may have been written and others not, or another write came between them; read them to find out"
    )]
    PartlyApplied,
    #[error("a watched key has changed")]
    WatchedKeyChanged,
    #[error("Transaction discarded because it reads too much; send its reads apart")]
    ReadsTooMuch,
}

pub struct Store {
    pub handle: Handle,
    pub checker: Checker,
    pub(crate) census: Census,
    pub(crate) gates: Gates,
    pub(crate) rendered: Rendered,
    pub(crate) scripts: Scripts,
    pub(crate) slot_map: SharedMap,
    pub(crate) http_map: SharedMap,
    pub(crate) read_check: ReadCheck,
}

impl Store {
    pub fn new(handle: Handle) -> Self {
        let checker = Checker {
            keys: handle.context_keys().clone(),
            replicas: handle.replicas().clone(),
        };
        Self {
            handle,
            checker,
            census: Census::default(),
            gates: Gates::default(),
            rendered: Rendered::default(),
            scripts: Scripts::default(),
            slot_map: SharedMap::for_redis(),
            http_map: SharedMap::for_http(),
            read_check: ReadCheck::default(),
        }
    }

    /// The write is boxed at once, so that the task which waits for it stays small.
    pub fn write(
        &self,
        client: &Client,
        write: impl Into<Box<Write>>,
    ) -> impl Future<Output = Result<Saved, Failure>> {
        let call = client.call(&self.handle, Request::Write(write.into()));
        call.map(|outcome| saved(outcome).map(|it| *it))
    }

    /// Whether this node's reads are, as a rule, not degraded.
    pub async fn can_read(&self) -> Result<bool, Stopped> {
        self.read_check.passes(&self.handle).await
    }

    fn is_upgraded(&self) -> bool {
        self.handle.level().of_protocol() >= Level::V13
    }

    /// Refuses what a node of the last release could not take part in.
    pub fn ensure_upgraded(&self, what: &'static str) -> Result<(), Wrong> {
        match self.is_upgraded() {
            true => Ok(()),
            false => Err(Wrong::NeedsUpgrade(what)),
        }
    }

    pub fn context(&self, key: &Key, found: &Found) -> String {
        let mut context = found.context();
        if self.is_upgraded() {
            context = context.with_caveats(&found.decoded);
        }
        (self.checker.keys.signer()).sign_context(key.as_bytes(), &context)
    }

    /// A write's token, and its updated context if it had one.
    pub fn receipt(&self, key: &Key, saved: &Saved) -> (String, Option<String>) {
        let (signer, key) = (self.checker.keys.signer(), key.as_bytes());
        (
            signer.sign_token(key, &saved.token),
            saved
                .context
                .as_ref()
                .map(|context| signer.sign_context(key, context)),
        )
    }
}

pub fn found(outcome: Result<Reply, Stopped>) -> Result<Found, Failure> {
    boxed_found(outcome).map(|it| *it)
}

pub fn boxed_found(outcome: Result<Reply, Stopped>) -> Result<Box<Found>, Failure> {
    match outcome.or(Err(Failure::ReadStopped))? {
        Reply::Found(found) => Ok(found),
        Reply::Refused(refusal) => Err(refusal.into()),
        Reply::TooLarge { .. } => unreachable!("such a read is made again"),
        Reply::Saved(_) | Reply::Inspected(_) | Reply::Listed(_) => {
            unreachable!("a read is found or refused")
        }
    }
}

pub fn saved(outcome: Result<Reply, Stopped>) -> Result<Box<Saved>, Failure> {
    match outcome.or(Err(Failure::WriteStopped))? {
        Reply::Saved(saved) => Ok(saved),
        Reply::Refused(refusal) => Err(refusal.into()),
        Reply::Found(_) | Reply::TooLarge { .. } | Reply::Inspected(_) | Reply::Listed(_) => {
            unreachable!("a write is saved or refused")
        }
    }
}
