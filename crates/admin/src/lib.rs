//! What an operator sees and does, through any node: the admin API, the metrics and the dashboard.
//!
//! Whatever concerns the whole cluster is done by the node that was asked, which calls the roll of
//! the members (`roll_call`). So there is no monitoring node, and nothing is sent while nobody looks.

pub mod api;
mod backup;
mod bad_sectors;
pub mod bucket;
mod dashboard;
mod datacenters;
mod dismissals;
mod forecast;
mod health;
mod history;
mod hung_disk;
mod members;
mod metrics;
mod orders;
mod originals;
mod overview;
mod quorums;
mod replicas;
mod report;
mod roll_call;
mod saving;
mod stopping;
mod upgrade;
mod uploads;
mod volumes;

use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

use cartwheel_api::Meters;
use cartwheel_api::http::Problem;
use cartwheel_ring::{Datacenters, Members, Verb};
use cartwheel_runtime::Handle;
use tracing_appender::non_blocking::ErrorCounter;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub use backup::{
    BACKUP_ID_CHECK_FILE, BACKUP_ID_FILE, BACKUP_TIME_FILE, COVERAGE_FILE, check_backup_name,
    create_whole,
};

#[derive(Debug, Clone, clap::Args)]
#[group(id = "admin")]
#[command(next_help_heading = "Operating")]
pub struct Options {
    /// Where `cartwheel backup` puts this node's copies [default: backups, in the data directory]
    #[arg(long, value_name = "DIR")]
    pub backup_dir: Option<PathBuf>,
    // Gains backups that outlive the machine, with nothing to copy by hand. Off because it needs a bucket. Turn it on in
    // production. See journal/backups-in-buckets.md.
    /// Put each copy in s3://BUCKET/PATH or file:///PATH instead, sending only what is new. S3's settings are the usual AWS_ variables
    #[arg(long, value_name = "URL", value_parser = bucket::parse_url)]
    pub backup_url: Option<url::Url>,
    /// For how long a few sectors must fail to be read before the node does without them, if the other owners vote
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    pub bad_sector_after: u64,
    // Gains cuts and delays without root; there is nothing to measure. Off because one admin request could then cut a
    // node off. Turn it on for tests, and never in production. See journal/fault-runs.md.
    /// Let the admin API delay, drop and cut what this node sends to its peers. For tests only
    #[arg(long)]
    pub allow_faults: bool,
}

struct Admin {
    name: String,
    handle: Handle,
    clients: Meters,
    dropped_log_lines: ErrorCounter,
    data_dir: PathBuf,
    backup_dir: PathBuf,
    uploads: Option<uploads::Uploads>,
    /// Its sender is dropped when the node stops, which ends a backup's work on other threads.
    running: tokio::sync::watch::Receiver<()>,
    last_backup: uploads::LastBackup,
    allow_faults: bool,
    started: Instant,
    started_at: SystemTime,
    calls: roll_call::Calls,
    accepting_loss: tokio::sync::Mutex<()>,
    gathered: Arc<tokio::sync::Mutex<overview::Gathered>>,
    stoppable: stopping::LatestAnswer,
    metrics: metrics::LatestPage,
    samples: Mutex<history::Samples>,
    history_last_asked: tokio::sync::Mutex<tokio::time::Instant>,
    backups: Mutex<backup::Backups>,
    disk_hangs: AtomicBool,
}

/// Starts answering other nodes' roll calls, and returns the routes for the HTTP listener, which
/// checks credentials and origins. Must be called once, within the node's tokio runtime.
pub fn start(
    name: &str,
    data_dir: &Path,
    options: Options,
    handle: Handle,
    clients: Meters,
    dropped_log_lines: ErrorCounter,
) -> OpenApiRouter {
    let (alive, running) = tokio::sync::watch::channel(());
    let admin = Arc::new(Admin {
        name: name.into(),
        uploads: options.backup_url.map(|url| uploads::Uploads {
            url,
            cluster: handle.cluster().full_name(),
            node: name.into(),
            partitions: handle.cluster().partitions as u16,
            turn: Mutex::default(),
            running: running.clone(),
            is_unpruned: AtomicBool::default(),
        }),
        running,
        last_backup: uploads::LastBackup::in_directory(data_dir),
        handle,
        clients,
        dropped_log_lines,
        data_dir: data_dir.into(),
        backup_dir: options
            .backup_dir
            .unwrap_or_else(|| data_dir.join("backups")),
        allow_faults: options.allow_faults,
        started: Instant::now(),
        started_at: SystemTime::now(),
        calls: roll_call::Calls::new(),
        accepting_loss: Default::default(),
        gathered: Arc::default(),
        stoppable: Arc::default(),
        metrics: metrics::LatestPage::default(),
        samples: Mutex::default(),
        history_last_asked: tokio::time::Instant::now().into(),
        backups: Mutex::default(),
        disk_hangs: AtomicBool::default(),
    });
    let handle = admin.handle.clone();
    tokio::spawn(async move {
        handle.stopping().await;
        drop(alive);
    });
    // A backup directory that hangs must keep the node neither from starting nor from stopping.
    let (backup_dir, node) = (admin.backup_dir.clone(), admin.name.clone());
    let started_at = admin.started_at;
    std::thread::spawn(move || backup::delete_drafts(&backup_dir, &node, started_at));
    tokio::spawn(admin.clone().hear_asides());
    tokio::spawn(admin.clone().keep_history());
    let patience = Duration::from_secs(options.bad_sector_after);
    tokio::spawn(admin.clone().mind_bad_sectors(patience));
    tokio::spawn(admin.clone().mind_originals());
    tokio::spawn(admin.clone().watch_syncs());
    OpenApiRouter::new()
        .routes(routes!(metrics::metrics))
        .routes(routes!(members::status))
        .routes(routes!(overview::overview))
        .routes(routes!(history::history))
        .routes(routes!(members::preview))
        .routes(routes!(members::preview_machine))
        .routes(routes!(stopping::can_stop))
        .routes(routes!(stopping::stoppable))
        .routes(routes!(datacenters::add))
        .routes(routes!(datacenters::retire))
        .routes(routes!(volumes::give_up))
        .routes(routes!(dismissals::draft))
        .routes(routes!(dismissals::leave))
        .routes(routes!(dismissals::remove))
        .routes(routes!(replicas::cart_replicas))
        .routes(routes!(replicas::object_replicas))
        .routes(routes!(orders::start_repair))
        .routes(routes!(orders::accept_loss))
        .routes(routes!(orders::settle))
        .routes(routes!(orders::retune))
        .routes(routes!(orders::prepare_backup))
        .routes(routes!(orders::cut))
        .routes(routes!(orders::back_up))
        .routes(routes!(orders::note_coverage))
        .routes(routes!(upgrade::releases))
        .routes(routes!(upgrade::finish_upgrade))
        .routes(routes!(orders::links, orders::set_links))
        .with_state(admin)
        .merge(dashboard::router().into())
}

impl Admin {
    fn datacenters(&self, members: &Members) -> Datacenters {
        Datacenters::new(&self.handle.cluster().layout(), members)
    }

    fn shape(&self, datacenters: &Datacenters) -> api::Shape {
        let (file, terms) = (self.handle.cluster(), datacenters.terms());
        let (r, w) = datacenters.quorums((file.r, file.w));
        // Until a data center is retired, earlier writes count on its copies.
        let is_retiring = datacenters
            .change()
            .is_some_and(|it| it.verb == Verb::Retire);
        api::Shape {
            cluster: file.id.clone(),
            cluster_in_full: Some(file.full_name()),
            replicas: if is_retiring {
                terms.seats
            } else {
                terms.replicas
            },
            r: r + usize::from(terms.extra.votes),
            w,
            partitions: file.partitions,
        }
    }
}

/// The handlers share a thread with the node, so whatever takes milliseconds is done elsewhere.
async fn off_thread<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, Problem> {
    let outcome = tokio::task::spawn_blocking(work).await;
    outcome.map_err(|_| cartwheel_runtime::Stopped.into())
}
