//! `cartwheel node`: puts a node's parts together, and runs it until it is told to stop or has left.

mod args;
mod cluster_source;
mod credential;
mod datacenter;
mod latest_file;
mod logging;
mod no_member;
mod own_address;
mod rejection;
pub mod settings;
mod successor;

use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use cartwheel_admin::BACKUP_ID_FILE;
use cartwheel_api::Listeners;
use cartwheel_protocol::{Ports, Settings};
use cartwheel_ring::Member;
use cartwheel_runtime::{
    Departure, Driver, FoundingNote, Handle, Parts, QuorumNote, Rhythm, Sockets, succession,
};
use cartwheel_storage::{Identity, Storage};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

pub use self::args::Args;
use self::cluster_source::ClusterSource;
use self::latest_file::LatestClusterFile;
use self::logging::Log;
pub use self::no_member::NoMember;
use self::no_member::Reason;
use self::rejection::{OwnAddresses, Suspicion};

/// How long a stopping node stays, after its last client, to get its last writes to their other owners.
const LINGER: Duration = Duration::from_millis(200);
/// After this long, a node that is in no cluster yet opens its ports, so that an operator can ask it why.
const SEED_PATIENCE: Duration = Duration::from_secs(2);
/// Ports are promised within five seconds of the start, however much of that the disk and the peers have taken.
static OPEN_BY: LazyLock<Instant> = LazyLock::new(|| Instant::now() + Duration::from_millis(4500));
const FOUNDING_REMINDER: Duration = Duration::from_secs(15);

pub fn run(args: Args) -> Result<()> {
    LazyLock::force(&OPEN_BY);
    let log = logging::start(&args);
    ensure_no_backup(&args.data_dir)?;
    if let Some(name) = run_in_cluster(&args, &log, true)? {
        succession::note(&args.data_dir, Some(&name))
            .context("cannot note the restored cluster")?;
        run_in_cluster(&args, &log, false)?;
    }
    tracing::info!("stopped");
    Ok(())
}

/// If it `may_pass_on`, it ends early with the name of a restored cluster that has taken this one's place.
fn run_in_cluster(args: &Args, log: &Log, may_pass_on: bool) -> Result<Option<String>> {
    let source = ClusterSource::of(args);
    source.adopt_directory()?;
    let cluster = source.load()?;
    let (name, dc) = (&args.name, &args.dc);
    datacenter::check(args, &cluster)?;
    // A node has a few connections for each peer, and one for each client.
    _ = rlimit::increase_nofile_limit(u64::MAX);

    let sockets = Sockets::bind(args.peer_addr).with_context(|| {
        format!(
            "cannot listen for peers at {}; choose another --peer-addr",
            args.peer_addr
        )
    })?;
    let mut peer_addr = own_address::find(args, sockets.addr())?;
    let listen = |peer_addr: SocketAddr| -> Result<(Listeners, Member)> {
        let listeners = Listeners::bind(args.clients.clone())?;
        listeners.overflow_into(&args.data_dir);
        let (http_addr, redis_addr) = listeners.advertised(peer_addr.ip());
        let me = Member {
            peer_addr: peer_addr.to_string(),
            http_addr,
            redis_addr,
            machine: args
                .machine
                .clone()
                .unwrap_or_else(|| peer_addr.ip().to_string()),
            rack: args.rack.clone(),
            ..Member::new(name, dc)
        };
        Ok((listeners, me))
    };
    let (listeners, me) = listen(peer_addr)?;
    let identity = Identity {
        cluster_id: cluster.identity(),
        node_name: name.clone(),
    };
    let storage = Storage::open(&args.data_dir, identity, args.storage())?;
    let key = credential::find(args, &cluster)?;
    tracing::info!(name, dc, cluster = cluster.id, %peer_addr, version = env!("CARGO_PKG_VERSION"), "starting");
    if let Some(warning) = cluster.quorum_warning() {
        tracing::warn!("{warning}");
    }

    let mut seeds = args.seed.clone();
    seeds.sort();
    seeds.dedup();
    let bound_addr = sockets.addr();
    let latest = LatestClusterFile::new(source, cluster.clone());
    if cluster.restored_as.is_some() {
        // A new data directory can take its own file only now.
        latest.reload();
    }
    let authority = cluster.authority(&args.cluster)?;
    let answerer = succession::is_noted(&args.data_dir, &cluster).then(|| latest.clone());
    let answerer = answerer.map(|latest| succession::answerer(move || latest.get()));
    let parts = |sockets: Sockets, me: &Member| Parts {
        cluster: latest.get(),
        key: key.clone(),
        readmit: credential::readmit(args, &cluster, &key),
        settings: Settings {
            authority: authority.clone(),
            ..args.settings(&cluster, me.clone())
        },
        seeds: seeds.clone(),
        was_founded_before: FoundingNote::is_written(&args.cluster, &cluster),
        quorum_note: QuorumNote::beside(&args.cluster, cluster.identity()),
        founding_note: FoundingNote::if_unwritten(&args.cluster, &cluster),
        sockets: sockets.answering(answerer.clone()),
        storage: storage.clone(),
        scrub: args.scrub(),
        rhythm: Rhythm::default(),
    };
    let run = |parts: Parts, listeners| {
        parts
            .rhythm
            .runtime()?
            .block_on(serve(args, parts, listeners, log, &latest, may_pass_on))
    };
    let bind_again = || Sockets::bind(bound_addr).context("cannot listen for peers again");
    let mut ending = run(parts(sockets, &me), Some(listeners))?;
    while let Ending::Readmitted | Ending::Moved(_) = ending {
        if let Ending::Moved(addr) = ending {
            peer_addr = addr;
        }
        latest.reload();
        let (listeners, me) = listen(peer_addr)?;
        ending = run(parts(bind_again()?, &me), Some(listeners))?;
    }
    if ending == Ending::Replaced {
        latest.reload();
        let mut parts = parts(bind_again()?, &me);
        parts.settings.is_executor = true;
        ending = run(parts, None)?;
    }
    match ending {
        Ending::NoMember(reason) => Err(NoMember {
            name: name.clone(),
            reason,
        }
        .into()),
        Ending::Restored(name) => Ok(Some(name)),
        _ => Ok(None),
    }
}

/// A backup knows its node's name and peers. Started as it is, it would call them and take the name.
fn ensure_no_backup(data_dir: &Path) -> Result<()> {
    ensure!(
        !data_dir.join(BACKUP_ID_FILE).exists(),
        "{} is a backup, and would take its node's place in the cluster that it came from: make a data \
         directory of it with `cartwheel restore`",
        data_dir.display()
    );
    Ok(())
}

/// How a node's loop ended.
#[derive(Debug, PartialEq, Eq)]
enum Ending {
    /// It was told to stop, or to leave.
    Stopped,
    /// It found that another process holds its name. Its disk has yet to be handed over.
    Replaced,
    /// Its disk said that it was no member, but it has joined again since the disk was copied.
    Readmitted,
    /// The name that it advertises has this address now.
    Moved(SocketAddr),
    /// It is in no cluster yet, and a seed says that its cluster has been restored under this name.
    Restored(String),
    /// It was no member when it started, or has found that it was removed.
    NoMember(Reason),
}

async fn serve(
    args: &Args,
    parts: Parts,
    listeners: Option<Listeners>,
    log: &Log,
    latest: &LatestClusterFile,
    may_pass_on: bool,
) -> Result<Ending> {
    let own = OwnAddresses {
        bound: parts.sockets.addr(),
        advertised: parts.settings.me.peer_addr.parse().ok(),
    };
    cartwheel_runtime::generation::watch(args.vmclock.as_deref())
        .context("cannot use --vmclock")?;
    let mut driver = Driver::new(parts)?;
    let handle = driver.handle();
    let suspicion = Suspicion::default();
    tokio::spawn(rejection::watch(
        handle.clone(),
        args.seed.clone(),
        own,
        suspicion.clone(),
    ));
    if let Some(links) = &args.links {
        handle
            .peers()
            .set_links(serde_json::from_str(links).context("--links is not a list of links")?)?;
    }
    let is_executor = listeners.is_none();
    // An executor's name is its successor's.
    let name = args.advertise_peer.clone().filter(|_| !is_executor);
    let moving = tokio::spawn(own_address::stop_on_move(
        name,
        own.bound,
        own.advertised,
        handle.clone(),
    ));
    let mut signals = Vec::new();
    for kind in [SignalKind::terminate(), SignalKind::interrupt()] {
        signals.push(tokio::spawn(stop_on(signal(kind)?, handle.clone())));
    }
    let is_told_to_stop = || signals.iter().any(|it| it.is_finished());
    let new_address = async || {
        let has_moved = moving.is_finished() && !is_told_to_stop();
        has_moved.then_some(moving)?.await.ok()?
    };
    let seeds = Vec::from_iter(args.seed.iter().filter(|_| may_pass_on).cloned());
    let passing_on = tokio::spawn(successor::stop_on_news(
        handle.clone(),
        latest.clone(),
        seeds,
        own.bound,
    ));
    let successor = async || {
        let has_heard = passing_on.is_finished() && !is_told_to_stop();
        has_heard.then_some(passing_on)?.await.ok()?
    };
    tokio::spawn(reload_secrets_on(
        signal(SignalKind::hangup())?,
        latest.clone(),
        handle.clone(),
    ));
    tokio::spawn(explain_founding(handle.clone()));
    tokio::spawn(explain_doubt(handle.clone()));
    if args.stop_with_stdin {
        let handle = handle.clone();
        std::thread::spawn(move || {
            _ = io::copy(&mut io::stdin(), &mut io::sink());
            handle.stop();
        });
    }

    let Some(listeners) = listeners.filter(|_| driver.departure().is_none()) else {
        tracing::warn!(
            departure = ?driver.departure(),
            "this node is no member: it serves no clients, and exits once it has handed everything over"
        );
        driver.run_until(handle.stopping()).await;
        if let Some(revocation) = driver.revocation() {
            return Ok(Ending::NoMember(Reason::Revoked(revocation)));
        }
        if let Some(addr) = new_address().await {
            return Ok(Ending::Moved(addr));
        }
        return Ok(match driver.departure() {
            None => Ending::Readmitted,
            Some(Departure::Replaced) if !is_executor => Ending::Replaced,
            Some(departure) => Ending::NoMember(Reason::Departed(departure)),
        });
    };
    let admin = cartwheel_admin::start(
        &args.name,
        &args.data_dir,
        args.admin.clone(),
        handle.clone(),
        listeners.meters(),
        log.dropped_lines.clone(),
    );
    let feed = cartwheel_api::Feed::start(handle.clone());
    let dc = args.dc.clone();
    let serving = async move {
        (handle.with_node(|node, now| node.set_ports(now, Ports::NotYetOpen))).await?;
        tokio::select! {
            () = handle.stopping() => return anyhow::Ok(()),
            known = datacenter::wait_until_known(&handle, &dc) => known?,
        }
        let may_open = async {
            can_answer_at_once(&handle, &suspicion).await;
            can_answer_cheaply(&handle).await;
        };
        tokio::select! {
            () = handle.stopping() => Ok(()),
            () = may_open => Ok(listeners.serve(handle.clone(), feed, admin).await?),
        }
    };
    driver.run_until(tokio::spawn(serving)).await??;
    driver.run_until(sleep(LINGER)).await;
    if let Some(revocation) = driver.revocation() {
        return Ok(Ending::NoMember(Reason::Revoked(revocation)));
    }
    if let Some(name) = successor().await {
        return Ok(Ending::Restored(name));
    }
    Ok(match driver.departure() {
        Some(Departure::Replaced) => Ending::Replaced,
        Some(Departure::Removed) => Ending::NoMember(Reason::Departed(Departure::Removed)),
        Some(Departure::Left) | None => new_address().await.map_or(Ending::Stopped, Ending::Moved),
    })
}

/// While a node finds out whether another process has its name, it holds requests for so long that clients send them again.
/// So it lets no client in until then. On an empty disk it must hear from a seed to know. Reads would likewise wait until
/// every member has said what it holds, or is silent. And a node in no cluster must first know whether its seeds reject it.
async fn can_answer_at_once(handle: &Handle, suspicion: &Suspicion) {
    let began = Instant::now();
    loop {
        let has_waited = began.elapsed() >= SEED_PATIENCE && !suspicion.is_pending();
        let is_settled = handle.with_node(move |node, _| {
            node.rival().is_none() && (node.is_founded() || has_waited) && node.has_heard_all()
        });
        if is_settled.await.unwrap_or(true) {
            return;
        }
        sleep(Duration::from_millis(10)).await;
    }
}

/// A node that restarts in a busy cluster first catches up.
async fn can_answer_cheaply(handle: &Handle) {
    let mut explain_at = Some(Instant::now() + Duration::from_secs(1));
    while Instant::now() < *OPEN_BY
        && let Ok(false) = handle.with_node(|node, now| node.may_open_ports(now)).await
    {
        if explain_at.take_if(|it| *it <= Instant::now()).is_some() {
            tracing::info!(
                "the cluster is busy, so this node catches up before it opens its ports"
            );
        }
        sleep(Duration::from_millis(10)).await;
    }
}

async fn stop_on(mut signal: Signal, handle: Handle) {
    signal.recv().await;
    tracing::info!("stopping, once the requests under way are answered");
    handle.stop();
}

async fn reload_secrets_on(mut signal: Signal, latest: LatestClusterFile, handle: Handle) {
    while signal.recv().await.is_some() {
        let latest = latest.clone();
        if let Ok(Some(file)) = spawn_blocking(move || latest.reload()).await {
            handle.peers().set_secrets(&file.secrets());
            handle.context_keys().replace(file.signer());
            tracing::info!(
                secrets = file.secrets().len(),
                "read the cluster's secrets again"
            );
        }
    }
}

/// A node with the wrong file or the wrong seeds is met with silence, so it says what to look at.
async fn explain_founding(handle: Handle) {
    sleep(FOUNDING_REMINDER).await;
    while let Ok(status) = handle.with_node(|node, _| node.status()).await
        && !status.founded
    {
        tracing::warn!(
            members = status.members.len(),
            "not part of a cluster yet: every data center needs its nodes, and the seeds must \
             be up, reachable by UDP and TCP, and have this cluster file, and this node needs a credential"
        );
        sleep(4 * FOUNDING_REMINDER).await;
    }
}

/// A node that ignores what its peers say of other members would otherwise do so in silence.
async fn explain_doubt(handle: Handle) {
    let mut was_in_doubt = false;
    while let Ok(is_in_doubt) = handle
        .with_node(|node, _| node.is_founded() && !node.is_informed())
        .await
    {
        if was_in_doubt && is_in_doubt {
            tracing::warn!(
                "this node may have missed a removal, so it takes news of joins only from its seeds: most of \
                 them must answer it, or most of the members; if they are gone for good, start it with other seeds"
            );
        }
        was_in_doubt = is_in_doubt;
        sleep(2 * FOUNDING_REMINDER).await;
    }
}
