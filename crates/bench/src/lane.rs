//! One thread of load. It alone writes its carts, so it needs no one's help to check them.

use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;

use crate::check::shop::Judge;
use crate::connection::Flight;
use crate::lookout::Lookout;
use crate::options::Load;
use crate::pool::Pool;
use crate::request::{Answer, CartId, Kind};
use crate::ring::Ring;
use crate::tally::Tally;
use crate::workload::{Operation, Outcome, Ranks, Shoppers};

/// Requests that fall due within a tick are sent together. Their wait counts as latency.
const TICK: Duration = Duration::from_millis(1);
/// Past this an open loop holds requests back. They keep their due times, so the delay still shows.
const MOST_IN_FLIGHT: usize = 50_000;
const SWEEP_IN_FLIGHT: usize = 1024;
/// How long requests may go without any answer, before the rest count as unanswered.
const DRAIN_TIME: Duration = Duration::from_secs(15);

/// Microseconds since measuring began, so negative in the warm-up.
#[derive(Clone, Copy)]
pub struct Clock(pub Instant);

impl Clock {
    pub fn at(self, instant: Instant) -> i64 {
        let micros =
            |from: Instant, to: Instant| to.saturating_duration_since(from).as_micros() as i64;
        micros(self.0, instant) - micros(instant, self.0)
    }

    pub fn now(self) -> i64 {
        self.at(Instant::now())
    }
}

pub fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().expect("no thread panics with the lock")
}

pub struct Lane {
    pub tally: Arc<Mutex<Tally>>,
    /// The time, on the run's clock, in which to note the carts that are written.
    pub noted: Range<i64>,
    was_written: Vec<bool>,
    pub written: Vec<CartId>,
    /// If not, only the carts that were noted.
    audits_all: bool,
    load: Load,
    pub shoppers: Shoppers,
    /// Only in the shop workload.
    judge: Option<(Judge, Lookout)>,
    pool: Pool,
    latest_ring: Arc<Mutex<Arc<Ring>>>,
    in_flight: usize,
    /// What the due times of the requests in flight are counted from.
    clock: Clock,
    /// Whether the attempts at some keyed write may have yet to meet.
    has_retried: bool,
    /// Requests with no node to go to.
    unrouted: Vec<Flight>,
    rng: SmallRng,
}

impl Lane {
    pub fn new(
        load: &Load,
        ranks: &Ranks,
        overlap: bool,
        latest_ring: &Arc<Mutex<Arc<Ring>>>,
        lookout: Option<Lookout>,
    ) -> Result<Self> {
        let ring = lock(latest_ring).clone();
        let shoppers = Shoppers::new(load, ranks, overlap);
        Ok(Self {
            tally: Arc::new(Mutex::new(Tally::new(load, &ring))),
            noted: 0..0,
            was_written: vec![false; ranks.count()],
            written: Vec::new(),
            audits_all: true,
            load: load.clone(),
            judge: shoppers.judge().zip(lookout),
            pool: Pool::new(load, ring, shoppers.share())?,
            shoppers,
            latest_ring: latest_ring.clone(),
            in_flight: 0,
            clock: Clock(Instant::now()),
            has_retried: false,
            unrouted: Vec::new(),
            rng: SmallRng::seed_from_u64(load.seed ^ ranks.lane.rotate_left(32)),
        })
    }

    pub fn preload(&mut self) -> Result<()> {
        let carts = 0..self.shoppers.carts_in_use();
        let mut refusal = None;
        self.sweep(
            carts,
            Shoppers::preload,
            |tally, _, outcome, answer| match outcome {
                Outcome::Saved => {
                    tally.counts.preloaded += 1;
                    tally.counts.degraded_writes += u64::from(answer.degraded);
                }
                _ => refusal = Some(answer.text.escape_ascii().to_string()),
            },
        )?;
        refusal.map_or(Ok(()), |refusal| {
            bail!("a write of the preload was refused: {refusal}")
        })
    }

    pub fn assume_preloaded(&mut self) {
        let saved = Answer {
            kind: Kind::Saved,
            ..Answer::default()
        };
        for index in 0..self.shoppers.carts_in_use() {
            if let Some(write) = self.shoppers.preload(index) {
                self.shoppers.hear(&write, &saved);
            }
        }
        (self.noted, self.audits_all) = (i64::MIN..i64::MAX, false);
    }

    pub fn run(&mut self, clock: Clock) {
        self.clock = clock;
        let (start, end) = (
            self.load.warm_up as i64 * -1_000_000,
            self.load.seconds as i64 * 1_000_000,
        );
        let share = self.shoppers.share();
        let mean_gap = self.load.rate.map(|rate| 1e6 / (rate * share));
        let closed_in_flight = ((self.load.in_flight as f64 * share).round() as usize).max(1);
        let (mut due, mut next_tick) = (clock.now().max(start) as f64, start);
        loop {
            let now = clock.now();
            match mean_gap {
                _ if now >= end + DRAIN_TIME.as_micros() as i64 => break,
                Some(mean_gap) if (due as i64) < end => {
                    while now >= next_tick
                        && (due as i64) < now.min(end)
                        && self.in_flight < MOST_IN_FLIGHT
                    {
                        self.launch_next(due as i64);
                        due += mean_gap * self.rng.sample::<f64, _>(Exp1);
                    }
                    if now >= next_tick {
                        next_tick = now + TICK.as_micros() as i64;
                    }
                }
                None if now < end => {
                    while self.in_flight < closed_in_flight {
                        self.launch_next(now);
                    }
                }
                _ if self.in_flight == 0 => break,
                _ => {}
            }
            self.turn(|tally, flight, outcome, answer, dc, arrival| {
                tally.record(&flight, outcome, answer, dc, clock.at(arrival));
            });
        }
        let never_sent = mean_gap.map_or(0.0, |mean_gap| (end as f64 - due).max(0.0) / mean_gap);
        let unanswered = self.abandon() + never_sent as u64;
        let counts = &mut lock(&self.tally).counts;
        counts.unanswered += unanswered;
        counts.never_sent += never_sent as u64;
    }

    /// Reads every cart, which must now show every saved write, degraded or not.
    pub fn audit(&mut self) -> Result<()> {
        while (self.judge.as_ref()).is_some_and(|(judge, _)| judge.is_behind()) {
            self.review();
            std::thread::sleep(TICK);
        }
        let deadline = Instant::now() + Duration::from_secs(self.load.audit_patience);
        let is_audited = |index: &usize| self.audits_all || self.was_written[*index];
        let mut carts: Vec<usize> = (0..self.shoppers.carts_in_use())
            .filter(is_audited)
            .collect();
        while !carts.is_empty() {
            let is_last = Instant::now() >= deadline;
            // Where every write was firm and every read complete, waiting could only hide a wrong answer.
            let may_lag = self.has_retried
                || !self.shoppers.quorums_overlap()
                || lock(&self.tally).counts.degraded_writes > 0;
            let read = |shoppers: &mut Shoppers, index| Some(shoppers.audit(index));
            self.sweep(
                std::mem::take(&mut carts).into_iter(),
                read,
                |tally, index, outcome, answer| match outcome {
                    Outcome::Read(verdict) => tally.counts.audited(verdict.exact),
                    Outcome::Wrong(why) if is_last || !(may_lag || answer.degraded) => {
                        tally.wrong(format!("in the audit, {why}"));
                    }
                    Outcome::Wrong(why) if !answer.degraded => {
                        tally.stale_audit(&why);
                        carts.push(index);
                    }
                    _ if is_last => tally.refused(answer),
                    _ => carts.push(index),
                },
            )?;
            if !carts.is_empty() {
                std::thread::sleep(Duration::from_millis(500));
            }
        }
        Ok(())
    }

    /// Sends one request for each of these carts, as fast as they are answered.
    fn sweep(
        &mut self,
        mut carts: impl Iterator<Item = usize>,
        request: impl Fn(&mut Shoppers, usize) -> Option<Operation>,
        mut answered: impl FnMut(&mut Tally, usize, Outcome, &Answer),
    ) -> Result<()> {
        let mut last_answer = Instant::now();
        loop {
            while self.in_flight < SWEEP_IN_FLIGHT
                && let Some(operation) = carts.find_map(|index| request(&mut self.shoppers, index))
            {
                self.launch(operation, i64::MIN);
            }
            if self.in_flight == 0 {
                return Ok(());
            }
            self.turn(|tally, flight, outcome, answer, _, arrival| {
                last_answer = arrival;
                answered(tally, flight.operation.index, outcome, answer);
            });
            if last_answer.elapsed() > DRAIN_TIME {
                bail!(
                    "no node has answered for {DRAIN_TIME:?}; is the cluster up, and does it need --token?"
                );
            }
        }
    }

    fn launch_next(&mut self, due: i64) {
        let operation = self.shoppers.next();
        let copy = self.shoppers.second_copy(&operation);
        self.has_retried |= copy.is_some();
        self.launch(operation, due);
        copy.into_iter().for_each(|it| self.launch(it, due));
    }

    fn launch(&mut self, operation: Operation, due: i64) {
        self.in_flight += 1;
        if self.noted.contains(&due)
            && !operation.request.is_read()
            && !std::mem::replace(&mut self.was_written[operation.index], true)
        {
            self.written.push(operation.cart);
        }
        self.route(Flight {
            operation,
            due,
            failed_over: false,
            case: None,
        });
    }

    fn route(&mut self, mut flight: Flight) {
        let (ring, is_up) = (&self.pool.ring, |node| self.pool.is_up(node));
        let dcs = self
            .shoppers
            .data_centers(&flight.operation, ring.dcs.len());
        let node = if self.load.workload.is_hot_cart() {
            ring.route_blindly(self.rng.random::<u32>() as usize, dcs, is_up)
        } else {
            ring.route(flight.operation.cart.partition(), dcs, is_up)
        };
        let Some(node) = node else {
            return self.unrouted.push(flight);
        };
        if flight.failed_over {
            let age = Duration::from_micros(self.clock.now().abs_diff(flight.due));
            self.shoppers.resend(&flight.operation, age);
            self.has_retried |= self.load.idempotency_keys;
        }
        if let Some((judge, _)) = &mut self.judge {
            flight.case = judge.send(&flight.operation, node, Instant::now());
        }
        self.pool.send(node, flight);
    }

    /// Sends what is queued, and judges the answers that arrive within a tick.
    fn turn(
        &mut self,
        mut answered: impl FnMut(&mut Tally, Flight, Outcome, &Answer, usize, Instant),
    ) {
        self.pool.follow(lock(&self.latest_ring).clone());
        for flight in std::mem::take(&mut self.unrouted) {
            self.route(flight);
        }
        for flight in std::mem::take(&mut self.pool.stranded) {
            if let Some(((judge, _), case)) = self.judge.as_mut().zip(flight.case) {
                judge.lose(case, Instant::now());
            }
            self.route(Flight {
                failed_over: true,
                ..flight
            });
        }
        let (mut tally, mut sequels) = (None, Vec::new());
        self.pool.poll(TICK, |flight, answer, dc, arrival| {
            self.in_flight -= 1;
            let outcome = match &mut self.judge {
                Some((judge, _)) => {
                    judge.hear(flight.case, &flight.operation, answer, Instant::now())
                }
                None => self.shoppers.hear(&flight.operation, answer),
            };
            if matches!(outcome, Outcome::Saved) {
                sequels.extend(flight.operation.sequel().map(|it| (it, arrival)));
            }
            answered(
                tally.get_or_insert_with(|| lock(&self.tally)),
                flight,
                outcome,
                answer,
                dc,
                arrival,
            );
        });
        drop(tally);
        for why in self.pool.garbled.drain(..) {
            lock(&self.tally).wrong(why);
        }
        for (operation, due) in sequels {
            self.launch(operation, self.clock.at(due));
        }
        self.review();
    }

    fn review(&mut self) {
        if let Some((judge, lookout)) = &mut self.judge {
            judge.review(&lookout.latest(), &mut lock(&self.tally));
        }
    }

    fn abandon(&mut self) -> u64 {
        self.pool.abandon();
        self.unrouted.clear();
        std::mem::take(&mut self.in_flight) as u64
    }
}
