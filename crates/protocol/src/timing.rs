//! The protocols' durations, and the relations between them that a promise depends on.
//!
//! They are constants and not settings, because each is right only beside the others. Those of one role
//! are in one module, and a relation is a `const` assertion, so breaking one fails the build.

use std::time::Duration;

use crate::time::millis;

/// Acknowledgements count together only if all come within this time of the first request.
///
/// Otherwise a node could confirm, lose its disk, catch up from peers that have not had the write yet, and
/// vote without it, all before the write completes. A node waits this long before the syncs that let it
/// vote, by when any write that its old disk confirmed is on the other nodes or has been started over.
pub(crate) const ACKNOWLEDGEMENT_LIFE: Duration = millis(2000);

/// Whether the durations are in strictly rising order.
const fn is_rising(durations: &[Duration]) -> bool {
    match durations {
        [first, second, ..] => first.as_micros() < second.as_micros() && is_rising(durations.split_at(1).1),
        _ => true,
    }
}

/// The failure detector's.
pub(crate) mod detector {
    use super::{Duration, is_rising, millis};

    /// A peer with many requests unanswered is a suspect after this much more than its link explains.
    pub const SHORT_SILENCE: Duration = millis(40);
    /// With few unanswered, after this much more.
    pub const LONG_SILENCE: Duration = millis(350);
    /// A peer that has ignored its probes for this long is unreachable.
    pub const UNREACHABLE_SILENCE: Duration = millis(2500);

    /// How often to ping a peer that is late with a write, a suspect, and an unreachable peer.
    pub const EARLY_PROBE_INTERVAL: Duration = millis(20);
    pub const SUSPECT_PROBE_INTERVAL: Duration = millis(90);
    pub const UNREACHABLE_PROBE_INTERVAL: Duration = millis(400);
    /// How often, at most, to ping every member.
    pub const CALL_OUT_INTERVAL: Duration = millis(500);

    // Each verdict is reached only after a probe has had the chance to prevent it.
    const _: () =
        assert!(is_rising(&[EARLY_PROBE_INTERVAL, SHORT_SILENCE, SUSPECT_PROBE_INTERVAL, LONG_SILENCE]));
    const _: () = assert!(is_rising(&[LONG_SILENCE, UNREACHABLE_PROBE_INTERVAL, UNREACHABLE_SILENCE]));
}
