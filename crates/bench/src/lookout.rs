//! Keeps asking every member what the shop workload's judge must know and no reply says.

use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use crate::check::shop::Sighting;
use crate::lane::lock;
use crate::ring::Ring;
use crate::sleep_until;
use crate::survey::{Survey, TIMEOUT};

const INTERVAL: Duration = Duration::from_millis(250);
/// A cut may begin just after one glance, and be over before the next gives up.
pub const LONGEST_UNSEEN_CUT: Duration = INTERVAL.saturating_add(TIMEOUT);

/// Its thread ends once every clone is dropped.
#[derive(Clone)]
pub struct Lookout(Arc<Mutex<Arc<Sighting>>>);

impl Lookout {
    /// `owners` is the cluster's N.
    pub fn start(survey: Arc<Survey>, ring: Arc<Mutex<Arc<Ring>>>, owners: usize) -> Self {
        let mut sighting = Sighting::new(Instant::now());
        let mut look = move || {
            let (began, ring) = (Instant::now(), lock(&ring).clone());
            let glances = survey.glances(&ring, owners);
            sighting.add(began..Instant::now(), &glances);
            Arc::new(sighting.clone())
        };
        let latest = Arc::new(Mutex::new(look()));
        let wanted = Arc::downgrade(&latest);
        thread::spawn(move || {
            while let Some(lookout) = wanted.upgrade().map(Self) {
                sleep_until(lookout.latest().until + INTERVAL);
                let sighting = look();
                *lock(&lookout.0) = sighting;
            }
        });
        Self(latest)
    }

    pub fn latest(&self) -> Arc<Sighting> {
        lock(&self.0).clone()
    }
}
