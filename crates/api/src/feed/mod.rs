//! The change feed.
//!
//! While it has a reader, every node lists the carts that change in its own copy. A [`cursor`] is a place in each member's list.
//! For a [`page`], a node asks the members what follows, and then reads each cart that they name. So the last entry for a cart is
//! followed by a read that shows its last state, and no list has to be in any order with another.
//!
//! The members' [`keeper`]s answer, and bound their lists. All of it travels aside of the protocols, and with no reader nothing is sent.

mod cursor;
mod heirs;
mod keeper;
mod losses;
mod page;

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use cartwheel_causal::Timestamp;
use cartwheel_protocol::Fate;
use cartwheel_ring::{Key, NodeId};
use cartwheel_runtime::{Handle, Topic};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, mpsc};

use self::cursor::Position;
pub(crate) use self::cursor::{Cursor, Shard};
pub(crate) use self::page::{Named, Trouble};

/// Further questions get no answer, and are asked again for a later page.
const MAX_WAITING_QUESTIONS: usize = 256;
/// Further leavers get no answer, and ask another member.
const MAX_WAITING_BEQUESTS: usize = 8;
/// Further requests wait, since the answers for a page may take 3 MiB.
const PAGES_AT_ONCE: usize = 16;

/// A node's part in the change feed.
pub struct Feed {
    handle: Handle,
    /// When the last reader that this node has heard of will have been away too long.
    wanted_until: Mutex<Instant>,
    calls: Mutex<HashMap<u64, mpsc::Sender<(NodeId, Answer)>>>,
    pages: Semaphore,
}

#[derive(Serialize, Deserialize)]
enum Aside {
    Question(u64, Question),
    Answer(u64, Answer),
    /// There is a reader for so long.
    Wanted(Duration),
    /// It is answered once it is on disk.
    Bequest(u64, heirs::Bequest),
}

#[derive(Serialize, Deserialize)]
struct Question {
    from: Start,
    shard: Shard,
    limit: usize,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Start {
    Now,
    /// The member is new to the reader.
    Beginning,
    After(Position),
}

#[derive(Serialize, Deserialize)]
struct Answer {
    /// Changes may be missing before these.
    has_gap: bool,
    began: Position,
    changes: Vec<Change>,
    reached: Position,
    is_drained: bool,
}

#[derive(Serialize, Deserialize)]
struct Change {
    position: Position,
    time: Timestamp,
    key: Key,
    fate: Fate,
}

impl Feed {
    /// Must be called once, within the node's tokio runtime and before the node runs.
    pub fn start(handle: Handle) -> Arc<Self> {
        let feed = Arc::new(Self {
            handle,
            wanted_until: Mutex::new(Instant::now()),
            calls: Mutex::default(),
            pages: Semaphore::new(PAGES_AT_ONCE),
        });
        let (to_keeper, questions) = mpsc::channel(MAX_WAITING_QUESTIONS);
        tokio::spawn(feed.clone().keep_list());
        tokio::spawn(feed.clone().answer(questions));
        tokio::spawn(feed.clone().bequeath());
        tokio::spawn(feed.clone().hear(to_keeper));
        feed
    }

    async fn hear(self: Arc<Self>, to_keeper: mpsc::Sender<(NodeId, u64, Question)>) {
        let mut asides = (self.handle.asides(Topic::Feed)).expect("the feed is started once");
        let (to_heir, bequests) = mpsc::channel(MAX_WAITING_BEQUESTS);
        tokio::spawn(self.clone().inherit(bequests));
        while let Some((from, bytes)) = asides.recv().await {
            match postcard::from_bytes(&bytes) {
                Ok(Aside::Question(call, question)) => {
                    self.want_for(self.retention());
                    _ = to_keeper.try_send((from, call, question));
                }
                Ok(Aside::Answer(call, answer)) => {
                    if let Some(answers) = self.calls.lock().unwrap().get(&call) {
                        _ = answers.try_send((from, answer));
                    }
                }
                Ok(Aside::Wanted(rest)) => self.want_for(rest),
                Ok(Aside::Bequest(call, bequest)) => _ = to_heir.try_send((from, call, bequest)),
                Err(error) => tracing::debug!(?from, %error, "ignored an aside for the feed"),
            }
        }
    }

    /// How long a change is kept. Erasure has that much time to spare.
    fn retention(&self) -> Duration {
        self.handle.storage().options().erase_within / 8
    }

    fn want_for(&self, rest: Duration) {
        let mut until = self.wanted_until.lock().unwrap();
        *until = (*until).max(Instant::now() + rest.min(self.retention()));
    }

    fn wanted_for(&self) -> Duration {
        let until = *self.wanted_until.lock().unwrap();
        until.saturating_duration_since(Instant::now())
    }

    fn send(&self, to: NodeId, aside: &Aside) {
        let bytes = postcard::to_stdvec(aside).expect("it can be written to memory");
        self.handle.send_aside(Topic::Feed, to, &bytes);
    }
}
