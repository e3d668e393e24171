//! The clients. They send at a steady rate whatever the answers, as a crowd of shoppers does.

use std::collections::VecDeque;
use std::time::Duration;

use cartwheel_checker::{self as history, Change, OperationId, Outcome, Read, Request, Write};
use cartwheel_protocol::Time;
use cartwheel_ring::Key;
use fastrand::Rng;

use super::Storm;
use crate::{Cluster, Host, cart, seconds};

/// A client gives up after this long, and its request counts as unanswered.
pub(super) const PATIENCE: Duration = seconds(5);

const CARTS_PER_NODE: usize = 100;
/// The cart of rank n is asked for in proportion to n to the power of minus this.
const ZIPF_EXPONENT: f64 = 0.99;
/// The share of writes that set or remove an item, and so need the context of an earlier read. The others add.
const EDITS: f64 = 0.3;
/// How many reads wait to be followed by an edit, so that a context is a little old when it is used.
const MOST_EDITORS: usize = 32;

/// What clients saw in some stretch of time. A request belongs to the stretch in which it ended.
#[derive(Debug, Default)]
pub(super) struct Answers {
    /// Of the ordinary carts. A request that was given up on counts with the time that it waited.
    pub reads: Vec<Duration>,
    pub writes: Vec<Duration>,
    /// Those of a side that has just been cut off, which are not among the others.
    pub stranded_reads: Vec<Duration>,
    pub hot_reads: Vec<Duration>,
    pub hot_writes: Vec<Duration>,
    /// Requests to a node that lost power are not counted.
    pub unanswered: u64,
    pub refused: u64,
    pub degraded: u64,
}

/// The requests for the ordinary carts, or those for the hot one.
struct Crowd {
    is_hot: bool,
    per_second: f64,
    reads_per_write: f64,
    items: usize,
    next_request: Time,
    /// Answered reads, each of which one edit may follow.
    editors: VecDeque<OperationId>,
}

/// What is remembered of each request.
#[derive(Clone, Copy)]
struct Sent {
    /// An index into [`Load::carts`].
    cart: u32,
    is_hot: bool,
    dc: u8,
}

pub(super) struct Load {
    rng: Rng,
    /// The ordinary carts, the most popular first, and then the hot cart.
    carts: Vec<Key>,
    /// For each ordinary cart, its share of the requests and that of all the carts before it.
    popularity: Vec<f64>,
    /// The ordinary crowd, and then the hot cart's if there is one.
    crowds: Vec<Crowd>,
    is_stopped: bool,
    /// The data center that has been cut off in this window.
    stranded: Option<u8>,
    /// By the operation's id.
    sent: Vec<Sent>,
    /// Every request before this one has ended.
    oldest_waiting: OperationId,
    answers: Answers,
}

impl Load {
    pub fn new(storm: &Storm, cluster: &Cluster) -> Self {
        let crowd = |is_hot, per_second, reads_per_write, items| Crowd {
            is_hot,
            per_second,
            reads_per_write,
            items,
            next_request: cluster.now(),
            editors: VecDeque::new(),
        };
        let mut crowds = vec![crowd(false, storm.operations_per_second(), 2.5, 4)];
        if storm.has_hot_cart() {
            crowds.push(crowd(true, 1.5 * storm.hot_writes_per_second(), 0.5, 20));
        }

        let ranks = 1..=CARTS_PER_NODE * usize::from(storm.nodes);
        let mut total = 0.0;
        let add_weight = |rank: usize| {
            total += (rank as f64).powf(-ZIPF_EXPONENT);
            total
        };
        let mut popularity: Vec<f64> = ranks.clone().map(add_weight).collect();
        popularity.iter_mut().for_each(|share| *share /= total);
        Self {
            rng: Rng::with_seed(!storm.seed),
            carts: ranks
                .map(|rank| cart(&format!("cart:{rank:08}")))
                .chain([cart("cart:hot")])
                .collect(),
            popularity,
            crowds,
            is_stopped: false,
            stranded: None,
            sent: Vec::new(),
            oldest_waiting: 0,
            answers: Answers::default(),
        }
    }

    pub fn hot_key(&self) -> Option<&Key> {
        self.carts
            .last()
            .filter(|_| self.crowds.iter().any(|crowd| crowd.is_hot))
    }

    /// When the next request is due. Once the load has stopped, the clients still wake then, to look for answers.
    pub fn next_time(&self) -> Time {
        self.crowds
            .iter()
            .map(|crowd| crowd.next_request)
            .min()
            .expect("there is a crowd")
    }

    pub fn stop(&mut self) {
        self.is_stopped = true;
    }

    pub fn note_cut(&mut self, dc: usize) {
        self.stranded = Some(dc as u8);
    }

    pub fn take_answers(&mut self) -> Answers {
        self.stranded = None;
        std::mem::take(&mut self.answers)
    }

    /// Takes in the answers so far, and sends the requests that are due.
    pub fn advance(&mut self, cluster: &mut Cluster) {
        self.give_up_on_late_requests(cluster);
        for id in cluster.take_ended() {
            self.take_answer(cluster, id);
        }
        for index in 0..self.crowds.len() {
            while self.crowds[index].next_request <= cluster.now() {
                let crowd = &mut self.crowds[index];
                // Independent arrivals have exponential gaps.
                let gap = -(1.0 - self.rng.f64()).ln() / crowd.per_second;
                crowd.next_request += Duration::from_micros((gap * 1e6).round() as u64);
                if !self.is_stopped {
                    self.send(cluster, index);
                }
            }
        }
    }

    fn give_up_on_late_requests(&mut self, cluster: &mut Cluster) {
        let now = cluster.now().as_micros() * 1000;
        while (self.oldest_waiting as usize) < self.sent.len() {
            let id = self.oldest_waiting;
            if cluster.outcome(id).is_none() {
                if now < cluster.operation(id).start + PATIENCE.as_nanos() as u64 {
                    return;
                }
                self.answers.unanswered += 1;
                cluster.give_up(id);
            }
            self.oldest_waiting += 1;
        }
    }

    fn take_answer(&mut self, cluster: &mut Cluster, id: OperationId) {
        let history::Operation {
            start,
            end,
            request,
            outcome,
            ..
        } = cluster.operation(id);
        let (took, is_hot) = (
            Duration::from_nanos(end - start),
            self.sent[id as usize].is_hot,
        );
        let answers = &mut self.answers;
        match outcome {
            Outcome::Shown { degraded, .. } | Outcome::Saved { degraded } => {
                answers.degraded += u64::from(*degraded);
            }
            Outcome::Refused | Outcome::Rejected | Outcome::CartFull | Outcome::NotANumber => {
                answers.refused += 1
            }
            Outcome::Unanswered if took >= PATIENCE => {}
            // Its node lost power.
            Outcome::Unanswered | Outcome::NotSent => return,
        }
        let is_stranded = self.stranded == Some(self.sent[id as usize].dc);
        let latencies = match (request, is_hot) {
            (Request::Read(_), _) if is_stranded => &mut answers.stranded_reads,
            (Request::Read(_), false) => &mut answers.reads,
            (Request::Read(_), true) => &mut answers.hot_reads,
            (Request::Write(_), false) => &mut answers.writes,
            (Request::Write(_), true) => &mut answers.hot_writes,
        };
        latencies.push(took);

        let editors = &mut self.crowds[usize::from(is_hot)].editors;
        if matches!(outcome, Outcome::Shown { .. }) && editors.len() < MOST_EDITORS {
            editors.push_back(id);
        } else {
            cluster.forget_context(id);
        }
    }

    fn send(&mut self, cluster: &mut Cluster, crowd: usize) {
        let (crowd, rng) = (&mut self.crowds[crowd], &mut self.rng);
        let is_read = rng.f64() * (1.0 + crowd.reads_per_write) < crowd.reads_per_write;
        let context = if !is_read && rng.f64() < EDITS {
            crowd.editors.pop_front()
        } else {
            None
        };
        let cart = match context {
            Some(read) => self.sent[read as usize].cart as usize,
            None if crowd.is_hot => self.carts.len() - 1,
            None => {
                let draw = rng.f64();
                self.popularity.partition_point(|share| *share < draw)
            }
        };
        let request = if is_read {
            Request::Read(Read {
                r: cluster.shape().r as u8,
                ..Read::default()
            })
        } else {
            // Half of the items are only ever added to, so the checker knows their quantities exactly.
            let item = format!(
                "sku-{}",
                rng.usize(
                    ..if context.is_some() {
                        crowd.items / 2
                    } else {
                        crowd.items
                    }
                )
            );
            let change = match context {
                None => Change::Add(item, rng.u64(1..=3)),
                Some(_) if rng.bool() => Change::Set(item, rng.u64(1..=5)),
                Some(_) => Change::Remove(item),
            };
            Request::Write(Write {
                w: cluster.shape().w as u8,
                context,
                changes: vec![change],
                ..Write::default()
            })
        };

        let key = &self.carts[cart];
        if let Some(host) = coordinator(cluster, key, crowd.is_hot, rng) {
            self.sent.push(Sent {
                cart: cart as u32,
                is_hot: crowd.is_hot,
                dc: cluster.dc(host) as u8,
            });
            cluster.submit(host, key, request);
        }
        context
            .into_iter()
            .for_each(|read| cluster.forget_context(read));
    }
}

/// The hot cart's clients go to any node that is running. The others ask such a node for the ring, and go to the key's
/// owner in that node's data center, or to the node itself if the owner is down.
fn coordinator(cluster: &Cluster, key: &Key, is_hot: bool, rng: &mut Rng) -> Option<Host> {
    let is_running = |host: &Host| cluster.node(*host).is_some();
    let any = std::iter::repeat_with(|| rng.usize(cluster.hosts()))
        .take(8)
        .find(is_running)?;
    if is_hot {
        return Some(any);
    }
    let mut owners = cluster.owners_at(any, key).into_iter();
    Some(
        owners
            .find(|owner| cluster.dc(*owner) == cluster.dc(any) && is_running(owner))
            .unwrap_or(any),
    )
}
