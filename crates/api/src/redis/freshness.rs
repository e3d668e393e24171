//! What Redis's own commands do about a degraded read, which their replies have no way to mark.
//!
//! By default, a command that shows what a key holds waits for the key's owners, and then fails with `CLUSTERDOWN_READ`.
//! The read inside any other command is only there to give its write a context, and may be degraded.

use cartwheel_protocol::{Read, Refusal};
use cartwheel_ring::Key;

use super::commands::Work;
use super::keys::Counting;
use super::waiters::Sequence;
use crate::Options;
use crate::store::Failure;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Freshness {
    /// An error is better than an answer that may be stale.
    #[default]
    Required,
    /// The client has sent `CART.STALE ON`, or the node has `--redis-stale-reads`, or a `--redis-stale-prefix` for each key.
    Waived,
}

impl Freshness {
    /// What the operator has chosen for a command's keys.
    pub fn by_default(options: &Options, work: &Work) -> Self {
        let prefixes = &options.redis_stale_prefix;
        let is_waived = |key: &Key| {
            prefixes
                .iter()
                .any(|it| key.name().starts_with(it.as_bytes()))
        };
        let are_all_waived = || match work {
            Work::Count { keys, .. } | Work::Strings(keys, _) => keys.iter().all(is_waived),
            Work::Spanning(spanning, _) => spanning.keys().into_iter().all(is_waived),
            work => work.first_key().is_some_and(is_waived),
        };
        match options.redis_stale_reads || (!prefixes.is_empty() && are_all_waived()) {
            true => Self::Waived,
            false => Self::Required,
        }
    }

    /// The read for a command that shows what it finds.
    pub fn apply(self, read: &mut Read) {
        read.strict = self == Self::Required;
        // An operator who has chosen local reads has chosen them for these too.
        read.trusts_clocks = read.strict;
    }

    /// Gives the connection's choice to a command that is about to start.
    pub fn stamp(self, work: &mut Work) {
        match work {
            Work::Keyed(_, command) => command.takes_stale = self == Self::Waived,
            Work::Show(.., freshness)
            | Work::Strings(_, freshness)
            | Work::Spanning(_, freshness)
            | Work::Count {
                counting: Counting::Exists(freshness),
                ..
            } => *freshness = self,
            // These only write, or can say `degraded`, or are always strict.
            Work::Count { .. }
            | Work::Own(_)
            | Work::KeylessScript(_)
            | Work::Errand(_)
            | Work::Survey(..)
            | Work::Cluster(_) => {}
        }
    }
}

/// Turns the refusal of such a read into the error that says how to get a stale answer.
pub fn explain(failure: Failure) -> Failure {
    match failure {
        Failure::Refused(Refusal::OnlyDegraded) => Failure::MayBeStale,
        other => other,
    }
}

/// The commands that a connection has sent since it last had nothing to wait for.
///
/// A client that knows `CLUSTERDOWN` by its prefix may resend a whole pipeline, and its adds would count again. So such
/// an error is given only if no other command of the burst writes.
#[derive(Debug, Default)]
pub struct Burst {
    /// The first and the last of its commands that may write.
    writes: Option<(Sequence, Sequence)>,
}

impl Burst {
    pub fn note_write(&mut self, command: Sequence) {
        self.writes.get_or_insert((command, command)).1 = command;
    }

    /// Whether it is harmless to send it all again, given that this command has failed and written nothing.
    pub fn may_be_resent(&self, failed: Sequence) -> bool {
        self.writes.is_none_or(|writes| writes == (failed, failed))
    }
}
