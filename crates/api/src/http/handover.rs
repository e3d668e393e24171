//! Telling when hyper is between two requests, so that its connection can go back to the fast path.
//!
//! hyper does not say, but what it does shows it. It reads nothing while it answers, since we allow half closes. So a read
//! after an answer is for the next head. That read is not made, and once all that hyper has written is flushed it holds
//! nothing but unparsed bytes.

use std::sync::Mutex;

/// What one run of hyper has done with its connection.
#[derive(Default)]
pub struct Handover(Mutex<State>);

#[derive(Default)]
struct State {
    stage: Stage,
    is_unflushed: bool,
}

#[derive(Default, Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// It has yet to answer a request that it has begun, or is closing.
    #[default]
    Busy,
    Answered,
    WantsHead,
}

impl Handover {
    pub fn note_busy(&self) {
        self.0.lock().unwrap().stage = Stage::Busy;
    }

    pub fn note_answer(&self) {
        self.0.lock().unwrap().stage = Stage::Answered;
    }

    /// If not, hyper is to be kept waiting.
    pub fn allows_read(&self) -> bool {
        let stage = &mut self.0.lock().unwrap().stage;
        if *stage == Stage::Answered {
            *stage = Stage::WantsHead;
        }
        *stage == Stage::Busy
    }

    pub fn set_unflushed(&self, is_unflushed: bool) {
        self.0.lock().unwrap().is_unflushed = is_unflushed;
    }

    pub fn is_due(&self) -> bool {
        let state = self.0.lock().unwrap();
        state.stage == Stage::WantsHead && !state.is_unflushed
    }
}
