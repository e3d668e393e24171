//! Whether this node's reads are, as a rule, not degraded. If they are, its clients are better off in another data center.
//!
//! Counting the owners in reach finds a cut soonest. But an owner in reach may have no vote, or a link too thin for an answer. So
//! while anyone keeps asking, the node also makes strict reads of some keys that do not exist. One that is only slow counts for nothing.

use std::convert::Infallible;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use cartwheel_protocol::{Node, Read, Reply, Request};
use cartwheel_ring::{Key, Space};
use cartwheel_runtime::{Handle, Stopped};
use futures_util::future::join_all;
use tokio::sync::Mutex;
use tokio::time::sleep;

const LOOK: Duration = Duration::from_millis(300);
const WATCHED_FOR: Duration = Duration::from_mins(2);
const BETWEEN_TRIALS: Duration = Duration::from_secs(1);
/// If a quarter of all keys cannot be read, over half of so many cannot at one node in 130.
const TRIAL_KEYS: usize = 16;

#[derive(Default)]
pub struct ReadCheck {
    latest: Mutex<Option<Asked>>,
    has_failed_its_trial: AtomicBool,
}

struct Asked {
    at: Instant,
    /// A cluster client asks once, as it connects.
    is_repeated: bool,
    reaches_owners: bool,
}

impl ReadCheck {
    /// Anyone may ask, so the node is asked only now and then.
    pub async fn passes(&self, handle: &Handle) -> Result<bool, Stopped> {
        let mut latest = self.latest.lock().await;
        let reaches_owners = match &*latest {
            Some(asked) => asked.reaches_owners,
            None => handle.with_node(Node::can_read_most_keys).await?,
        };
        *latest = Some(Asked {
            at: Instant::now(),
            is_repeated: latest.is_some(),
            reaches_owners,
        });
        Ok(reaches_owners && !self.has_failed_its_trial.load(Relaxed))
    }

    /// Keeps that answer up to date while anyone asks for it, since a cut is found only by asking the other side.
    pub async fn watch(&self, handle: &Handle) -> Result<Infallible, Stopped> {
        tokio::select! {
            end = self.count_owners(handle) => end,
            end = self.try_reads(handle) => end,
        }
    }

    async fn count_owners(&self, handle: &Handle) -> Result<Infallible, Stopped> {
        loop {
            sleep(LOOK).await;
            let mut latest = self.latest.lock().await;
            latest.take_if(|it| it.at.elapsed() > WATCHED_FOR);
            if let Some(asked) = &mut *latest {
                asked.reaches_owners = handle.with_node(Node::can_read_most_keys).await?;
            }
        }
    }

    async fn try_reads(&self, handle: &Handle) -> Result<Infallible, Stopped> {
        // Each node keeps to keys of its own, so that it asks the same few peers, and makes no key hot.
        let key = |_| Key::new(Space::Cart, &rand::random::<[u8; 16]>()[..]).expect("it is short");
        let keys: [Key; TRIAL_KEYS] = std::array::from_fn(key);
        let is_refused = async |key: &Key| {
            let read = Read {
                strict: true,
                only_shows: true,
                ..Read::of(key.clone())
            };
            let reply = handle.call(Request::Read(read.into())).await;
            matches!(reply, Ok(Reply::Refused(_)))
        };
        loop {
            let is_due = (self.latest.lock().await.as_ref())
                .is_some_and(|it| it.is_repeated && it.reaches_owners);
            let trials = keys.iter().filter(|_| is_due).map(&is_refused);
            let refused = join_all(Vec::from_iter(trials)).await;
            let has_failed = 2 * refused.iter().filter(|it| **it).count() > TRIAL_KEYS;
            self.has_failed_its_trial.store(has_failed, Relaxed);
            sleep(if is_due { BETWEEN_TRIALS } else { LOOK }).await;
        }
    }
}
