//! Everything a node counts. The same list feeds the metrics and the simulator's report of which
//! rare paths it reached.

macro_rules! counters {
    ($(#[doc = $help:literal] $name:ident,)*) => {
        #[derive(Debug, Clone, Default)]
        pub struct Counters {
            $(#[doc = $help] pub $name: u64,)*
        }

        impl Counters {
            /// Each counter's name, description and value.
            pub fn iter(&self) -> impl Iterator<Item = (&'static str, &'static str, u64)> + use<> {
                [$((stringify!($name), $help.trim(), self.$name),)*].into_iter()
            }
        }
    };
}

counters! {
    /// Reads answered
    reads,
    /// Reads answered degraded
    degraded_reads,
    /// Reads, or convoys of them, that one owner answered alone under a lease
    leased_reads,
    /// Reads of a cart that many nodes read, which another node made for this one
    relayed_reads,
    /// Leases that this node granted afresh, so that their holders had to sync with it
    lease_epochs,
    /// Leases that this node revoked, because a write was waiting for their holder
    leases_revoked,
    /// Renewals that this node held back, because their holder had not confirmed a write
    lease_renewals_withheld,
    /// Reads refused
    refused_reads,
    /// Pages of keys listed
    listings,
    /// Writes saved
    writes,
    /// Writes saved degraded
    degraded_writes,
    /// Redis edits that this node, as their home, had worked out again because another write had come since their read
    edits_overtaken,
    /// Redis writes that may have lost their turn, as all do while the owner in their data center is down
    turns_lost,
    /// Times that an edit kept others waiting for too long, and had to join the line again
    holds_lapsed,
    /// Writes, or convoys of them, that this node saved as their home on too few voters, so that their nodes became holders
    short_writes,
    /// Fallbacks that reads asked, because they had said that they held degraded writes
    holders_asked,
    /// Times that this node became a holder, and told every member
    episodes,
    /// Times that enough voters confirmed degraded writes which this node had, so that reads need no longer ask it
    holdings_fenced,
    /// Times that it held such writes again, because all those voters were out of reach, had restarted or had been replaced
    holdings_resumed,
    /// Reads made to tell adds their quantities, because the replicas that saved them may have lacked a write
    recounts,
    /// Those of them that were late, so that the quantities were left unknown
    recounts_given_up,
    /// Writes refused
    refused_writes,
    /// Writes answered with a client error, because they would have grown a cart beyond max_cart_bytes
    full_cart_refusals,
    /// Writes for which the cart was read, because an issuer said that it may be full
    size_checks,
    /// Those of them that were accepted because the read failed, or the read or an owner was late
    size_checks_undecided,
    /// Those of them that were checked again, because other writes had grown the cart by its whole limit meanwhile
    size_checks_repeated,
    /// Writes and sweeps that met a cart of over 64 KiB, and had to get room for it first
    large_rows_met,
    /// Times that a busy cart's contexts were rid of the removed lines of a node that writes it no more
    actors_sealed,
    /// Times that this owner, beyond a cut, folded up what edits had told it of a busy cart's saved removals
    burials_settled,
    /// Offers of dots that were forgotten while open, because there were too many
    offers_forgotten,
    /// Expired carts that this node destroyed. Two nodes may each destroy the same one
    expiries,
    /// Those of them that left some line, because it was written after the deadline or not known to be older
    partial_expiries,
    /// Reads made again with the owners' clocks, because a deadline seemed to have passed
    expiry_checks,
    /// Carts that this node read only because they had fallen due
    carts_swept,
    /// Times that the sweep set out to finish a merge which had stopped halfway, and which no retry had found
    merges_finished,
    /// Reads that this node made for a removal that made none, to tell which lines keep their details
    looks,
    /// Writes that went without such a read, because it was late or reached no owner
    looks_given_up,
    /// Writes that were stored a second time, to correct which cart they joined, to end an emptied cart's deadline, or to spare lines that a merge had moved
    writes_amended,
    /// Deadlines that were saved with no read
    renewals_without_reads,
    /// Deadlines that made no read, and were turned back by an owner at which their cart had expired
    renewals_turned_back,
    /// Writes with a deadline that were dropped as they got their dots, because their client had gone
    writes_withdrawn,
    /// Reads that sent nothing of their own, because they went with another of the same key
    shared_reads,
    /// Reads that found more than their client had set memory aside for, and were made again
    oversized_reads,
    /// Writes that were stored in one delta with another to the same key
    shared_writes,
    /// Times that a write went to another home, because the last was late or unable
    homes_left,
    /// Sweeps over the members, begun because a write could not find W nodes
    searches,
    /// Waiting requests that were dropped, because their clients had gone
    requests_abandoned,
    /// Rows sent to a replica that a read found behind
    read_repairs,
    /// Reads that gave the owners receipts or a row before they answered, because too few had them
    reads_shared,
    /// Reads that were degraded or refused because they could not do that
    reads_not_shared,
    /// Rows that went ahead of a read in a rejoin, to spare it a second round
    rows_pushed,
    /// Long rows that went to a reader as what had changed since it last got them
    rows_patched,
    /// Read repairs left to Merkle repair because too many were waiting
    read_repairs_skipped,
    /// Offers of dots made to other nodes
    allocations,
    /// Times that unused dots were declared dead
    allocations_voided,
    /// Actors given up in order to forget their counters
    actors_retired,
    /// Sessions with a witness in which this node has begun to issue dots
    series_begun,
    /// Steps that this node has asked a witness to acknowledge
    witness_steps,
    /// Sessions begun on the channel between nodes
    channel_sessions,
    /// Sessions that were ended because too much was waiting to be sent
    channel_overflows,
    /// Frames sent on the channel for the first time
    channel_frames_sent,
    /// Frames sent again because they were lost
    channel_frames_resent,
    /// Frames sent twice because their link is lossy
    channel_frames_repeated,
    /// Frames dropped on arrival for want of room
    channel_frames_refused,
    /// Probes sent on the channel, to peers from which an answer was awaited
    channel_probes,
    /// Requests for dots that were numbered again, because their witness was late
    writes_numbered_again,
    /// Actors drawn for one allocation alone, because no witness was in reach in time
    single_use_actors,
    /// Merges that found two writes under the same dots, and kept both. Some machines have been put back to memory snapshots
    dot_collisions,
    /// Peers' cursors that showed this node's log of changes to have lost its end, as after a revert
    log_forks,
    /// Sets and puts that such a revert may have lost, and that there was no room to keep until that was known
    stranded_edits_dropped,
    /// Retries that took over the dots of an earlier attempt
    retries_recognised,
    /// Times that this node changed a row so that attempts with different dots count once, however many it found together
    twins_aliased,
    /// Writes, or convoys of them, that this node sent to another owner for their dots, because their cart kept gaining twins
    writes_referred,
    /// Receipts that edits brought across a cut, and that this node saved under dots of its own
    receipts_copied,
    /// Receipts of writes with idempotency keys that came with the rows which this node fetched
    receipts_fetched,
    /// Receipts that this node moved between the copies of busy carts, while their readers waited
    receipts_levelled,
    /// Deltas kept for partitions that this node does not own
    hints_stored,
    /// Peers' requests that this node could not take on, for want of a disk or of room
    requests_turned_down,
    /// Deltas turned away because they made no sense
    declined_malformed,
    /// Rows asked for because a copy had too many gaps or burials
    backfills,
    /// Times that this owner had no room for the writes which a fallback with such a copy was yet to ask for
    arrears_dropped,
    /// Rows let go after every owner had them on disk
    rows_released,
    /// Bytes of the rows sent in handoff
    handoff_sent_bytes,
    /// Pulls that reached the head of their source's log
    pulls,
    /// Changed keys that sources listed for this node's pulls
    keys_pulled,
    /// Cursors that their source's log did not have, so that trees had to be compared
    cursors_unknown,
    /// Rows fetched for catching up, moves and Merkle repair
    rows_fetched,
    /// Those of them that came by the table, to a node that was moving in
    rows_shipped,
    /// Rows read through by background work, to compare them or to send them
    rows_scanned,
    /// Bytes of the rows fetched
    fetched_bytes,
    /// Fetched rows that changed this node's copy
    rows_mended,
    /// Comparisons of Merkle trees finished for repair
    repairs,
    /// Syncs given up because the peer fell silent or restarted, or because something could not be fetched
    syncs_abandoned,
    /// Rows of over 2 MiB that a sync or a handoff left until after the others
    large_rows_put_off,
    /// Partitions that began to vote after syncing with enough other owners
    caught_up_from_owners,
    /// Partitions that began to vote after syncing with the other owners and the previous owners that those named
    caught_up_from_previous_owners,
    /// Times that a partition had too many previous owners to remember, so that newcomers must ask more members
    previous_owner_lists_overflowed,
    /// Partitions that began to vote after syncing with every member
    caught_up_by_census,
    /// Partitions that began to vote with an owner away, after syncing with one that had every write
    caught_up_from_a_cover,
    /// Reads that one owner answered alone, since it had every write and no other was prompt
    covered_reads,
    /// Reads that counted a previous owner's vote, since its successor was still moving in
    reads_with_caretakers,
    /// Minutes by which idempotency keys were kept longer, since a member had long been away
    receipt_ageing_put_off,
    /// Times that late replies slowed the background work
    pace_cuts,
    /// Changes to the member list
    member_changes,
    /// Member records ignored because the list was full, their data center unknown or their name no member's
    members_ignored,
    /// Member records ignored because this node had yet to find out whether their sender's credential is revoked
    members_doubted,
    /// Leaves and removals that a peer told of, and that were ignored because the admission key had not signed them
    dismissals_unsigned,
    /// Times that a removed or replaced process forgot dismissals which the members would not take from it
    member_lists_taken_back,
    /// Times that a member was found unreachable
    members_found_unreachable,
    /// Times that the process found that it had stood still
    pauses,
    /// Times that the process took its name from a holder that stayed silent
    names_taken,
    /// Times that a peer proved that the process had been put back to a snapshot
    reverts,
    /// Messages refused because their sender's name had passed to another process
    messages_fenced,
    /// Messages dropped because they named another sender than the one that their link had authenticated
    messages_forged,
    /// Requests refused because their number had come before
    messages_repeated,
    /// Times that the disk failed or was found damaged
    disk_failures,
    /// Rows dropped or trimmed while checking a salvaged disk
    rows_salvaged,
    /// Rows found in memory
    cache_hits,
    /// Rows looked for on disk
    cache_misses,
    /// Reads made on another thread, because memory could not answer them
    cold_reads,
    /// Requests that waited for such reads
    requests_parked,
    /// Requests dropped because too much was waiting for the disk already
    requests_not_parked,
    /// Batches synced to disk
    batches,
}
