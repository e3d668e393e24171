//! Sharing the node's thread among credentials, and between them and the node.
//!
//! Connections are not tasks of the runtime, whose one queue would put the node and every client behind a thousand
//! busy connections. They run here, inside a single task. Each credential has a queue of connections that are ready,
//! and the next *turn* (one poll) goes to the credential that has used least of the thread. That is start-time fair
//! queueing (Goyal, Vin and Cheng, 1996). Turns are charged by the clock, so no kind of work can be left uncounted.
//!
//! A connection that has waited for another data center has left the processor's caches. So while one runs, the next is fetched.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::task::{Poll, Waker};

use async_task::{Runnable, Task};
use cartwheel_causal::{prefetch, prefetch_at};
use cartwheel_runtime::clock;
use tokio::task::coop::unconstrained;
use tokio::task::yield_now;

use super::{Client, Credential};

/// Times are plain numbers here, since arithmetic on `Duration` showed in the cost of a request.
type Micros = u64;

/// After connections have run for this long, the node runs and the sockets are polled. A shorter slice makes
/// the batches of a saturated node smaller, and so each request dearer.
const SLICE: Micros = 2000;
/// A turn that has lasted this long ends at its next step.
const TURN: Micros = 500;
/// A turn that seems longer than this was interrupted by a pause, which is not its credential's doing.
const LONGEST_CHARGE: Micros = 100_000;
/// No more than one prefetch takes.
const PART_BYTES: usize = 1 << 10;

/// Runs the connections' tasks.
#[derive(Default)]
pub struct Scheduler {
    ready: Mutex<Ready>,
    turn_began: AtomicU64,
}

/// Whose turns a task takes.
pub enum Owner {
    Credential(Credential),
    /// Its credential is asked for each turn, since a connection may show a token later.
    Client(Arc<Client>),
}

/// What lies in front of a task's state.
pub struct Tag {
    owner: Owner,
    state_bytes: usize,
}

impl Tag {
    fn credential(&self) -> Credential {
        match &self.owner {
            Owner::Credential(credential) => *credential,
            Owner::Client(client) => client.credential(),
        }
    }

    fn prefetch_owner(&self) {
        if let Owner::Client(client) = &self.owner {
            prefetch(&**client);
        }
    }

    fn prefetch_state(&self) {
        let bytes = size_of::<(Self, Arc<Scheduler>)>() + self.state_bytes;
        let start = std::ptr::from_ref(self).cast::<u8>();
        for offset in (0..bytes).step_by(PART_BYTES) {
            prefetch_at(start.wrapping_add(offset), PART_BYTES.min(bytes - offset));
        }
    }
}

#[derive(Default)]
struct Ready {
    /// These join their queues together, so that no wake waits for its client to be fetched.
    woken: Vec<Runnable<Tag>>,
    queues: FairQueues<Runnable<Tag>>,
    /// Woken by the next task, if none was found.
    sleeper: Option<Waker>,
}

impl Ready {
    fn push(&mut self, task: Runnable<Tag>) {
        task.metadata().prefetch_owner();
        if let Some(sleeper) = self.sleeper.take() {
            task.metadata().prefetch_state();
            sleeper.wake();
        }
        self.woken.push(task);
    }

    /// Charges for the last turn, and gives the task whose turn is next. If there is none, `waker` hears of the first.
    fn pop(&mut self, last_turn: Micros, waker: &Waker) -> Option<Runnable<Tag>> {
        for task in self.woken.drain(..) {
            self.queues.push(task.metadata().credential(), task);
        }
        self.queues.charge(last_turn);
        let Some((task, behind)) = self.queues.pop() else {
            self.sleeper = Some(waker.clone());
            return None;
        };
        if let Some(next) = behind.front() {
            next.metadata().prefetch_state();
            next.metadata().prefetch_owner();
        }
        Some(task)
    }
}

impl Scheduler {
    /// Dropping the task ends it.
    pub fn spawn<T: Send + 'static>(
        self: &Arc<Self>,
        owner: Owner,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Task<T, Tag> {
        let (scheduler, state_bytes) = (self.clone(), size_of_val(&future));
        let schedule = move |runnable| scheduler.ready.lock().unwrap().push(runnable);
        let builder = async_task::Builder::new().metadata(Tag { owner, state_bytes });
        let (runnable, task) = builder.spawn(|_| future, schedule);
        runnable.schedule();
        task
    }

    /// Runs for ever. The runtime's own budget for a task is off, since it would be one for all connections.
    pub async fn run(self: Arc<Self>) {
        unconstrained(async {
            loop {
                poll_fn(|cx| self.run_slice(cx.waker())).await;
                yield_now().await;
            }
        })
        .await
    }

    /// Work that can go on for long asks this between its steps, and if so leaves the rest for its next turn.
    pub fn is_turn_over(&self) -> bool {
        clock::now().as_micros() >= self.turn_began.load(Relaxed) + TURN
    }

    /// Gives up the thread if the turn is over.
    pub async fn take_break(&self) {
        if self.is_turn_over() {
            yield_now().await;
        }
    }

    /// Frees the tasks that have been ended, once nothing runs them any more.
    pub fn clear(&self) {
        let next = || self.ready.lock().unwrap().pop(0, Waker::noop());
        std::iter::from_fn(next).for_each(drop);
    }

    /// Ready once the slice is used up, and pending if no task is ready before that.
    fn run_slice(&self, waker: &Waker) -> Poll<()> {
        let mut now = clock::now().as_micros();
        let (slice_ends, mut last_turn) = (now + SLICE, 0);
        while now < slice_ends {
            let Some(task) = self.ready.lock().unwrap().pop(last_turn, waker) else {
                return Poll::Pending;
            };
            self.turn_began.store(now, Relaxed);
            task.run();
            let began = std::mem::replace(&mut now, clock::now().as_micros());
            last_turn = now.saturating_sub(began);
        }
        self.ready.lock().unwrap().queues.charge(last_turn);
        Poll::Ready(())
    }
}

/// A queue for each credential that has been active lately.
struct FairQueues<T> {
    queues: Vec<Queue<T>>,
    /// Whose turn it is, or was last.
    running: Credential,
    /// What that credential had used when its turn began. One that has been idle starts from here, and so cannot save up.
    floor: Micros,
}

struct Queue<T> {
    credential: Credential,
    used: Micros,
    ready: VecDeque<T>,
}

impl<T> Default for FairQueues<T> {
    fn default() -> Self {
        Self {
            queues: Vec::new(),
            running: Credential::STRANGERS,
            floor: 0,
        }
    }
}

impl<T> FairQueues<T> {
    fn push(&mut self, credential: Credential, task: T) {
        let Self {
            queues,
            running,
            floor,
        } = self;
        if let Some(queue) = queues
            .iter_mut()
            .find(|queue| queue.credential == credential)
        {
            queue.used = queue.used.max(*floor);
            queue.ready.push_back(task);
        } else {
            queues.retain(|queue| {
                !queue.ready.is_empty() || queue.used > *floor || queue.credential == *running
            });
            queues.push(Queue {
                credential,
                used: *floor,
                ready: VecDeque::from([task]),
            });
        }
    }

    fn charge(&mut self, turn: Micros) {
        if let Some(queue) = self
            .queues
            .iter_mut()
            .find(|queue| queue.credential == self.running)
        {
            queue.used += turn.min(LONGEST_CHARGE);
        }
    }

    /// Gives the task whose turn is next, and those that are behind it in its queue.
    fn pop(&mut self) -> Option<(T, &VecDeque<T>)> {
        let waiting = self
            .queues
            .iter_mut()
            .filter(|queue| !queue.ready.is_empty());
        let next = waiting.min_by_key(|queue| queue.used)?;
        (self.running, self.floor) = (next.credential, next.used);
        Some((next.ready.pop_front()?, &next.ready))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each task is its credential's letter, and is always ready again. A capital's turn costs three of the others'.
    fn turns(queues: &mut FairQueues<char>, newcomers: &str, count: usize) -> String {
        newcomers
            .chars()
            .for_each(|task| queues.push(Credential(task.into()), task));
        let take_turn = |_| {
            let (task, _) = queues.pop().unwrap();
            queues.push(Credential(task.into()), task);
            queues.charge(if task.is_uppercase() { 3 } else { 1 });
            task
        };
        (0..count).map(take_turn).collect()
    }

    #[test]
    fn credentials_get_equal_time_however_many_connections_they_have_and_none_can_save_up() {
        let mut queues = FairQueues::default();
        assert_eq!(turns(&mut queues, &"a".repeat(1000), 5), "aaaaa");
        assert_eq!(turns(&mut queues, "b", 7), "bababab");
        assert_eq!(turns(&mut queues, "C", 14), "CabababCababab");
    }
}
