//! Reading from a disk that may hang.

use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;
use std::{io, thread};

/// Patience is spent in so many waits, of which a pause of the whole process costs only one.
const WAITS: u32 = 60;

/// Reads on a thread of its own, one read at a time.
pub struct Reader<T> {
    ask: Sender<()>,
    answers: Receiver<T>,
    patience: Duration,
    is_hung: bool,
}

impl<T: Send + 'static> Reader<T> {
    pub fn start(
        patience: Duration,
        mut read: impl FnMut() -> T + Send + 'static,
    ) -> io::Result<Self> {
        let ((ask, questions), (answer, answers)) = (channel(), channel());
        let serve = move || questions.iter().try_for_each(|()| answer.send(read()));
        thread::Builder::new().name("reader".into()).spawn(serve)?;
        Ok(Self {
            ask,
            answers,
            patience,
            is_hung: false,
        })
    }

    /// `None` once a read has outlasted the patience, and until it ends.
    pub fn read(&mut self) -> Option<T> {
        if self.is_hung {
            // What it has found may be old by now.
            self.answers.try_recv().ok()?;
        }
        self.ask.send(()).ok()?;
        let answer = (0..WAITS).find_map(|_| self.answers.recv_timeout(self.patience / WAITS).ok());
        self.is_hung = answer.is_none();
        answer
    }
}
