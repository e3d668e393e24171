//! The protocols' durations, and the relations between them that a promise depends on.
//!
//! They are constants and not settings, because each is right only beside the others. Those of one role
//! are in one module, and a relation is a `const` assertion, so breaking one fails the build.

use std::time::Duration;

use crate::time::millis;

/// Acknowledgements that all come within this time of the first request count together with no more ado.
///
/// A node could acknowledge, lose its disk, catch up from peers that have not had the write yet, and vote without
/// it. So it waits this long before the syncs that let it vote. By then any write that counted on its old disk is on
/// the other nodes, or will have to ask for its acknowledgements to be confirmed.
pub(crate) const ACKNOWLEDGEMENT_LIFE: Duration = millis(2000);

/// Whether the durations are in strictly rising order.
const fn is_rising(durations: &[Duration]) -> bool {
    match durations {
        [first, second, ..] => {
            first.as_micros() < second.as_micros() && is_rising(durations.split_at(1).1)
        }
        _ => true,
    }
}

const fn sum(durations: &[Duration]) -> Duration {
    match durations {
        [first, rest @ ..] => first.saturating_add(sum(rest)),
        [] => Duration::ZERO,
    }
}

/// A write's. Its *age* counts from when its client asked.
pub(crate) mod write {
    use super::{ACKNOWLEDGEMENT_LIFE, Duration, is_rising, millis};

    /// With W healthy nodes in reach, a write of ordinary size is answered within this. Stock Redis clients resend then.
    pub const ANSWER_WITHIN: Duration = millis(2000);
    /// With fewer than W in reach, it is refused at this age.
    pub const REFUSE_AFTER: Duration = millis(1800);
    /// The longest that a request waits for others to travel with.
    pub const LONGEST_GATHERING: Duration = millis(300);
    /// A write whose cart may be full is accepted at this age, if no read has decided the matter.
    pub const CHECK_SIZE_UNTIL_AGE: Duration = millis(700);
    /// Before a write is checked again, so that the writes which outdated its check can be stored.
    pub const RECHECK_SIZE_AFTER: Duration = millis(50);
    /// How long an owner is given to show the record of a write that is otherwise refused.
    pub const AWAIT_RECORD_FOR: Duration = millis(5000);
    /// Something large is given the time to cross a link of 4 Mbit/s, before its deadline begins to run.
    pub const MICROS_PER_BYTE: usize = 2;
    /// An add that has to read its line for its answer waits for that until this age.
    pub const RECOUNT_UNTIL_AGE: Duration = millis(1900);
    /// One that was saved too late for that waits for this long, but not beyond this age.
    pub const LATE_RECOUNT: Duration = millis(800);
    pub const LATE_RECOUNT_UNTIL_AGE: Duration = millis(2900);
    /// go-redis resends at this age. An add that is saved even later waits for its owners' round trip as well.
    pub const CLIENTS_PATIENCE: Duration = millis(3000);

    const _: () = assert!(!is_rising(&[ACKNOWLEDGEMENT_LIFE, ANSWER_WITHIN]));
}

/// Those of [pairs](crate::pairs). No promise depends on any.
pub(crate) mod pairs {
    use super::{Duration, millis};

    /// A move that is over within this time makes no pairs.
    pub const QUICK_MOVE: Duration = millis(5000);
    /// Between two inquiries of one owner.
    pub const SHORTEST_REST: Duration = millis(100);
    pub const LONGEST_REST: Duration = millis(2000);
    /// A prompt reply shows for this long that a link has room.
    pub const FRESH_REPLY: Duration = millis(1000);
    /// Owners that come back less often than this are not coming and going.
    pub const CALM: Duration = Duration::from_mins(5);
    /// An owner behind a full link is asked nothing for this long.
    pub const PUT_OFF: Duration = millis(60_000);
    /// A copy of a disk that is older than this is not vouched for.
    pub const RENAME_NOTE: Duration = millis(2000);
}

/// The data path's. The channel has those that say when a peer is late or silent.
pub(crate) mod serve {
    use super::{Duration, is_rising, millis, write};

    /// A peer is late with an answer after the first of these beyond a round trip, and with dots or a write after the second.
    pub const LATE_ANSWER: Duration = millis(50);
    pub const LATE_WORK: Duration = millis(150);
    /// A read turns to another voter sooner. Those under way as a data center dies must be well under 1% of ten seconds' reads.
    pub const LATE_READ: Duration = millis(25);
    /// A peer whose round trip is longer is late with all its work, however steady that is.
    pub const LONG_ROUND_TRIP: Duration = millis(400);
    /// A write that takes turns keeps to its owner until that has been late for this long. A busy one is often late for less.
    pub const TURNS_PATIENCE: Duration = millis(400);
    /// By so long after one node has heard of a new keeper, the former one has too, unless it is out of reach.
    pub const SUCCESSION_LIFE: Duration = millis(30_000);
    /// A witness that stalls for less than this is not left, unless the next is far. Another would add an actor to rows for good.
    pub const WITNESS_PATIENCE: Duration = millis(125);
    /// If all the usual ones are late for this long, any member will do. If none has answered by the second, a write to one node needs none.
    pub const USUAL_WITNESSES_PATIENCE: Duration = millis(250);
    pub const ANY_WITNESS_PATIENCE: Duration = millis(400);
    /// At this age a write may turn out short. The wait for silent members must begin now, to end within the bound.
    pub const ALARM_AFTER: Duration = millis(100);
    /// At this age it no longer counts on the owners alone: a stand-in may be its home, and every disk is tried.
    pub const OWNERS_PATIENCE: Duration = millis(700);
    /// At this age any member may be its home.
    pub const STAND_INS_PATIENCE: Duration = millis(1000);
    /// At this age it may be short although its voters answer. One that takes so long is stuck.
    pub const PATIENCE: Duration = millis(1200);
    /// At this age it prefers any disk that works, however slowly, to those that may hang.
    pub const HUNG_PATIENCE: Duration = millis(6000);
    /// How long a node that was slow to store a write is held to be so, if it is sent no other.
    pub const SLOWNESS_MEMORY: Duration = millis(5000);
    /// The same for one that was slow to answer a read.
    pub const QUEUE_MEMORY: Duration = millis(2000);
    /// How long other owners are preferred to one that has restarted, or answered a read without a vote. Meanwhile one read in
    /// each of the second asks it too.
    pub const CATCHING_UP_MEMORY: Duration = millis(500);
    pub const VOTE_TRIAL: Duration = millis(10);
    /// How long an entry of a large cluster takes a key for hot.
    pub const HEAT_MEMORY: Duration = millis(30_000);
    /// A silent peer may be only slow, so no request is refused for want of it until it has been silent for this long. The
    /// second is for one whose own packets still arrive.
    pub const GIVE_UP: Duration = millis(3100);
    pub const GIVE_UP_IF_HEARD: Duration = millis(7100);
    /// A write waits no longer than this for word of a peer's disk that may be in a backlog.
    pub const GIVE_UP_IF_BEHIND: Duration = millis(30_000);
    /// Between the probes of one peer, and between calls to all that are silent.
    pub const PROBE_PAUSE: Duration = millis(100);
    pub const RECALL_PAUSE: Duration = millis(500);
    /// The shortest and longest between a strained node's probes of a silent peer on whose word reads depend. They must know of its return in 2 s.
    pub const HAIL_PAUSE: [Duration; 2] = [millis(1400), millis(1700)];
    /// How long after one of many silent peers has come back the others are expected to.
    pub const REJOIN: Duration = millis(1000);
    /// A new node takes its member list for whole once that has not grown for this long.
    pub const LIST_SETTLES: Duration = millis(600);
    /// Or this long for each, among founders. News of a long list comes less often.
    pub const LIST_SETTLES_PER_FOUNDER: Duration = millis(4);
    /// A node that has met no voter for this long no longer takes its cluster for new.
    pub const LONGEST_FOUNDING: Duration = Duration::from_mins(1);
    /// A scope follows the member list once that has not changed for this long.
    pub const SCOPE_SETTLES: Duration = millis(3000);
    /// A node stops following those whose partitions it has not read for this long, or at most twice that.
    pub const INTEREST_LIFE: Duration = Duration::from_mins(5);
    /// One of a crowd of readers asks a holder this often whether it still is one.
    pub const HOLDERS_WORD_LIFE: Duration = millis(5000);
    /// An offer that is still open after this no longer counts toward the size of its cart.
    pub const OFFER_LIFE: Duration = millis(10_000);
    /// Before a node that has said that it cannot help yet is asked again.
    pub const ASK_AGAIN_AFTER: Duration = millis(40);

    const _: () = assert!(is_rising(&[
        LATE_WORK,
        OWNERS_PATIENCE,
        STAND_INS_PATIENCE,
        PATIENCE,
        write::ANSWER_WITHIN,
        HUNG_PATIENCE
    ]));
}

/// A read's.
pub(crate) mod read {
    use super::{Duration, millis};

    /// When to settle for a degraded answer, while replicas say that they are catching up.
    pub const DEGRADE_AFTER: Duration = millis(1000);
    /// And while one that is not down has yet to answer. That is as long as any round trip is waited for.
    pub const SLOW_REPLY_PATIENCE: Duration = super::health::GIVE_UP_UNANSWERED;
    /// Or this long, if a write will soon go on without the answer.
    pub const HURRIED_PATIENCE: Duration = millis(500);
    const _: () = assert!(super::is_rising(&[
        super::sum(&[HURRIED_PATIENCE, SHARING_PATIENCE]),
        super::write::CHECK_SIZE_UNTIL_AGE
    ]));
    /// Once all have replied: how long to keep asking for a token's write, or for an owner to become ready.
    pub const TOKEN_PATIENCE: Duration = millis(120);
    pub const READINESS_PATIENCE: Duration = millis(400);
    /// How long it waits for the news of a change of owners to spread.
    pub const RING_PATIENCE: Duration = millis(1500);
    /// How long a degraded read waits for the replicas that have answered it to compare their receipts, if they
    /// seem to be down or a write is waiting for it.
    pub const SHARING_PATIENCE: Duration = millis(150);
    /// How long readers wait for the next page of receipts that is being moved for them all, before each sees to its own.
    pub const LEVELLING_PATIENCE: Duration = millis(2000);
    /// How often a read with a replica in doubt is looked at.
    pub const RECHECK: Duration = millis(6);
}

/// Those of read leases.
pub(crate) mod leases {
    use super::{
        ACKNOWLEDGEMENT_LIFE, Duration, health, identity, is_rising, millis, serve, sum, write,
    };
    use crate::backoff::Backoff;

    /// How long after it asked a holder uses a lease. It asks again at every beat.
    pub const HELD_TERM: Duration = millis(400);
    /// How long the grantor counts. The difference allows for clocks that run at different rates, and for some twenty steps.
    pub const GRANTED_TERM: Duration = millis(560);
    /// A grantor looks at its clock this often. It and a coordinator believe no more than the second of these of the time between
    /// two events, when they wait for a lease to end.
    pub const GRANTORS_TICK: Duration = millis(5);
    pub const LONGEST_STEP: Duration = millis(6);
    /// A lease is not renewed once its holder has lacked a write for this long, counted from the last renewal before the write.
    pub const CONFIRM_WITHIN: Duration = millis(500);
    /// So a holder that lacks a write has no lease this long after its grantor stored it, whoever can be reached.
    pub const UNCONFIRMED_TERM: Duration = sum(&[CONFIRM_WITHIN, GRANTED_TERM]);
    /// A holder that alone has kept a write waiting for this long has its leases revoked by the next.
    pub const REVOKE_AFTER: Duration = millis(250);
    /// A write of this age has those of every late owner revoked, to be answered in time.
    pub const REVOKE_AT_AGE: Duration = millis(500);
    const _: () = assert!(is_rising(&[
        sum(&[REVOKE_AT_AGE, serve::LONG_ROUND_TRIP, UNCONFIRMED_TERM]),
        write::ANSWER_WITHIN
    ]));
    /// A holder remembers each write for at least this long. A coordinator may be that late with the grantor's copy.
    pub const RECEIPT_MEMORY: Duration = write::ANSWER_WITHIN.saturating_mul(2);
    /// How long a read waits for a timekeeper's answer. A queue that delays it would delay a quorum read too.
    pub const AWAIT_TIME_FOR: Duration = millis(100);
    /// Between a busy holder's questions. One for each read and write would more than double its packets.
    pub const QUESTION_PACE: Duration = millis(10);
    /// No lease is renewed by an answer that took longer.
    pub const PROMPT_TIMEKEEPER: Duration = millis(100);
    /// A replica whose disk has kept a write for this long says that it has the write in memory.
    pub const SLOW_SYNC: Duration = health::LAG;
    /// How long a holder whose lease was revoked gets no other, by how often that has happened, and how long that is remembered.
    pub const HOLDDOWN: Backoff = Backoff {
        first: millis(2000),
        doublings: 7,
    };
    pub const HOLDDOWN_MEMORY: Duration = millis(60_000);
    /// A node renews its leases for this long after it last served a read.
    pub const WANTED_FOR: Duration = millis(30_000);
    /// How long a new lease waits to sync the partitions that older ones are enough for.
    pub const SPARE_SYNC_DELAY: Duration = millis(5000);
    /// Between the syncs of partitions that a lease does not cover yet.
    pub const SYNC_AGAIN_AFTER: Duration = millis(1000);

    // A lease has run out before its grantor can vote after a restart, and before a successor to either end can.
    const _: () = assert!(is_rising(&[
        HELD_TERM,
        GRANTED_TERM,
        identity::FENCE_DELAY,
        ACKNOWLEDGEMENT_LIFE
    ]));
}

/// Background work's. None of them makes anything start over.
pub(crate) mod background {
    use super::{Duration, health, is_rising, millis};

    /// Between the notices that make one peer pull.
    pub const PULL_INTERVAL: Duration = millis(1000);
    /// A peer that is late waits this much longer.
    pub const PULL_IF_LATE: Duration = millis(5000);
    /// In a large cluster a peer that is back waits up to this much longer. At a heal, all pulls would otherwise begin at once.
    pub const RETURN_SPREAD: Duration = millis(4000);
    /// After a long cut, a busy node pulls nothing from the other side for so long.
    pub const CLIENTS_FIRST: Duration = millis(3000);
    /// Repair walks two trees that differ at least this often, even if pulls are at work between them.
    pub const THOROUGH_REPAIR: Duration = Duration::from_mins(30);
    /// Between the trimmings of the log. Each deletes a range, of which a disk takes only a few a minute.
    pub const TRIM_INTERVAL: Duration = millis(20_000);
    /// A row that has only just changed is fetched if it still differs after this.
    pub const IN_FLIGHT: Duration = millis(150);

    /// Other work no longer waits for a request of this age whose peer seems down.
    pub const OVERDUE: Duration = millis(600);
    /// Other work no longer waits for a request whose peer has answered none for this long.
    pub const STALLED_AFTER: Duration = millis(8800);
    /// Work with a peer that has not even answered a ping for this long is dropped, to free its memory.
    pub const GIVE_UP_SILENCE: Duration = millis(30_000);

    const _: () = assert!(is_rising(&[
        health::LONG_SILENCE,
        OVERDUE,
        STALLED_AFTER,
        GIVE_UP_SILENCE
    ]));
}

/// The failure detector's.
pub(crate) mod health {
    use super::{Duration, is_rising, millis};

    /// A peer with many requests unanswered is down after this much more than its link explains.
    pub const SHORT_SILENCE: Duration = millis(40);
    /// With few unanswered, after this much more.
    pub const LONG_SILENCE: Duration = millis(350);
    /// A peer that has ignored its probes for this long is unreachable.
    pub const UNREACHABLE_SILENCE: Duration = millis(2500);
    /// A peer is given up on only when it has answered nothing for this long, beyond twice its last
    /// round trip, or any peer's. A link that becomes slower by more than this at a stroke cannot be told from a cut.
    pub const GIVE_UP_SILENCE: Duration = millis(4800);
    /// Or for this long, if its own requests still arrive. Then the link is cut one way, or is slow one way.
    pub const GIVE_UP_UNANSWERED: Duration = millis(8800);
    /// A longer round trip is taken for this.
    pub const LONGEST_ROUND_TRIP: Duration = millis(60_000);
    /// A link that has not been timed is taken for at most this long, so that a peer which has died meanwhile is found out.
    pub const LONGEST_PRESUMED_ROUND_TRIP: Duration = millis(10_000);
    /// A peer that resumes after a pause has answered all its pings within this.
    pub const PONGS_OF_A_PAUSE: Duration = millis(100);

    /// A reply that took this much longer than the link explains has been in a queue.
    pub const LAG: Duration = millis(25);
    /// That is forgotten after this, and four times as long as the reply took.
    pub const LAG_MEMORY: Duration = millis(5000);

    /// The pause between pings to a troubled peer grows from the first of these to the second.
    pub const SHORTEST_PING_PAUSE: Duration = millis(20);
    pub const LONGEST_PING_PAUSE: Duration = millis(400);

    // Each verdict is reached only after a ping has had the chance to prevent it.
    const _: () = assert!(is_rising(&[
        SHORTEST_PING_PAUSE,
        SHORT_SILENCE,
        LONG_SILENCE
    ]));
    const _: () = assert!(is_rising(&[LONGEST_PING_PAUSE, UNREACHABLE_SILENCE]));
    const _: () = assert!(is_rising(&[
        UNREACHABLE_SILENCE,
        GIVE_UP_SILENCE,
        GIVE_UP_UNANSWERED
    ]));
}

/// For reads that wait for the device.
pub(crate) mod cold_reads {
    use super::{Duration, is_rising, millis};

    /// A disk that has kept a client's read for this long is slow, and coordinators are told to go on without it.
    pub const SLOW: Duration = millis(200);
    /// While a read has been queued for this long, no new request may wait behind it.
    pub const LONGEST_QUEUE: Duration = millis(1000);

    const _: () = assert!(is_rising(&[SLOW, LONGEST_QUEUE]));
}

/// Those that make a retried write count once.
pub(crate) mod retries {
    use super::{Duration, is_rising};

    /// The promise: attempts that begin this close together count once, through an outage this long.
    pub const RETRY_WINDOW: Duration = Duration::from_mins(2);
    const LONGEST_OUTAGE: Duration = Duration::from_hours(1);
    /// P5: how long replicas may take to agree after that.
    const TIME_TO_AGREE: Duration = Duration::from_hours(2);

    /// A replica keeps the value of a receipt for at least this much running time, and at most twice that.
    pub const RECORD_LIFE: Duration = Duration::from_mins(190);
    /// The running time is stored in steps of this.
    pub const AGEING_STEP: Duration = Duration::from_mins(1);
    /// While some member has been unheard for the first of these, a step takes the second. It may have the other attempt of a retry.
    pub const LONG_ABSENCE: Duration = Duration::from_mins(30);
    pub const SLOW_AGEING_STEP: Duration = Duration::from_mins(16);

    const _: () = assert!(is_rising(&[
        RETRY_WINDOW
            .saturating_add(LONGEST_OUTAGE)
            .saturating_add(TIME_TO_AGREE),
        RECORD_LIFE
    ]));
}

/// Those of pauses and fences.
pub(crate) mod identity {
    use super::{Duration, health, is_rising, millis};
    use crate::backoff::Backoff;

    /// Lateness for a tick beyond this is not held against peers, or against the requests under way.
    pub const HICCUP: Duration = millis(25);
    /// Lateness beyond this is a pause: the world may have moved on without the node.
    pub const PAUSE: Duration = millis(325);
    /// A pause this long is not a busy machine, and has room for a snapshot, some work and a revert.
    pub const LONG_PAUSE: Duration = millis(2000);

    /// How long a node that has woken waits for its peers' echoes.
    pub const CHECK_PATIENCE: Duration = millis(300);
    /// How long its copies answer no read after a pause, while a member that was in reach has sent no echo.
    pub const READS_PATIENCE: Duration = health::GIVE_UP_UNANSWERED;
    /// Or this long, if that member shares no partition with the node, which then catches up. To do so sooner would cost a
    /// busy cluster a vote at each long pause.
    pub const STRANGERS_PATIENCE: Duration = health::UNREACHABLE_SILENCE;
    /// By how much an answer may take longer than the shortest round trip of its link.
    pub const ROUND_TRIP_SLACK: Duration = millis(8);
    /// How long the holder of a name must be silent to lose it, by how often the challenger has taken it before.
    pub const HOLDER_SILENCE: Backoff = Backoff {
        first: health::UNREACHABLE_SILENCE,
        doublings: 4,
    };
    /// How often either question is repeated.
    pub const ASK_AGAIN_AFTER: Duration = millis(100);
    /// By how much one node's clock may run faster than another's.
    const CLOCK_RATE_SLACK: f64 = 1.05;
    /// A request that was overtaken this long ago is taken for a reverted node's.
    pub const GAP_LIFE: Duration = millis(120_000);

    /// A vote counts by itself only for this long after another owner last accepted the voter.
    pub const VOUCH_LIFE: Duration = millis(1500);
    /// A node has refused a removed or replaced process for this long before it helps a successor to vote.
    pub const FENCE_DELAY: Duration = millis(1700);
    /// How often a member may ping the address of a process that was removed or replaced in its absence.
    pub const CALL_ON_ABSENTEES: Duration = millis(10_000);

    const _: () = assert!(is_rising(&[
        HICCUP,
        ASK_AGAIN_AFTER,
        CHECK_PATIENCE,
        PAUSE,
        LONG_PAUSE
    ]));
    const _: () = assert!(VOUCH_LIFE.as_secs_f64() * CLOCK_RATE_SLACK < FENCE_DELAY.as_secs_f64());
}

/// A node's, while it finds out which credentials are revoked. Each patience counts from the first answer of a seed.
pub(crate) mod inquest {
    use super::{Duration, millis};

    /// How long a node with no member list waits for most of its seeds, before it believes those that have answered.
    pub const NEWCOMER_PATIENCE: Duration = millis(300);
    /// The same for a node that has a list, and so serves meanwhile.
    pub const MEMBER_PATIENCE: Duration = millis(10_000);
    /// How long members have to tell of a removal that most of the seeds have missed.
    pub const COLD_START_PATIENCE: Duration = millis(1000);
    /// A node that has heard from no peer for this long may have missed a removal.
    pub const LONG_SILENCE: Duration = millis(5000);
    /// How long after an inquest's start its questions begin to go on streams as well.
    pub const DATAGRAM_PATIENCE: Duration = millis(15_000);
    /// The longest time between two rounds of questions.
    pub const SLOWEST_ROUND: Duration = millis(1000);
}
