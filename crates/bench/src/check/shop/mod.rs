//! Checks every answer of the shop workload: carts, and the numbers that writes and `EXPIRE` return.
//!
//! No such answer says whether it was degraded. So answers wait, in order, until the [lookout](crate::lookout) has read
//! their node's counts of degraded reads and writes. Then a command is held to:
//!
//! | If | It must reflect |
//! |---|---|
//! | Its node may have made a degraded read meanwhile | Nothing, but it may invent nothing |
//! | The cluster had been whole for two seconds | Every saved write |
//! | Otherwise | Every saved write that was surely not degraded |

mod cart;
mod sighting;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};
use std::time::{Duration, Instant};

use slab::Slab;
use smallvec::{SmallVec, smallvec};

use self::cart::{Action, Attempt, Cart, Standard};
use self::sighting::NEWS;
pub use self::sighting::{Glance, Sighting};
use super::Verdict;
use crate::lookout::LONGEST_UNSEEN_CUT;
use crate::request::{Answer, CartId, Change, HashCommand, Item, Kind, Request};
use crate::tally::Tally;
use crate::workload::{Operation, Outcome};

/// A degraded write is owed to nobody for this long, and an edit that got no answer may still read.
const GRACE: Duration = NEWS.saturating_add(LONGEST_UNSEEN_CUT);

/// What an answer says that its command found.
enum Found {
    /// The quantity in each of its slots.
    Quantities(SmallVec<[u64; 8]>),
    /// The quantity after an add.
    Sum(u64),
    /// Whether there was anything in its slots.
    Any(bool),
    Unsaid,
}

/// A command on its way to a node.
struct Case {
    id: CartId,
    index: usize,
    node: usize,
    sent: Instant,
    /// Once the review has got that far.
    attempt: Option<Attempt>,
}

enum Event {
    Sent(Action, Range<usize>),
    Answered(Found),
    /// It may have been applied or not.
    Lost,
}

/// What happens to an attempt after its grace.
enum Afterwards {
    End,
    Owe { read: Option<Standard> },
}

pub struct Judge {
    carts: Vec<Cart>,
    /// For each cart, whether a write is owed that may have been degraded.
    owes_degraded: Vec<bool>,
    cases: Slab<Case>,
    /// Yet to be reviewed. The lookout is never more than a few seconds behind.
    events: VecDeque<(Instant, usize, Event)>,
    in_grace: VecDeque<(Instant, usize, Attempt, Afterwards)>,
}

impl Judge {
    /// Takes each cart's number of slots.
    pub fn new(slots: impl Iterator<Item = u8>) -> Self {
        let carts = Vec::from_iter(slots.map(Cart::new));
        Self {
            owes_degraded: vec![false; carts.len()],
            carts,
            cases: Slab::new(),
            events: VecDeque::new(),
            in_grace: VecDeque::new(),
        }
    }

    /// Call before each sending. It gives the number of the case, unless the request is the audit's.
    pub fn send(&mut self, operation: &Operation, node: usize, now: Instant) -> Option<usize> {
        let all = self.carts[operation.index].slots();
        let only = |item: Item| usize::from(item.slot)..usize::from(item.slot) + 1;
        let (action, slots) = match operation.request {
            Request::Read { .. } => return None,
            // The preload.
            Request::Write { ref changes, .. } => (Action::Add(1), 0..changes.len()),
            Request::Hash(HashCommand::GetAll | HashCommand::Expire) => (Action::Look, all),
            Request::Hash(HashCommand::Change(change)) => match change {
                Change::Add(item, units) => (Action::Add(units), only(item)),
                Change::Set(item, value) => (Action::Set(value), only(item)),
                Change::Remove(item) => (Action::Remove, only(item)),
                Change::Clear => (Action::Remove, all),
            },
        };
        let case = self.cases.insert(Case {
            id: operation.cart,
            index: operation.index,
            node,
            sent: now,
            attempt: None,
        });
        self.events
            .push_back((now, case, Event::Sent(action, slots)));
        Some(case)
    }

    /// Call once the connection that a case was sent on has been closed.
    pub fn lose(&mut self, case: usize, now: Instant) {
        self.events.push_back((now, case, Event::Lost));
    }

    /// Checks an answer's form. Its numbers are left to `review`, unless it is the audit's.
    pub fn hear(
        &mut self,
        case: Option<usize>,
        operation: &Operation,
        answer: &Answer,
        now: Instant,
    ) -> Outcome {
        let found = match answer.kind {
            Kind::Refused => Err(Outcome::Refused),
            _ => self.understand(operation, answer).map_err(Outcome::Wrong),
        };
        match (case, found) {
            (None, Ok(found)) => self.audit(operation, &found),
            (Some(case), Ok(found)) => {
                self.events.push_back((now, case, Event::Answered(found)));
                match operation.request.is_read() {
                    true => Outcome::Read(Verdict::default()),
                    false => Outcome::Saved,
                }
            }
            (case, Err(outcome)) => {
                case.into_iter().for_each(|case| self.lose(case, now));
                outcome
            }
        }
    }

    fn understand(&self, operation: &Operation, answer: &Answer) -> Result<Found, String> {
        let Operation { cart, request, .. } = operation;
        let no_answer = || format!("{cart}: {:?} is no answer to {request:?}", answer.kind);
        Ok(match (request, answer.kind) {
            (_, Kind::Cart) if request.is_read() => {
                let mut quantities: SmallVec<_> =
                    smallvec![0; self.carts[operation.index].slots().len()];
                for (name, quantity) in &answer.lines {
                    let item = cart.item(name).filter(|it| it.generation == 0);
                    match item.and_then(|it| quantities.get_mut(usize::from(it.slot))) {
                        Some(place @ 0) if *quantity > 0 => *place = *quantity,
                        _ => {
                            let name = name.escape_ascii();
                            return Err(format!("{cart}: nobody added {quantity} of {name}"));
                        }
                    }
                }
                Found::Quantities(quantities)
            }
            (Request::Write { .. }, Kind::Saved) => Found::Unsaid,
            (Request::Hash(command), Kind::Number(number)) => match (command, number) {
                (HashCommand::Change(Change::Add(..)), _) => {
                    number.map_or(Found::Unsaid, Found::Sum)
                }
                (HashCommand::GetAll, _) | (_, None | Some(2..)) => return Err(no_answer()),
                (HashCommand::Change(Change::Set(..)), Some(new)) => Found::Any(new == 0),
                (_, Some(found)) => Found::Any(found == 1),
            },
            _ => return Err(no_answer()),
        })
    }

    /// Judges some of the answers that the sighting covers. It takes few at a time, so as not to delay what is due.
    pub fn review(&mut self, sighting: &Sighting, tally: &mut Tally) {
        for _ in 0..(self.events.len() / 64).max(256) {
            let Some((now, case, event)) = self.events.pop_front_if(|it| it.0 <= sighting.until)
            else {
                return;
            };
            self.end_graces(now);
            if let Event::Sent(action, slots) = event {
                let case = &mut self.cases[case];
                case.attempt = Some(self.carts[case.index].begin(action, slots));
                continue;
            }
            let mut case = self.cases.remove(case);
            let attempt = case.attempt.take().expect("it was sent first");
            match event {
                Event::Answered(found) => {
                    self.decide(&case, attempt, (&found, now), sighting, tally)
                }
                _ => self
                    .in_grace
                    .push_back((now + GRACE, case.index, attempt, Afterwards::End)),
            }
        }
    }

    fn decide(
        &mut self,
        case: &Case,
        mut attempt: Attempt,
        (found, now): (&Found, Instant),
        sighting: &Sighting,
        tally: &mut Tally,
    ) {
        let (cart, time) = (&mut self.carts[case.index], case.sent..now);
        let [doubts_read, doubts_write] = sighting.doubts(case.node, &time);
        let read = match attempt.action {
            _ if doubts_read => None,
            // An add does not read. Its answer is what the replicas that confirmed it know.
            Action::Add(_) => (!doubts_write).then_some(Standard::Firm),
            _ if sighting.had_the_news(&time) => Some(Standard::All),
            _ => Some(Standard::Firm),
        };
        match compare(cart, &attempt, read, found) {
            Err(why) => tally.wrong(format!("{}, {why}", case.id)),
            Ok(is_exact) if matches!(found, Found::Quantities(_)) => {
                let is_owed_degraded =
                    read == Some(Standard::All) && self.owes_degraded[case.index];
                tally.counts.exact_reads += u64::from(is_exact);
                tally.counts.degraded_reads += u64::from(doubts_read);
                tally.counts.reads_owed_degraded_writes += u64::from(is_owed_degraded);
            }
            Ok(_) => {}
        }

        if matches!(attempt.action, Action::Look) {
            return;
        }
        cart.end(&mut attempt);
        if doubts_write {
            tally.counts.degraded_writes += 1;
            self.in_grace
                .push_back((now + GRACE, case.index, attempt, Afterwards::Owe { read }));
        } else {
            cart.owe(&attempt, read, Standard::Firm);
            cart.owe(&attempt, read, Standard::All);
        }
    }

    fn end_graces(&mut self, now: Instant) {
        while let Some((_, index, mut attempt, afterwards)) =
            self.in_grace.pop_front_if(|it| it.0 <= now)
        {
            match afterwards {
                Afterwards::End => self.carts[index].end(&mut attempt),
                Afterwards::Owe { read } => {
                    self.carts[index].owe(&attempt, read, Standard::All);
                    self.owes_degraded[index] = true;
                }
            }
        }
    }

    /// The audit must wait until this is false.
    pub fn is_behind(&self) -> bool {
        !self.events.is_empty()
    }

    /// The audit is owed every saved write, however recent.
    fn audit(&mut self, operation: &Operation, found: &Found) -> Outcome {
        if let Some(&(last, ..)) = self.in_grace.back() {
            self.end_graces(last);
        }
        let cart = &mut self.carts[operation.index];
        let attempt = cart.begin(Action::Look, cart.slots());
        match compare(cart, &attempt, Some(Standard::All), found) {
            Ok(exact) => Outcome::Read(Verdict {
                exact,
                ..Verdict::default()
            }),
            Err(why) => Outcome::Wrong(format!("{}, {why}", operation.cart)),
        }
    }
}

/// Returns whether no other quantities would have passed.
fn compare(
    cart: &Cart,
    attempt: &Attempt,
    standard: Option<Standard>,
    found: &Found,
) -> Result<bool, String> {
    let bounds = || {
        let widen = |it: RangeInclusive<u32>| (u64::from(*it.start()), u64::from(*it.end()));
        cart.bounds(attempt, standard).map(widen)
    };
    let (floor, ceiling) = bounds().fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
    let fault = |is_low| if is_low { "lost" } else { "doubled or revived" };
    match (found, attempt.action) {
        (Found::Quantities(quantities), _) => {
            for (slot, (&held, (floor, ceiling))) in quantities.iter().zip(bounds()).enumerate() {
                if !(floor..=ceiling).contains(&held) {
                    let fault = fault(held < floor);
                    return Err(format!(
                        "slot {slot}: {fault}: holds {held}, not {floor} to {ceiling}"
                    ));
                }
            }
        }
        (&Found::Sum(sum), Action::Add(units)) => {
            let own = if cart.is_live(attempt) { units } else { 0 };
            let (floor, ceiling) = (floor + u64::from(own), ceiling + u64::from(units));
            if !(floor..=ceiling).contains(&sum) {
                let fault = fault(sum < floor);
                return Err(format!(
                    "{fault}: HINCRBY by {units} answered {sum}, not {floor} to {ceiling}"
                ));
            }
        }
        (&Found::Any(any), action) if (any && ceiling == 0) || (!any && floor > 0) => {
            let command = match action {
                Action::Set(_) => "HSET",
                Action::Remove => "HDEL or DEL",
                _ => "EXPIRE",
            };
            let (fault, what) = (fault(!any), if any { "something" } else { "nothing" });
            return Err(format!(
                "{fault}: {command} found {what}, not {floor} to {ceiling}"
            ));
        }
        _ => {}
    }
    Ok(floor == ceiling)
}
