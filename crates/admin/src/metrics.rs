//! `/metrics`. Every figure is kept by the part that owns it, as a plain number, and is only read here.
//! No label names a peer or a key, so a page is as long at 600 nodes as at three.

use std::fmt::{Display, Write};
use std::sync::Arc;
use std::time::{Instant, UNIX_EPOCH};

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use bytes::Bytes;
use cartwheel_api::PoolReading;
use cartwheel_api::http::Problem;
use cartwheel_protocol::{MessagesSent, Status};
use cartwheel_runtime::Dropped;
use cartwheel_runtime::meter::{Commands, LATENCY_BOUNDS_MICROS, Tallies, Tally};
use rustix::process::{Resource, getrlimit};
use rustix::time::{ClockId, clock_gettime};

use crate::{Admin, off_thread};

/// Every third bound from the second on. They include the limits of 50 and 100 ms.
const COARSE_STEP: usize = 3;

/// This node's metrics, in Prometheus's text format
#[utoipa::path(get, path = "/metrics", tag = "admin",
    responses((status = 200, description = "The metrics", body = String, content_type = "text/plain"), Problem))]
pub(crate) async fn metrics(State(admin): State<Arc<Admin>>) -> Result<impl IntoResponse, Problem> {
    let page = admin.metrics.get(make_page(admin.clone())).await?;
    Ok((
        [(CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")],
        page,
    ))
}

/// The page that was made last, with the time at which it was begun.
///
/// Making a page is charged to no token. So one is made at a time, and all who waited for it to begin share it.
#[derive(Default)]
pub(crate) struct LatestPage(tokio::sync::Mutex<Option<(Instant, Bytes)>>);

impl LatestPage {
    /// Never gives a page that was begun before the call.
    async fn get<E>(&self, make: impl Future<Output = Result<String, E>>) -> Result<Bytes, E> {
        let asked = Instant::now();
        let mut latest = self.0.lock().await;
        if let Some((_, page)) = latest.as_ref().filter(|(began, _)| *began > asked) {
            return Ok(page.clone());
        }
        let began = Instant::now();
        let page = Bytes::from(make.await?);
        *latest = Some((began, page.clone()));
        Ok(page)
    }
}

async fn make_page(admin: Arc<Admin>) -> Result<String, Problem> {
    let (mut status, mut counters) = admin
        .handle
        .with_node(|node, _| (node.status(), node.counters()))
        .await?;
    status.disk_works &= !admin.disk_hangs();
    let (tallies, commands) =
        (admin.handle).with_meter(|meter, _| (meter.since_start(), meter.commands.clone()));
    // The node's own count has the reads that it makes for itself, and those that a write can do without.
    counters.refused_reads = tallies.reads.refused;
    let datacenters = (admin.handle)
        .with_node(|node, _| node.ring().datacenters().in_use(node.members()))
        .await?;
    let messages_sent = admin.handle.messages_sent().await?;
    off_thread(move || {
        let mut page = Page::default();
        page.identity(&admin, &status, &datacenters);
        page.node(&status);
        for (name, help, value) in counters.iter() {
            page.counter(&format!("cartwheel_{name}_total"), help)
                .is(value);
        }
        page.latencies(&tallies);
        page.commands(&commands);
        page.clients(&admin);
        page.messages(&messages_sent);
        page.peers(&admin);
        page.disk(&admin);
        page.backup(&admin);
        page.process(&admin);
        page.text
    })
    .await
}

#[derive(Default)]
struct Page {
    text: String,
    /// The metric that samples are being written for.
    name: String,
}

impl Page {
    fn identity(&mut self, admin: &Admin, status: &Status, datacenters: &[String]) {
        let me = status
            .members
            .iter()
            .find(|known| known.member.name == admin.name);
        let labels = [
            ("cluster", admin.handle.cluster().id.as_str()),
            ("node", &admin.name),
            ("dc", me.map_or("", |me| &me.member.dc)),
            ("version", env!("CARGO_PKG_VERSION")),
        ];
        self.gauge(
            "cartwheel_info",
            "Always 1; the labels say which node this is",
        )
        .with(&labels, 1);
        let level = admin.handle.level();
        self.gauge(
            "cartwheel_level",
            "The level of the messages that this node sends, and of what it stores",
        )
        .is(level.in_force());
        self.gauge(
            "cartwheel_newest_level",
            "The last level that its build has. It is the higher until an upgrade is finished",
        )
        .is(level.newest());
        for (name, help, only_unreachable) in [
            ("cartwheel_members", "Members on the ring", false),
            (
                "cartwheel_unreachable_members",
                "Members that this node cannot reach",
                true,
            ),
        ] {
            self.gauge(name, help);
            for dc in datacenters {
                let local = status.members.iter().filter(|known| known.member.dc == *dc);
                self.with(
                    &[("dc", dc)],
                    local
                        .filter(|known| !(only_unreachable && known.reachable))
                        .count(),
                );
            }
        }
    }

    #[rustfmt::skip]
    fn node(&mut self, status: &Status) {
        let pacing = status.pacing;
        for (name, help, value) in [
            ("founded", "1 once the node knows that its member list is the real cluster's", status.founded.into()),
            ("settled", "1 if the node has nothing to catch up on, hand off or move", status.settled.into()),
            ("behind_seconds", "At most how old the changes are that it is pulling from other nodes, but no more than its uptime", status.behind.as_secs()),
            ("catch_up_seconds", "How long pulling those changes will take at the recent pace, or 0 if no pull has shown a pace", status.time_left.map_or(0, |it| it.as_secs() + 1)),
            ("disk_works", "0 while the disk has failed or hangs, and the node confirms no write", status.disk_works.into()),
            ("disk_full", "1 while the disk is short of room, and the node stores no write", status.disk_is_full.into()),
            ("owned_partitions", "Partitions that this node owns", status.owned_partitions as u64),
            ("leased_partitions", "Owned partitions whose reads it can answer alone", status.leased_partitions as u64),
            ("paired_partitions", "Owned partitions that it shares with one partner, while the third owner is away or new", status.paired_partitions as u64),
            ("covered_partitions", "Owned partitions whose reads go on if that partner restarts", status.covered_partitions as u64),
            ("holed_partitions", "Partitions in which it cannot vote, because a saved write may be only in files that a salvage could not read", status.holed_partitions as u64),
            ("catching_up_partitions", "Owner partitions in which it does not vote yet", status.catching_up as u64),
            ("moving_in_partitions", "Owner partitions that it has yet to copy", status.moving_in as u64),
            ("moving_out_partitions", "Former owned partitions that it has yet to hand over", status.moving_out as u64),
            ("hinted_partitions", "Partitions in which it holds hints", status.hinted_partitions as u64),
            ("syncing_partitions", "Partitions known to differ from another replica's", status.syncing as u64),
            ("owned_rows", "Rows in owned partitions, deleted keys included", status.owned_rows),
            ("moving_out_rows", "Rows that it has yet to hand over to their new owners", status.moving_out_rows),
            ("hints", "Rows held as a fallback", status.hints),
            ("stand_in_rows", "Rows kept because their partitions have fewer than N owners", status.stand_in_rows),
            ("pacing_enabled", "0 if background work goes as fast as it can", pacing.enabled.into()),
            ("pace_bytes_per_second", "The rate of background work allowed just now", status.pace_bytes_per_second),
            ("requests_in_flight", "Requests being coordinated", status.requests_in_flight as u64),
            ("parked_requests", "Requests waiting for the disk to be read", status.parked_requests as u64),
            ("held_reads", "Reads of the disk that have yet to be made or to be used", status.held_reads as u64),
            ("unsynced_bytes", "Bytes waiting for the disk", status.unsynced_bytes as u64),
            ("cached_bytes", "Bytes of rows kept in memory", status.cached_bytes as u64),
            ("receipt_bytes", "Bytes kept in memory of idempotency keys and their receipts", status.receipt_bytes as u64),
            ("change_log_bytes", "Bytes of the log of changed keys, from which peers catch up", status.change_log_bytes),
            ("feed_bytes", "Bytes kept for the change feed's readers, or 0 if it has none", status.feed_bytes),
            ("outstanding_keys", "Keys with dots that this node has issued and its own row does not show", status.outstanding_keys as u64),
            ("awaiting_witness", "Decisions about dots that wait for a witness to confirm a step, and acknowledgements that wait for a timekeeper", status.awaiting_witness as u64),
            ("channel_peers", "Peers that the channel between nodes keeps state for", status.channel.peers as u64),
            ("channel_late_peers", "Peers that make less progress on the channel than their links explain", status.channel.late_peers as u64),
            ("channel_silent_peers", "Peers that have answered no probe of the channel for 1.6 s", status.channel.silent_peers as u64),
            ("channel_outbound_bytes", "Bytes that wait on the channel to be sent or acknowledged", status.channel.outbound_bytes as u64),
            ("channel_inbound_bytes", "Bytes that have come on the channel and wait their turn", status.channel.inbound_bytes as u64),
            ("held_partitions", "Partitions in which this node may hold degraded writes that the owners lack", status.held_partitions as u64),
            ("partitions_with_holders", "Partitions in which this node knows some member to hold such writes", status.partitions_with_holders as u64),
            ("open_offers", "Offers of dots whose writes have yet to end", status.open_offers as u64),
            ("awaiting_turn", "Writes that wait at this node for their turn at a key", status.awaiting_turn as u64),
            ("writes_being_saved", "Writes that this node is saving as their home", status.writes_being_saved as u64),
            ("expiry_wait_seconds", "How long the first expired cart has been waiting to be destroyed", status.erasure_wait.as_secs()),
            ("awaited_volumes", "Absent disks that must come back, or be given up, before any expired cart is destroyed", status.awaited_volumes as u64),
        ] {
            self.gauge(&format!("cartwheel_{name}"), help).is(value);
        }
    }

    fn latencies(&mut self, Tallies { reads, writes }: &Tallies) {
        let help = "From the arrival of a client's read or write until its reply is made";
        self.histogram(
            "cartwheel_request_duration_seconds",
            help,
            "kind",
            &[("read", reads), ("write", writes)],
            1,
        );
    }

    fn commands(&mut self, Commands { by_name, by_token }: &Commands) {
        let name_of = |token: [u8; 4]| format!("{:08x}", u32::from_be_bytes(token));
        let tokens = Vec::from_iter(
            by_token
                .iter()
                .map(|it| it.0.map_or("other".into(), name_of)),
        );
        let by_token = Vec::from_iter(
            tokens
                .iter()
                .zip(by_token)
                .map(|(name, it)| (&**name, &it.1)),
        );
        let by_name = Vec::from_iter(by_name.iter().map(|it| (it.0, &it.1)));
        for (label, tallies) in [("command", by_name), ("token", by_token)] {
            let help = format!("From the arrival of a command until its reply is made, by {label}");
            self.histogram(
                &format!("cartwheel_{label}_duration_seconds"),
                &help,
                label,
                &tallies,
                COARSE_STEP,
            );
            let help = format!("Commands that were wrong, or that the store refused, by {label}");
            self.counter(&format!("cartwheel_{label}_errors_total"), &help);
            for (name, tally) in tallies {
                self.with(&[(label, name), ("cause", "wrong")], tally.wrong);
                self.with(&[(label, name), ("cause", "refused")], tally.refused);
            }
        }
    }

    /// It has a bucket for every `step`th bound.
    fn histogram(
        &mut self,
        name: &str,
        help: &str,
        label: &str,
        tallies: &[(&str, &Tally)],
        step: usize,
    ) {
        self.family(name, "histogram", help);
        for (value, tally) in tallies {
            let mut so_far = 0;
            self.name = format!("{name}_bucket");
            for (place, (micros, count)) in LATENCY_BOUNDS_MICROS
                .iter()
                .zip(tally.latencies)
                .enumerate()
            {
                so_far += count;
                if place % step == 1 % step {
                    self.with(
                        &[(label, value), ("le", &(*micros as f64 / 1e6).to_string())],
                        so_far,
                    );
                }
            }
            self.with(&[(label, value), ("le", "+Inf")], tally.count);
            self.name = format!("{name}_sum");
            self.with(&[(label, value)], tally.total_micros as f64 / 1e6);
            self.name = format!("{name}_count");
            self.with(&[(label, value)], tally.count);
        }
    }

    fn backup(&mut self, admin: &Admin) {
        let age = admin.last_backup.age().unwrap_or(admin.started.elapsed());
        let help = "Since the last complete backup with a copy of this node. With none, its uptime";
        self.gauge("cartwheel_backup_age_seconds", help)
            .is(age.as_secs());
        let is_unpruned = (admin.uploads.as_ref())
            .is_some_and(|it| it.is_unpruned.load(std::sync::atomic::Ordering::Relaxed));
        let help = "1 if the last upload could not free the data of deleted backups in the bucket";
        self.gauge("cartwheel_backup_unpruned", help)
            .is(u64::from(is_unpruned));
    }

    fn clients(&mut self, admin: &Admin) {
        let reading = admin.clients.read();
        self.gauge(
            "cartwheel_requests_waiting",
            "Requests that wait for the node to take them on, as they do under overload",
        )
        .is(admin.handle.waiting_requests());
        self.gauge(
            "cartwheel_client_connections",
            "Open connections that have shown a token, or need none",
        )
        .with(&[("protocol", "http")], reading.http_connections)
        .with(&[("protocol", "redis")], reading.redis_connections);
        self.gauge(
            "cartwheel_client_max_connections",
            "The most that both listeners together will take",
        )
        .is(reading.max_connections);
        self.gauge(
            "cartwheel_unauthenticated_connections",
            "Open connections that have yet to show a token",
        )
        .is(reading.unauthenticated_connections);
        self.gauge(
            "cartwheel_unauthenticated_bytes",
            "Bytes in the buffers of those connections",
        )
        .is(reading.unauthenticated_bytes);
        self.gauge(
            "cartwheel_client_connection_buffer_bytes",
            "Bytes in the buffers of the other connections",
        )
        .is(reading.connection_buffer_bytes);
        self.gauge(
            "cartwheel_client_overflow_bytes",
            "Bytes of stalled connections' requests that wait in a file",
        )
        .is(reading.overflow_bytes);
        self.gauge(
            "cartwheel_client_buffered_bytes",
            "Bytes reserved for clients' requests and replies",
        )
        .is(reading
            .pools
            .iter()
            .map(|pool| pool.used_bytes)
            .sum::<usize>());
        let mut by_pool = |name, help, figure: fn(&PoolReading) -> usize| {
            self.gauge(name, help);
            for pool in &reading.pools {
                self.with(&[("pool", pool.name)], figure(pool));
            }
        };
        by_pool(
            "cartwheel_client_pool_capacity_bytes",
            "Each part of that budget",
            |pool| pool.capacity_bytes,
        );
        by_pool(
            "cartwheel_client_pool_used_bytes",
            "Bytes reserved in each part",
            |pool| pool.used_bytes,
        );
        by_pool(
            "cartwheel_client_pool_waiting",
            "Requests that wait for each part",
            |pool| pool.waiting,
        );
        self.gauge(
            "cartwheel_client_own_write_bytes",
            "What Redis connections remember of their own writes",
        )
        .is(reading.own_write_bytes);
        self.gauge(
            "cartwheel_tokens_file_works",
            "0 while the tokens file is missing, wrong or open to all",
        )
        .is(u8::from(reading.tokens_file_fault.is_none()));
        self.counter(
            "cartwheel_string_versions_replaced_total",
            "Concurrent versions that SET replaced unseen",
        )
        .is(reading.replaced_versions);
        self.counter(
            "cartwheel_client_rejections_total",
            "Connections and requests turned away",
        );
        for (reason, count) in reading.rejected {
            self.with(&[("reason", reason)], count);
        }
    }

    fn messages(&mut self, messages_sent: &MessagesSent) {
        // Many kinds travel only inside the channel's packets.
        let kinds = || messages_sent.iter().filter(|sent| sent.messages > 0);
        self.counter(
            "cartwheel_messages_sent_total",
            "Messages sent to peers, by kind. Reads and writes share those of the kind channel",
        );
        for sent in kinds() {
            self.with(&[("kind", sent.kind)], sent.messages);
        }
        self.counter(
            "cartwheel_messages_sent_bytes_total",
            "Bytes of those messages, without headers",
        );
        for sent in kinds() {
            self.with(&[("kind", sent.kind)], sent.bytes);
        }
    }

    fn peers(&mut self, admin: &Admin) {
        let peers = admin.handle.peers();
        self.counter(
            "cartwheel_peer_sent_bytes_total",
            "Bytes sent to peers, headers included, by destination",
        );
        for sent in peers.sent() {
            self.with(
                &[("traffic", sent.traffic.name()), ("dc", sent.dc)],
                sent.bytes,
            );
        }
        self.counter(
            "cartwheel_peer_sent_packets_total",
            "Packets sent to peers, by destination",
        );
        for sent in peers.sent() {
            self.with(
                &[("traffic", sent.traffic.name()), ("dc", sent.dc)],
                sent.packets,
            );
        }
        self.counter(
            "cartwheel_peer_dropped_total",
            "Messages and packets that went no further",
        );
        for reason in Dropped::ALL {
            self.with(&[("reason", reason.name())], peers.dropped(reason));
        }
        self.counter(
            "cartwheel_peer_paths_narrowed_total",
            "Times that a path was found to drop large datagrams",
        )
        .is(peers.narrowings());
        self.gauge("cartwheel_peer_links", "Peers to which a link is up")
            .is(peers.links_up());
        self.gauge("cartwheel_peer_streams", "Open TCP connections with peers")
            .is(peers.connections());
        self.counter(
            "cartwheel_peer_handshakes_total",
            "Handshake messages that took public-key work",
        )
        .is(peers.handshakes());
        self.counter(
            "cartwheel_peer_resumptions_total",
            "Times that a link came back with no handshake",
        )
        .is(peers.resumptions());
        self.counter(
            "cartwheel_peer_link_resets_total",
            "Times that messages to a peer may have been lost",
        )
        .is(peers.resets());
        self.gauge(
            "cartwheel_peer_queued_bytes",
            "Bytes waiting to be written to peers",
        )
        .is(peers.queued_bytes());
    }

    fn disk(&mut self, admin: &Admin) {
        let stats = admin.handle.storage().stats();
        for (name, help, value) in [
            (
                "table_bytes",
                "Size of the engine's table files",
                stats.table_bytes,
            ),
            (
                "write_buffer_bytes",
                "Memory in the engine's write buffers",
                stats.write_buffer_bytes,
            ),
            (
                "cache_bytes",
                "Memory in the engine's block cache, with indexes and filters",
                stats.cache_bytes,
            ),
            (
                "index_bytes",
                "Memory that the engine's open tables take outside its cache",
                stats.index_bytes,
            ),
            (
                "pending_compaction_bytes",
                "Bytes that compaction has yet to rewrite",
                stats.pending_compaction_bytes,
            ),
        ] {
            self.gauge(&format!("cartwheel_disk_{name}"), help)
                .is(value);
        }
        self.gauge(
            "cartwheel_disk_kept_originals",
            "Folders that a salvage could not read in full, which are not erased until the node has caught up",
        )
        .is(admin.handle.storage().kept_originals().len() as u64);
        self.counter(
            "cartwheel_disk_committed_bytes_total",
            "Bytes written to the log, in whole pages",
        )
        .is(stats.committed_bytes);
        self.counter(
            "cartwheel_disk_stalled_commits_total",
            "Batches that waited for a full write buffer",
        )
        .is(stats.stalled_commits);
        if let Ok(volume) = rustix::fs::statvfs(&admin.data_dir) {
            self.gauge(
                "cartwheel_disk_free_bytes",
                "Room left on the data directory's file system",
            )
            .is(volume.f_bavail * volume.f_frsize);
            self.gauge(
                "cartwheel_disk_size_bytes",
                "Size of the data directory's file system",
            )
            .is(volume.f_blocks * volume.f_frsize);
        }
    }

    fn process(&mut self, admin: &Admin) {
        self.counter(
            "cartwheel_log_lines_dropped_total",
            "Lines left out of the log because writing it was too slow",
        )
        .is(admin.dropped_log_lines.dropped_lines());
        let cpu = clock_gettime(ClockId::ProcessCPUTime);
        self.counter("process_cpu_seconds_total", "User and system CPU time")
            .is(cpu.tv_sec as f64 + cpu.tv_nsec as f64 / 1e9);
        self.gauge(
            "process_start_time_seconds",
            "When the node started, in Unix time",
        )
        .is(admin
            .started_at
            .duration_since(UNIX_EPOCH)
            .unwrap_or_default()
            .as_secs());
        let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
        let field = |name| {
            status
                .lines()
                .find_map(|line| line.strip_prefix(name))?
                .split_whitespace()
                .next()
        };
        if let Some(Ok(kib)) = field("VmRSS:").map(str::parse::<u64>) {
            self.gauge("process_resident_memory_bytes", "Resident memory")
                .is(kib * 1024);
        }
        if let Ok(files) = std::fs::read_dir("/proc/self/fd") {
            self.gauge("process_open_fds", "Open file descriptors")
                .is(files.count());
        }
        if let Some(most) = getrlimit(Resource::Nofile).current {
            self.gauge("process_max_fds", "The limit on open file descriptors")
                .is(most);
        }
    }

    fn counter(&mut self, name: &str, help: &str) -> &mut Self {
        self.family(name, "counter", help)
    }

    fn gauge(&mut self, name: &str, help: &str) -> &mut Self {
        self.family(name, "gauge", help)
    }

    fn family(&mut self, name: &str, kind: &str, help: &str) -> &mut Self {
        _ = writeln!(self.text, "# HELP {name} {help}\n# TYPE {name} {kind}");
        self.name = name.into();
        self
    }

    fn is(&mut self, value: impl Display) {
        _ = writeln!(self.text, "{} {value}", self.name);
    }

    /// Label values need no escaping: they are our own words, or names that `check_name` has passed.
    fn with(&mut self, labels: &[(&str, &str)], value: impl Display) -> &mut Self {
        let labels: Vec<_> = labels
            .iter()
            .map(|(label, text)| format!("{label}=\"{text}\""))
            .collect();
        _ = writeln!(self.text, "{}{{{}}} {value}", self.name, labels.join(","));
        self
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::task::{Context, Poll, Waker};
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_flood_of_requests_shares_pages_and_none_gets_one_from_before_it_came() {
        let (latest, made) = (LatestPage::default(), Cell::new(0));
        let make = async || {
            made.set(made.get() + 1);
            let number = made.get();
            tokio::task::yield_now().await;
            Ok::<_, ()>(number.to_string())
        };
        let mut context = Context::from_waker(Waker::noop());
        let mut flood = Vec::from_iter((0..1000).map(|_| Box::pin(latest.get(make()))));
        for request in &mut flood {
            assert!(request.as_mut().poll(&mut context).is_pending());
        }
        // So that even a coarse clock has moved.
        std::thread::sleep(Duration::from_millis(20));
        let pages = Vec::from_iter(flood.iter_mut().map(|request| {
            loop {
                if let Poll::Ready(page) = request.as_mut().poll(&mut context) {
                    break page.unwrap();
                }
            }
        }));
        assert_eq!(made.get(), 2);
        assert!(pages[1..].iter().all(|page| page == "2"));
    }
}
