//! How everything else in the process reaches the node.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use cartwheel_protocol::{MessagesSent, Node, PauseDetector, PauseEpoch, Reply, Request, Time};
use cartwheel_ring::NodeId;
use cartwheel_storage::Storage;
use cartwheel_transport::Control;
use tokio::sync::{mpsc, oneshot, watch};

use crate::barrier::{Barrier, CutJob, PendingCut};
use crate::door::{Door, Doorkeeper, Reservation, Room, Stopped};
use crate::meter::Meter;
use crate::{ClusterFile, ContextKeys, Level, clock};

const MAX_WAITING_ERRANDS: usize = 1024;
/// Further asides are dropped.
const MAX_WAITING_ASIDES: usize = 1024;

/// What an operator is told about a node that [is rejected](Handle::is_rejected).
pub const REJECTED: &str = "a peer is listening, but none on another machine talks to this node. Most likely they reject it: compare its \
    cluster file, keys and version with theirs, and read their logs. If they were restored from a backup and this node is new, \
    restart it with --restored-as and keep its data. Otherwise UDP is blocked, or the machines are overloaded";

/// Cheap to clone, and usable from any thread.
#[derive(Clone)]
pub struct Handle(Arc<Shared>);

struct Shared {
    door: Arc<Door>,
    errands: mpsc::Sender<Errand>,
    asides: Mutex<[Option<mpsc::Receiver<Aside>>; 3]>,
    stopping: watch::Sender<bool>,
    meter: Mutex<Meter>,
    is_name_contested: AtomicBool,
    is_rejected: AtomicBool,
    replicas: Arc<AtomicUsize>,
    /// As of the end of the driver's last poll.
    pauses: Mutex<PauseDetector>,
    last_pause: watch::Sender<PauseEpoch>,
    context_keys: ContextKeys,
    cluster: ClusterFile,
    level: Level,
    storage: Storage,
    peers: Control,
}

/// A message between two nodes, which no protocol sees, and the node at its other end.
pub type Aside = (NodeId, Bytes);

/// Whom an aside is for. It is the first byte on the wire.
#[derive(Clone, Copy)]
pub enum Topic {
    Admin,
    Feed,
    /// From level 13.
    Proxies,
}

type Work = dyn FnOnce(&mut Node, Time) + Send;

pub(crate) enum Errand {
    Run(Box<Work>),
    ReadMessagesSent(oneshot::Sender<MessagesSent>),
    Send(Aside),
    Cut(CutJob),
}

/// The driver's ends of a handle's channels.
pub(crate) struct Mailbox {
    pub door: Doorkeeper,
    pub errands: mpsc::Receiver<Errand>,
    /// By [`Topic`].
    pub asides: [mpsc::Sender<Aside>; 3],
}

impl Handle {
    pub(crate) fn new(
        cluster: ClusterFile,
        level: Level,
        storage: Storage,
        peers: Control,
        pauses: PauseDetector,
    ) -> (Self, Mailbox) {
        let (door, keeper) = Door::open();
        let (to_errands, errands) = mpsc::channel(MAX_WAITING_ERRANDS);
        let [admin, feed, proxies] = [(); 3].map(|()| mpsc::channel(MAX_WAITING_ASIDES));
        let asides = [admin.0, feed.0, proxies.0];
        let shared = Shared {
            door,
            errands: to_errands,
            asides: Mutex::new([Some(admin.1), Some(feed.1), Some(proxies.1)]),
            stopping: watch::Sender::new(false),
            meter: Mutex::default(),
            is_name_contested: AtomicBool::default(),
            is_rejected: AtomicBool::default(),
            replicas: Arc::default(),
            pauses: Mutex::new(pauses),
            last_pause: watch::Sender::default(),
            context_keys: ContextKeys::new(cluster.signer()),
            cluster,
            level,
            storage,
            peers,
        };
        (
            Self(Arc::new(shared)),
            Mailbox {
                door: keeper,
                errands,
                asides,
            },
        )
    }

    /// Room for one request, if there is some now and nobody is waiting for it.
    pub fn room(&self) -> Option<Room<'_>> {
        self.0.door.room()
    }

    /// Waits, in turn, until there is room for so many requests. None if the node has stopped.
    pub fn reserve(&self, count: usize) -> impl Future<Output = Reservation> + use<> {
        self.0.door.clone().reserve(count)
    }

    pub fn rooms(&self, reservation: Reservation) -> Vec<Room<'_>> {
        self.0.door.rooms(reservation)
    }

    /// Waits, in turn, until there is room for the request, and then for its reply.
    pub async fn call(&self, request: Request) -> Result<Reply, Stopped> {
        let since = clock::now();
        let room = self.rooms(self.reserve(1).await).pop().ok_or(Stopped)?;
        room.submit_as_of(since, request).await
    }

    /// Runs `work` between two of the node's events, even if it is backlogged. The node waits meanwhile.
    pub async fn with_node<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Node, Time) -> T + Send + 'static,
    ) -> Result<T, Stopped> {
        let (reply, result) = oneshot::channel();
        let errand = Errand::Run(Box::new(|node, now| _ = reply.send(work(node, now))));
        self.0.errands.send(errand).await.map_err(|_| Stopped)?;
        result.await.map_err(|_| Stopped)
    }

    /// Cuts the node's disk for a backup. Once this returns, nothing that the cut lacks is reported as on disk, until the
    /// barrier is lifted or its `life` is over.
    pub async fn cut_disk(&self, life: Duration) -> Result<(Barrier, PendingCut), Stopped> {
        let (barrier, cut, job) = Barrier::new(life);
        (self.0.errands.send(Errand::Cut(job)).await).map_err(|_| Stopped)?;
        // Errands are run in order, so the writer has the job by then.
        self.with_node(|_, _| (barrier, cut)).await
    }

    /// What the node has sent to its peers so far, by kind of message.
    pub async fn messages_sent(&self) -> Result<MessagesSent, Stopped> {
        let (reply, result) = oneshot::channel();
        self.0
            .errands
            .send(Errand::ReadMessagesSent(reply))
            .await
            .map_err(|_| Stopped)?;
        result.await.map_err(|_| Stopped)
    }

    pub fn with_meter<T>(&self, work: impl FnOnce(&mut Meter, Time) -> T) -> T {
        work(&mut self.meter(), clock::now())
    }

    pub(crate) fn meter(&self) -> MutexGuard<'_, Meter> {
        self.0.meter.lock().unwrap()
    }

    /// How many requests wait for the node to take them on. Beyond a bound their senders wait instead.
    pub fn waiting_requests(&self) -> usize {
        self.0.door.waiting_requests()
    }

    /// N, which changes with the data centers.
    pub fn replicas(&self) -> &Arc<AtomicUsize> {
        &self.0.replicas
    }

    pub(crate) fn show_replicas(&self, node: &Node) {
        let replicas = node.ring().datacenters().terms().replicas;
        self.0.replicas.store(replicas, Relaxed);
    }

    /// Whether requests are waiting for the node to find out if another process holds its name.
    pub fn is_name_contested(&self) -> bool {
        self.0.is_name_contested.load(Relaxed)
    }

    pub(crate) fn show_name_contested(&self, is_contested: bool) {
        self.0.is_name_contested.store(is_contested, Relaxed);
    }

    /// Whether the node reaches no other machine's member although one is listening. [`REJECTED`] explains it.
    pub fn is_rejected(&self) -> bool {
        self.0.is_rejected.load(Relaxed)
    }

    pub fn show_rejected(&self, is_rejected: bool) {
        self.0.is_rejected.store(is_rejected, Relaxed);
    }

    /// Two of these differ if the process was paused between the calls, for about a third of a second or more.
    /// The pause shows at once, even if the caller has woken before the node.
    pub fn pause_epoch(&self) -> PauseEpoch {
        self.0.pauses.lock().unwrap().epoch_at(clock::now())
    }

    /// Returns once [`Self::pause_epoch`] has moved on from `seen`.
    pub async fn pause_after(&self, seen: PauseEpoch) {
        _ = self
            .0
            .last_pause
            .subscribe()
            .wait_for(|epoch| *epoch > seen)
            .await;
    }

    pub(crate) fn announce_pause(&self, epoch: PauseEpoch) {
        self.0.last_pause.send_replace(epoch);
    }

    pub(crate) fn show_pauses(&self, pauses: PauseDetector) {
        *self.0.pauses.lock().unwrap() = pauses;
    }

    /// Sends bytes to a member's [`Self::asides`], which may be this node's. They may be lost.
    pub fn send_aside(&self, topic: Topic, to: NodeId, bytes: &[u8]) {
        let bytes = [&[topic as u8], bytes].concat().into();
        _ = self.0.errands.try_send(Errand::Send((to, bytes)));
    }

    /// What members send aside to this node. There is one receiver, for the first caller.
    pub fn asides(&self, topic: Topic) -> Option<mpsc::Receiver<Aside>> {
        self.0.asides.lock().unwrap()[topic as usize].take()
    }

    /// Asks the process to finish what it is doing and exit.
    pub fn stop(&self) {
        self.0.stopping.send_replace(true);
    }

    /// Returns once the process has been asked to stop, or the node has left the cluster.
    pub async fn stopping(&self) {
        _ = self
            .0
            .stopping
            .subscribe()
            .wait_for(|stopping| *stopping)
            .await;
    }

    /// The cluster file as it was when the node started.
    pub fn cluster(&self) -> &ClusterFile {
        &self.0.cluster
    }

    pub fn context_keys(&self) -> &ContextKeys {
        &self.0.context_keys
    }

    pub fn level(&self) -> &Level {
        &self.0.level
    }

    pub fn storage(&self) -> &Storage {
        &self.0.storage
    }

    pub fn peers(&self) -> &Control {
        &self.0.peers
    }
}
