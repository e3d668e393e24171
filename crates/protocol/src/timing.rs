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

/// How long a resend that the budget could not pay for waits before it tries again.
pub(crate) const BUDGET_PAUSE: Duration = millis(25);

/// The retry budget's.
pub(crate) mod budget {
    use super::{Duration, millis};

    /// How often an empty account lends the price of a resend.
    pub const LOAN_PAUSE: Duration = millis(500);
    /// A resend that is answered later than this is not refunded.
    pub const RECEIPT_LIFE: Duration = millis(1000);
}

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
    use super::{ACKNOWLEDGEMENT_LIFE, Duration, is_rising, millis, sum};
    use crate::backoff::Backoff;

    /// With W healthy nodes in reach, a write of ordinary size is answered within this. Stock Redis clients resend then.
    pub const ANSWER_WITHIN: Duration = millis(2000);
    /// With fewer than W in reach, it is refused at this age.
    pub const REFUSE_AFTER: Duration = millis(1800);
    /// The longest that a request waits for others to travel with.
    pub const LONGEST_GATHERING: Duration = millis(300);

    /// When a node is late, in one stage of a write.
    pub struct Limits {
        /// It is silent if it has answered nothing for so many of its usual times, within the next two.
        pub usual_times: u32,
        pub least_silence: Duration,
        pub most_silence: Duration,
        /// It is late after this, whatever else it answers and however long it usually takes.
        pub deadline: Duration,
        /// Or after this, if it was late before, or stands in for one that is, or the write has reached the next age.
        pub short_deadline: Duration,
        pub hurry_at_age: Duration,
    }

    pub const ALLOCATING: Limits = Limits {
        usual_times: 2,
        least_silence: millis(25),
        most_silence: millis(150),
        deadline: millis(400),
        short_deadline: millis(120),
        hurry_at_age: millis(430),
    };
    pub const STORING: Limits = Limits {
        usual_times: 3,
        least_silence: millis(60),
        most_silence: millis(180),
        deadline: millis(400),
        short_deadline: millis(150),
        hurry_at_age: millis(1000),
    };

    /// A write whose cart may be full is accepted at this age, if no read has decided the matter. It then tries one issuer
    /// before the coordinator itself.
    pub const CHECK_SIZE_UNTIL_AGE: Duration = millis(700);
    /// Before a write is checked again, so that the writes which outdated its check can be stored.
    pub const RECHECK_SIZE_AFTER: Duration = millis(50);
    /// How long an owner is given to show the record of a write that is otherwise refused.
    pub const AWAIT_RECORD_FOR: Duration = millis(5000);
    /// Something large is given the time to cross a link of 4 Mbit/s, before its deadline begins to run.
    pub const MICROS_PER_BYTE: usize = 2;

    /// A write that is saved on fallbacks is not answered while owners may yet spare it from being degraded, until
    /// either it has been storing for the first of these, or its age is the second.
    pub const HOLD_FOR_OWNERS: Duration = millis(800);
    pub const HOLD_UNTIL_AGE: Duration = millis(1200);
    /// An add that has to read its line for its answer waits for that until this age. That leaves room for the 300 ms
    /// which a step of the clock can cost the coordinator, and which no request's age counts.
    pub const RECOUNT_UNTIL_AGE: Duration = millis(1600);
    /// After the client has its answer, the remaining copies are pursued for this long at most.
    pub const LINGER: Duration = millis(1500);

    /// How often a write with a node in doubt is looked at, before [`ANSWER_WITHIN`] and after.
    pub const RECHECK: Duration = millis(8);
    pub const STALLED_RECHECK: Duration = millis(100);
    /// The longest pause before a datagram is sent again: to a node that may be healthy, and to any.
    pub const RESEND_PAUSE: Duration = millis(300);
    pub const LONGEST_RESEND_PAUSE: Duration = millis(4000);
    /// How soon to ask whether a stream has lost something, and how soon again while there is no answer.
    pub const STREAM_PROBES: Backoff = Backoff {
        first: millis(100),
        doublings: 2,
    };
    /// How far one datagram may overtake another without causing a delta to be sent twice.
    pub const REORDERING: Duration = millis(30);

    /// A write that is this old, and still lacks W nodes in prospect, searches the whole cluster. Were it sooner,
    /// disks that are slow everywhere would set off a search on every node, though they save each write in time.
    pub const SEARCH_AT_AGE: Duration = millis(1100);
    /// In the search for W nodes: between one sample of the members and the next, and between sweeps over them all.
    pub const SAMPLE_PAUSE: Duration = millis(50);
    pub const SWEEP_PAUSE: Duration = millis(400);
    pub const SWEEP_PAUSE_PER_MEMBER: Duration = millis(20);
    /// Between probes of the members that were given up on, while writes are about to be refused for want of them.
    pub const RECALL_PAUSE: Duration = millis(500);
    /// How long the nodes that it has found are ranked for.
    pub const RANKING_LIFE: Duration = millis(20);

    const HEALTHY: Duration = super::health::IN_TIME;
    /// The oldest that a write is when it has its dots: after two owners and two fallbacks, from the coordinator itself.
    /// It waits for no witness after that.
    pub const ALLOCATED: Duration = sum(&[
        ALLOCATING.hurry_at_age,
        ALLOCATING.short_deadline.saturating_mul(3),
        super::hot_keys::PONG_WAIT,
    ]);
    const _: () = assert!(is_rising(&[
        sum(&[LONGEST_GATHERING, ALLOCATING.short_deadline]),
        ALLOCATING.hurry_at_age
    ]));
    const _: () = assert!(is_rising(&[
        sum(&[ALLOCATED, STORING.short_deadline]),
        STORING.hurry_at_age
    ]));
    const _: () = assert!(is_rising(&[
        sum(&[
            CHECK_SIZE_UNTIL_AGE,
            ALLOCATING.short_deadline,
            STORING.short_deadline
        ]),
        STORING.hurry_at_age
    ]));
    /// The oldest that it is when it is saved: its owners and two waves of fallbacks were late, and a proven node was not.
    const SAVED: Duration = sum(&[
        STORING.hurry_at_age,
        STORING.short_deadline,
        STORING.short_deadline,
        HEALTHY,
    ]);
    // That leaves time for one lost packet, and for a retry to store its alias.
    const _: () = assert!(is_rising(&[
        HOLD_UNTIL_AGE,
        SAVED,
        sum(&[SAVED, RESEND_PAUSE, STORING.short_deadline, HEALTHY]),
        ANSWER_WITHIN
    ]));
    // Nobody is refused before the members have been probed, and no write that is answered in time needs confirming.
    const _: () = assert!(is_rising(&[
        sum(&[
            SEARCH_AT_AGE,
            SAMPLE_PAUSE.saturating_mul(3),
            HEALTHY,
            HEALTHY
        ]),
        REFUSE_AFTER,
        ANSWER_WITHIN
    ]));
    const _: () = assert!(!is_rising(&[ACKNOWLEDGEMENT_LIFE, ANSWER_WITHIN]));
    const _: () = assert!(is_rising(&[
        HEALTHY,
        ALLOCATING.short_deadline,
        STORING.short_deadline,
        STORING.deadline
    ]));
    // Over the Redis protocol most writes begin with a read.
    const _: () = assert!(is_rising(&[
        sum(&[
            super::read::DEGRADE_AFTER,
            HOLD_FOR_OWNERS,
            super::marks::AWAIT_RELAY_FOR
        ]),
        ANSWER_WITHIN
    ]));
}

/// A read's.
pub(crate) mod read {
    use super::{Duration, is_rising, millis};

    /// When to settle for a degraded answer, while replicas say that they are catching up.
    pub const DEGRADE_AFTER: Duration = millis(1000);
    /// And while one that is not down has yet to answer. That is as long as any round trip is waited for.
    pub const SLOW_REPLY_PATIENCE: Duration = super::health::GIVE_UP_UNANSWERED;
    /// How long one of Redis's own reads waits for owners that are down. The least patient stock client waits for two
    /// seconds, and so may a write whose reply is behind the read's.
    pub const STOCK_PATIENCE: Duration = millis(1800);
    /// Once all have replied: how long to keep asking for a token's write, or for an owner to become ready.
    pub const TOKEN_PATIENCE: Duration = millis(120);
    pub const READINESS_PATIENCE: Duration = millis(400);
    /// How long a degraded read waits for the replicas that have answered it to compare their idempotency records, if they
    /// seem to be down or a write is waiting for it.
    pub const SHARING_PATIENCE: Duration = millis(150);
    pub const ASK_AGAIN_AFTER: Duration = millis(40);
    /// How often a read with a replica in doubt is looked at.
    pub const RECHECK: Duration = millis(6);
    /// The longest pause before a replica is asked again.
    pub const LONGEST_RESEND_PAUSE: Duration = millis(4000);
    /// For how long a replica answers each repeat of a question with another copy of a middling page.
    pub const COPY_PAGES_FOR: Duration = millis(1000);
    /// How long after it was last asked a replica remembers that it has sent a large page.
    pub const SENT_PAGE_MEMORY: Duration = millis(10_000);
    const _: () = assert!(is_rising(&[
        LONGEST_RESEND_PAUSE.saturating_mul(2),
        SENT_PAGE_MEMORY
    ]));
}

/// Those of the marks that lead reads to degraded writes.
pub(crate) mod marks {
    use super::{Duration, is_rising, millis, write};

    /// How long a degraded write waits for owners to take its marks. It waits for its fallbacks until the next age too.
    pub const AWAIT_OWNERS_FOR: Duration = write::STORING.short_deadline;
    pub const AWAIT_HOLDERS_UNTIL_AGE: Duration = millis(1700);
    /// It does not wait for an owner that has been silent for this long. So a command that has read first still ends in time.
    pub const LONGEST_SILENCE: Duration = millis(1600);
    /// How long it waits for a node that relays its mark, and between the requests to do so.
    pub const AWAIT_RELAY_FOR: Duration = AWAIT_OWNERS_FOR;
    pub const RELAY_AGAIN_AFTER: Duration = millis(60);
    /// How long the news of a change of ring takes to reach every member that is in touch.
    pub const RING_NEWS: Duration = millis(800);
    /// Between the tries to bring an owner a mark that nobody else will.
    pub const TELL_AGAIN_AFTER: Duration = millis(200);
    /// The same, after so many tries in vain to an owner that still answers now and then.
    pub const CLOGGED_PAUSE: Duration = millis(5000);
    pub const CLOGGING_SENDINGS: u32 = 50;
    /// A node reminds one owner and asks one holder in each turn, and none twice in a round.
    pub const TURN: Duration = millis(200);
    pub const ROUND: Duration = millis(1000);
    /// An owner that is back has passed on the marks of its absence by this time, although it may never run out of new ones.
    pub const LONGEST_RETURN: Duration = millis(3000);
    /// How long a holder's marks stand after it has started or been removed. Repair spreads the owners' copies meanwhile.
    pub const SUSPICION: Duration = millis(30_000);

    const _: () = assert!(is_rising(&[
        AWAIT_HOLDERS_UNTIL_AGE.saturating_add(AWAIT_OWNERS_FOR),
        write::ANSWER_WITHIN
    ]));
}

/// Those of read leases.
pub(crate) mod leases {
    use super::{ACKNOWLEDGEMENT_LIFE, Duration, health, identity, is_rising, millis, sum, write};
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
    /// A holder remembers each write for at least this long. A coordinator may be that late with the grantor's copy.
    pub const RECEIPT_MEMORY: Duration = write::LONGEST_RESEND_PAUSE;
    /// Between the repeats of a question to a timekeeper, and how long a read waits for the answer. A queue that
    /// delays the answer would delay a quorum read too.
    pub const ASK_TIME_AGAIN: Duration = millis(20);
    pub const AWAIT_TIME_FOR: Duration = millis(100);
    /// Between a busy holder's questions. One for each read and write would more than double its packets.
    pub const QUESTION_PACE: Duration = millis(10);
    /// No lease is renewed by an answer that took longer.
    pub const PROMPT_TIMEKEEPER: Duration = millis(100);
    /// A replica whose disk has kept a write for this long says that it has the write in memory.
    pub const SLOW_SYNC: Duration = health::LAG;
    /// How long a write waits for a holder before it has the lease revoked.
    pub const REVOKE_AFTER: Duration = write::STORING.deadline;
    /// A write that is on W disks is answered at this age, whatever has become of the leases. That leaves a retry time to store its alias.
    pub const GIVE_UP_AT_AGE: Duration = millis(1700);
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
    const _: () = assert!(is_rising(&[
        sum(&[write::STORING.hurry_at_age, health::IN_TIME, GRANTED_TERM]),
        GIVE_UP_AT_AGE
    ]));
}

/// Those of the chains that witnesses keep.
pub(crate) mod chains {
    use super::{Duration, millis};
    use crate::backoff::Backoff;

    /// How long other chains are preferred to one whose step was overdue.
    pub const HOLDDOWN: Duration = millis(1000);
    /// How long an issuer or a hot key stays with its chain once another is prompt, if the witness is silent and if it is slow.
    pub const STAY_IF_SILENT: Duration = millis(100);
    /// Any other write stays for as long as it could still be saved within this, by way of the other chain.
    pub const STAY_WITHIN: Duration = millis(130);
    pub const STAY_IF_SLOW: Duration = millis(2000);
    /// Between the requests for a new witness, while no chain is prompt.
    pub const SEARCH_WAVES: Backoff = Backoff {
        first: millis(25),
        doublings: 5,
    };
    /// How often a node looks for a much better witness than it has.
    pub const LOOK_NEARER: Duration = millis(1000);
}

/// Those that keep a hot key's row small.
pub(crate) mod hot_keys {
    use super::{Duration, millis};
    use crate::backoff::Backoff;

    /// How long a grant of dots takes up room in its key's window, and how long a request waits for room.
    pub const GRANT_LIFE: Duration = millis(1000);
    /// How long dots that were cancelled wait for a write that needs the very same.
    pub const SPARE_LIFE: Duration = millis(1000);
    /// How long an issuer or a witness must be silent, beyond two of its round trips, before a hot key does without it.
    pub const PATIENCE: Duration = millis(900);
    /// At this age a write asks the first fallback as well, if that is prompt, although its owners are in reach.
    pub const OWNERS_PATIENCE: Duration = millis(1200);
    /// When an overload ends, nodes recover within this of each other. So a hot key that is late already waits this much
    /// longer for its usual issuer or witness, once another is prompt.
    pub const RECOVERY: Duration = millis(600);
    /// How long a coordinator remembers that an issuer called a key hot.
    pub const HOT_MEMORY: Duration = millis(30_000);
    /// Between the repeats of a cancellation, and for how long they go on with no answer.
    pub const CANCELS: Backoff = Backoff {
        first: millis(100),
        doublings: 4,
    };
    pub const CANCEL_FOR: Duration = millis(3_600_000);
    /// How long a write waits for fallbacks in its own data center to answer a ping, and how long an answer is good for.
    pub const PONG_WAIT: Duration = millis(40);
    pub const LATELY: Duration = millis(1000);
}

/// Background work's. None of them makes anything start over.
pub(crate) mod background {
    use super::{Duration, health, is_rising, millis};
    use crate::backoff::Backoff;

    /// Between the notices that make one peer pull.
    pub const PULL_INTERVAL: Duration = millis(1000);
    /// A peer that is late waits this much longer.
    pub const PULL_IF_LATE: Duration = millis(5000);
    /// Between the trimmings of the log. Each deletes a range, of which a disk takes only a few a minute.
    pub const TRIM_INTERVAL: Duration = millis(20_000);
    /// A row that has only just changed is fetched if it still differs after this.
    pub const IN_FLIGHT: Duration = millis(150);

    /// When a request is overdue, at the soonest, by how often it has been lost.
    pub const OVERDUE: Backoff = Backoff {
        first: millis(600),
        doublings: 3,
    };
    /// Between the markers to one peer.
    pub const MARKERS: Backoff = Backoff {
        first: millis(300),
        doublings: 4,
    };
    /// Other work no longer waits for a request whose peer has answered none for this long.
    pub const STALLED_AFTER: Duration = millis(8800);
    /// Work with a peer that has not even answered a ping for this long is dropped, to free its memory.
    pub const GIVE_UP_SILENCE: Duration = millis(30_000);

    /// Before an owner that had no credit for a handoff is asked again: every request repeats its hashes.
    pub const BUSY: Backoff = Backoff {
        first: millis(100),
        doublings: 4,
    };
    /// A partition is left alone for the first of these after a handoff, and an owner after it was not ready for one.
    /// An owner that is moving in may not be for hours.
    pub const REST: Backoff = Backoff {
        first: millis(300),
        doublings: 3,
    };

    const _: () = assert!(is_rising(&[
        health::LONG_SILENCE,
        OVERDUE.first,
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
    /// Requests are refused for want of a peer only when it has answered nothing for this long, beyond twice its last
    /// round trip, or any peer's. A link that becomes slower by more than this at a stroke cannot be told from a cut.
    pub const GIVE_UP_SILENCE: Duration = millis(4800);
    /// Or for this long, if its own requests still arrive. Then the link is cut one way, or is slow one way.
    pub const GIVE_UP_UNANSWERED: Duration = millis(8800);
    /// A peer that has not replied for this long is not known to be prompt.
    pub const PROMPTNESS_LIFE: Duration = millis(10_000);
    /// A longer round trip is taken for this.
    pub const LONGEST_ROUND_TRIP: Duration = millis(60_000);

    /// A healthy node answers within this from across a continent.
    pub const IN_TIME: Duration = millis(100);
    /// A reply that took this much longer than the link explains has been in a queue.
    pub const LAG: Duration = millis(25);
    /// How long it is remembered that a peer was catching up, and how long it took to write.
    pub const CATCHING_UP_MEMORY: Duration = millis(200);
    pub const WRITE_DELAY_MEMORY: Duration = millis(5000);

    /// Acknowledgements that come this close together are taken to have been released by one fsync.
    pub const ONE_FSYNC: Duration = millis(5);

    /// The pause between pings to a troubled peer grows from the first of these to the second, if the budget allows.
    pub const SHORTEST_PING_PAUSE: Duration = millis(20);
    pub const LONGEST_PING_PAUSE: Duration = millis(400);
    /// How soon, and how often, a silent peer that a request needs is also tried by stream.
    pub const KNOCK_PAUSE: Duration = millis(1000);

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
    use super::{Duration, is_rising, millis};

    /// The promise: attempts that begin this close together count once, through an outage this long.
    pub const RETRY_WINDOW: Duration = Duration::from_mins(2);
    const LONGEST_OUTAGE: Duration = Duration::from_hours(1);
    /// P5: how long replicas may take to agree after that.
    const TIME_TO_AGREE: Duration = Duration::from_hours(2);

    /// A replica keeps an idempotency record for at least this much running time, and at most twice that.
    pub const RECORD_LIFE: Duration = Duration::from_mins(190);
    /// The running time is stored in steps of this.
    pub const AGEING_STEP: Duration = Duration::from_mins(1);
    /// An attempt that took longer than this leaves its records to be delivered, wherever they are.
    pub const LONGEST_SAFE_ATTEMPT: Duration = Duration::from_secs(30);
    /// An owner that has been ready for this long was so when any twin of a prompt attempt began. The attempt may
    /// have spent a whole outage on its way to its coordinator, or in the socket of one that was paused.
    pub const LONG_MEMORY: Duration = Duration::from_mins(65);
    /// How long a replica waits to hear that a write's records are safe, before it delivers them itself.
    pub const CONFIRMATION_WAIT: Duration = millis(3000);
    /// After a heal, rows wait at most this long for the records that were stranded by the cut.
    pub const STRANDED_PATIENCE: Duration = Duration::from_mins(1);
    /// A peer that hands rows over may be the first sign of a heal. The owners are given this long to be heard too.
    pub const HEAL_PATIENCE: Duration = millis(5000);
    /// An owner that turned records down is left alone for this long.
    pub const DELIVERY_BACKOFF: Duration = millis(200);

    const _: () = assert!(is_rising(&[
        RETRY_WINDOW
            .saturating_add(LONGEST_OUTAGE)
            .saturating_add(LONGEST_SAFE_ATTEMPT),
        LONG_MEMORY
    ]));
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
