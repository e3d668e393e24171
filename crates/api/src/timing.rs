//! Times each command as its client does: from its arrival until its reply is made.

use std::sync::atomic::Ordering::Relaxed;

use axum::http::{Method, StatusCode};
use cartwheel_protocol::Time;
use cartwheel_ring::Key;
use cartwheel_runtime::meter::{Command, Kind, Outcome, SLOW, Slow};
use cartwheel_runtime::{Handle, clock};

use crate::limits::Client;

impl Client {
    /// For a command that the latest read has brought.
    pub fn begin(&self, name: &'static str, kind: Option<Kind>, key: Option<&Key>) -> Command {
        let [arrived, read] =
            [&self.arrived, &self.last_read].map(|it| Time::from_micros(it.load(Relaxed)));
        Command {
            name,
            kind,
            key: key.cloned(),
            arrived,
            read,
        }
    }

    pub fn end(&self, handle: &Handle, command: Command, outcome: Outcome) {
        self.end_all(handle, [(command, outcome)].into_iter());
    }

    /// For commands whose replies have been made together.
    pub fn end_all(
        &self,
        handle: &Handle,
        ended: impl ExactSizeIterator<Item = (Command, Outcome)>,
    ) {
        if ended.len() == 0 {
            return;
        }
        handle.with_meter(|meter, now| {
            for (command, outcome) in ended {
                let last_reply = Time::from_micros(self.last_reply.load(Relaxed)).max(command.read);
                self.last_reply.store(now.as_micros(), Relaxed);
                self.commands
                    .store(self.commands.load(Relaxed) + 1, Relaxed);
                meter.finished(now, &command, self.credential().token(), outcome);
                if now - command.arrived >= SLOW {
                    meter.slow.add(Slow {
                        number: 0,
                        ended: clock::timestamp(),
                        name: command.name,
                        key: command.key,
                        unread: command.read - command.arrived,
                        behind: last_reply - command.read,
                        first: now - last_reply,
                        address: self.address(),
                        client: self.name(),
                    });
                }
            }
        });
    }
}

/// The outcome of the Redis reply that these bytes begin with.
pub fn outcome_of_reply(reply: &[u8]) -> Outcome {
    let is_refusal = |code: &[u8]| {
        [&b"CLUSTERDOWN"[..], b"UNAVAILABLE", b"UNCONFIRMED"]
            .iter()
            .any(|it| code.starts_with(it))
    };
    match reply {
        [b'-', code @ ..] if is_refusal(code) => Outcome::Refused,
        [b'-', code @ ..] if !code.starts_with(b"MOVED") => Outcome::Wrong,
        _ => Outcome::Served,
    }
}

pub fn outcome_of_status(status: StatusCode) -> Outcome {
    match status.as_u16() {
        500.. => Outcome::Refused,
        400.. => Outcome::Wrong,
        _ => Outcome::Served,
    }
}

pub const READ_CART: &str = "http-read-cart";
pub const WRITE_CART: &str = "http-write-cart";

/// What an HTTP request counts as, unless it is an operator's.
pub fn name_of_request(method: &Method, path: &str) -> Option<(&'static str, Option<Kind>)> {
    let (reads, mut parts) = (
        matches!(*method, Method::GET | Method::HEAD),
        path.strip_prefix("/v1/")?.split('/'),
    );
    let (name, kind) = match (parts.next()?, parts.next(), parts.next()) {
        ("carts" | "objects", None, _) => return Some(("http-list", None)),
        ("changes", ..) => return Some(("http-changes", None)),
        ("carts", _, None) if reads => (READ_CART, Kind::Read),
        ("carts", _, None) => (WRITE_CART, Kind::Write),
        ("carts", _, Some("lines")) => ("http-read-lines", Kind::Read),
        ("carts", _, Some("take")) => ("http-take", Kind::Write),
        ("carts", _, Some("merge-from")) => ("http-merge", Kind::Write),
        ("carts", _, Some("deadline")) => ("http-deadline", Kind::Write),
        ("batch", ..) => ("http-read-carts", Kind::Read),
        ("objects", ..) if reads => ("http-read-object", Kind::Read),
        ("objects", ..) => ("http-write-object", Kind::Write),
        _ => return None,
    };
    Some((name, Some(kind)))
}
