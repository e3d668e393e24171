//! The log goes wherever it goes: a full disk, a closed pipe, a terminal that has been paused. None of that may
//! stop the node, so another thread writes it.

use std::io::{self, IsTerminal};

use tracing_appender::non_blocking::{ErrorCounter, NonBlockingBuilder, WorkerGuard};

use super::args::{Args, LogFormat};

/// With this many lines waiting to be written, new ones are dropped.
const MAX_WAITING_LINES: usize = 8192;

/// Dropping it waits a moment for the last lines to be written.
pub struct Log {
    pub dropped_lines: ErrorCounter,
    _writer: WorkerGuard,
}

pub fn start(args: &Args) -> Log {
    let builder = NonBlockingBuilder::default()
        .buffered_lines_limit(MAX_WAITING_LINES)
        .lossy(true);
    let (queue, _writer) = builder.thread_name("log").finish(io::stderr());
    let dropped_lines = queue.error_counter();
    let log = tracing_subscriber::fmt()
        .with_writer(queue)
        .log_internal_errors(false);
    let log = log.with_max_level(args.log_level).with_target(false);
    match args.log_format {
        LogFormat::Text => log.with_ansi(io::stderr().is_terminal()).init(),
        LogFormat::Json => log.json().flatten_event(true).init(),
    }
    Log {
        dropped_lines,
        _writer,
    }
}
