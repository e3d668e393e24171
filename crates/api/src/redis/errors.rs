//! The Redis error for each failure.

use cartwheel_commands::Reply;
use cartwheel_protocol::Refusal;

use crate::merge::Inexact;
use crate::store::Failure;

// Stock clients quietly resend on `TRYAGAIN` and `CLUSTERDOWN`, so the codes are our own.
const UNAVAILABLE: &str = "UNAVAILABLE";
const UNCONFIRMED: &str = "UNCONFIRMED";
// But phpredis's cluster client gives `false`, as for a missing key, unless an error begins with `CLUSTERDOWN`.
const LOUD_UNAVAILABLE: &str = "CLUSTERDOWN_READ";
const LOUD_UNCONFIRMED: &str = "CLUSTERDOWN_UNCONFIRMED";

pub trait Errors {
    fn failure(&mut self, failure: &Failure) -> &mut Self;

    /// The failure of a command that answers with what a key holds, which must not pass for a missing key.
    fn failure_to_show(&mut self, failure: &Failure) -> &mut Self;

    /// If the reply that begins at `start` has `CLUSTERDOWN` in its code, makes it an error that no client resends on.
    fn forbid_resending(&mut self, start: usize);
}

impl Errors for Reply {
    fn failure(&mut self, failure: &Failure) -> &mut Self {
        self.error(code_of(failure), failure)
    }

    fn failure_to_show(&mut self, failure: &Failure) -> &mut Self {
        match code_of(failure) {
            UNCONFIRMED => self.error(LOUD_UNCONFIRMED, failure),
            code => self.error(code, failure),
        }
    }

    fn forbid_resending(&mut self, start: usize) {
        for (loud, plain) in [
            (LOUD_UNAVAILABLE, UNAVAILABLE),
            (LOUD_UNCONFIRMED, UNCONFIRMED),
        ] {
            if let [b'-', error @ ..] = &self.bytes[start..]
                && error.starts_with(loud.as_bytes())
            {
                self.bytes
                    .splice(start + 1..=start + loud.len(), plain.bytes());
            }
        }
    }
}

/// Whether the write may still appear.
pub fn is_unconfirmed(failure: &Failure) -> bool {
    code_of(failure) == UNCONFIRMED
}

fn code_of(failure: &Failure) -> &'static str {
    match failure {
        // ioredis half closes its connection to a node that has left the map, and still reads the replies.
        Failure::Abandoned | Failure::Refused(Refusal::Unwanted) => "TRYAGAIN",
        Failure::Wrong(_)
        | Failure::Inexact(Inexact::Contested)
        | Failure::Refused(
            Refusal::IdempotencyKeyReused
            | Refusal::CartFull { .. }
            | Refusal::NotANumber
            | Refusal::Overflow
            | Refusal::NeedsARead,
        ) => "ERR",
        Failure::Refused(Refusal::Unconfirmed { .. })
        | Failure::Inexact(Inexact::HalfDone)
        | Failure::WriteStopped
        | Failure::PartlyApplied
        | Failure::RenewedLate => UNCONFIRMED,
        Failure::ReadsTooMuch | Failure::WatchedKeyChanged => "EXECABORT",
        Failure::Inexact(_) | Failure::TurnedAway => UNAVAILABLE,
        Failure::Refused(Refusal::Unavailable | Refusal::OnlyDegraded)
        | Failure::MayBeStale
        | Failure::AmidUnsavedWrites
        | Failure::CannotList
        | Failure::Backlogged
        | Failure::MayLackOwnWrite
        | Failure::Overtaken
        | Failure::ReadStopped => LOUD_UNAVAILABLE,
        Failure::Refused(Refusal::OnlyAString) => "WRONGTYPE",
    }
}
