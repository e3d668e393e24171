//! Sharing the node's thread among credentials, and between them and the node.
//!
//! Connections are not tasks of the runtime, whose one queue would put the node and every client behind a thousand
//! busy connections. They run here, inside a single task. Each credential has a queue of connections that are ready,
//! and the next *turn* (one poll) goes to the credential that has used least of the thread. That is start-time fair
//! queueing (Goyal, Vin and Cheng, 1996). Turns are charged by the clock, so no kind of work can be left uncounted.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::task::{Poll, Waker};

use async_task::{Runnable, Task};
use cartwheel_runtime::clock;
use tokio::task::coop::unconstrained;
use tokio::task::yield_now;

use super::Credential;

/// Times are plain numbers here, since arithmetic on `Duration` showed in the cost of a request.
type Micros = u64;

/// After connections have run for this long, the node runs and the sockets are polled. A shorter slice makes
/// the batches of a saturated node smaller, and so each request dearer.
const SLICE: Micros = 2000;
/// A turn that has lasted this long ends at its next step.
const TURN: Micros = 500;
/// A turn that seems longer than this was interrupted by a pause, which is not its credential's doing.
const LONGEST_CHARGE: Micros = 100_000;

/// Runs the connections' tasks.
#[derive(Default)]
pub struct Scheduler {
    queues: Mutex<FairQueues<Runnable>>,
    turn_began: AtomicU64,
}

impl Scheduler {
    /// `credential` is asked at each wake, since a connection may show a token later. Dropping the task ends it.
    pub fn spawn<T: Send + 'static>(
        self: &Arc<Self>,
        credential: impl Fn() -> Credential + Send + Sync + 'static,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        let scheduler = self.clone();
        let schedule = move |runnable| {
            scheduler
                .queues
                .lock()
                .unwrap()
                .push(credential(), runnable)
        };
        let (runnable, task) = async_task::spawn(future, schedule);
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
        let next = || self.queues.lock().unwrap().pop(0, Waker::noop());
        std::iter::from_fn(next).for_each(drop);
    }

    /// Ready once the slice is used up, and pending if no task is ready before that.
    fn run_slice(&self, waker: &Waker) -> Poll<()> {
        let mut now = clock::now().as_micros();
        let (slice_ends, mut last_turn) = (now + SLICE, 0);
        while now < slice_ends {
            let Some(task) = self.queues.lock().unwrap().pop(last_turn, waker) else {
                return Poll::Pending;
            };
            self.turn_began.store(now, Relaxed);
            task.run();
            let began = std::mem::replace(&mut now, clock::now().as_micros());
            last_turn = now.saturating_sub(began);
        }
        self.queues.lock().unwrap().charge(last_turn);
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
    /// Woken by the next push, if the queues were found empty.
    sleeper: Option<Waker>,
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
            sleeper: None,
        }
    }
}

impl<T> FairQueues<T> {
    fn push(&mut self, credential: Credential, task: T) {
        let Self {
            queues,
            running,
            floor,
            sleeper,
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
        sleeper.take().into_iter().for_each(Waker::wake);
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

    /// Charges for the last turn, and gives the task whose turn is next. If there is none, `waker` hears of the first.
    fn pop(&mut self, last_turn: Micros, waker: &Waker) -> Option<T> {
        self.charge(last_turn);
        let waiting = self
            .queues
            .iter_mut()
            .filter(|queue| !queue.ready.is_empty());
        let Some(next) = waiting.min_by_key(|queue| queue.used) else {
            self.sleeper = Some(waker.clone());
            return None;
        };
        (self.running, self.floor) = (next.credential, next.used);
        next.ready.pop_front()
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
            let task = queues.pop(0, Waker::noop()).unwrap();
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
