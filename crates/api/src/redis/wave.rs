//! Answering a connection's consecutive adds in turn, although they run at the same time.
//!
//! What the replicas report to one add may include any of the others. So each waits until all have ended. Their
//! reports are then merged, and each add is answered with that, less the units of the adds that follow it.

use std::sync::{Arc, Mutex};

use cartwheel_causal::{Field, Row};
use cartwheel_protocol::Saved;
use foldhash::HashMap;
use tokio::sync::{OwnedRwLockReadGuard, RwLock};

/// Adds to one key that are waiting for the same earlier commands.
#[derive(Default)]
pub struct Wave {
    /// Each add holds this for reading, until it has ended.
    under_way: Arc<RwLock<()>>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    has_begun: bool,
    /// The field and the delta of each add, in order, once it is saved.
    adds: Vec<Option<(Field, Row)>>,
    reports: Vec<Arc<Row>>,
    outcome: Option<Outcome>,
}

struct Outcome {
    known: Arc<Row>,
    /// For each add, the units that later ones have in its line.
    later: Vec<u64>,
}

/// One add's place in a wave.
pub struct Member {
    wave: Arc<Wave>,
    place: usize,
    under_way: OwnedRwLockReadGuard<()>,
}

impl Wave {
    /// `None` once it has begun, since its first adds would otherwise wait for ever.
    pub fn join(self: &Arc<Self>) -> Option<Member> {
        let mut state = self.state.lock().unwrap();
        if state.has_begun {
            return None;
        }
        let under_way = self.under_way.clone().try_read_owned().ok()?;
        state.adds.push(None);
        Some(Member {
            wave: self.clone(),
            place: state.adds.len() - 1,
            under_way,
        })
    }
}

impl Member {
    pub fn begin(&self) {
        self.wave.state.lock().unwrap().has_begun = true;
    }

    /// Waits for the others, and gives the add what they have learnt. Returns how many units of its line are later ones'.
    pub async fn finish(self, field: &Field, saved: &mut Saved) -> u64 {
        let Self {
            wave,
            place,
            under_way,
        } = self;
        {
            let mut state = wave.state.lock().unwrap();
            state.adds[place] = Some((field.clone(), saved.delta.clone()));
            // Those that shared a convoy have the same report.
            let is_new = |known: &Arc<Row>| {
                state
                    .reports
                    .last()
                    .is_none_or(|last| !Arc::ptr_eq(last, known))
            };
            let report = saved.known.clone().filter(is_new);
            state.reports.extend(report);
        }
        drop(under_way);
        drop(wave.under_way.write().await);
        let mut state = wave.state.lock().unwrap();
        let State {
            adds,
            reports,
            outcome,
            ..
        } = &mut *state;
        let outcome = outcome.get_or_insert_with(|| Outcome::of(adds, reports));
        if let Some(known) = &mut saved.known {
            *known = outcome.known.clone();
        }
        outcome.later[place]
    }
}

impl Outcome {
    fn of(adds: &[Option<(Field, Row)>], reports: &[Arc<Row>]) -> Self {
        let deltas = adds.iter().flatten().map(|(_, delta)| delta);
        let rows = reports.iter().map(|report| &**report).chain(deltas);
        let known = Row::merge_all(&mut Vec::from_iter(rows.cloned()));
        // Another client may have removed some of the units already.
        let ended = known.ended();
        let (mut sums, mut later) = (HashMap::<&Field, u64>::default(), vec![0; adds.len()]);
        for (later, add) in later.iter_mut().zip(adds).rev() {
            if let Some((field, delta)) = add {
                let sum = sums.entry(field).or_default();
                *later = *sum;
                *sum += delta.without(&ended).quantity(field);
            }
        }
        Self {
            known: Arc::new(known),
            later,
        }
    }
}
