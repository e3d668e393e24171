//! `EVAL`, `EVALSHA` and `SCRIPT`.
//!
//! A script is one step of a job on its first key, so it is worked out against a read, takes its turn, and is one write.
//! It runs on another thread, in a [fresh interpreter](lua) that has [limits] and nothing of the outside.

mod json;
mod limits;
mod lua;
mod msgpack;
mod values;

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use cartwheel_commands::{Interpreter, Reply, ReplyTooLarge, Script, Step};
use foldhash::HashMap;
use sha1::{Digest, Sha1};
use tokio::sync::Semaphore;

use self::limits::{Budget, MAX_SOURCE_BYTES};
use super::commands::{Args, Parsed, Work, bad_argument, is, step, unknown_subcommand};
use super::syntax;
use crate::check::{Checker, Wrong};
use crate::store::Failure;

/// The oldest are forgotten, and their clients send them again after `NOSCRIPT`.
const MAX_KEPT: usize = 500;
/// Further ones wait.
const RUNNING_AT_ONCE: usize = 4;

/// A node's scripts.
pub struct Scripts {
    kept: Mutex<Kept>,
    running: Arc<Semaphore>,
}

#[derive(Default)]
struct Kept {
    /// By SHA-1, in lower-case hexadecimal.
    sources: HashMap<Vec<u8>, Bytes>,
    order: VecDeque<Vec<u8>>,
}

impl Default for Scripts {
    fn default() -> Self {
        Self {
            kept: Mutex::default(),
            running: Arc::new(Semaphore::new(RUNNING_AT_ONCE)),
        }
    }
}

impl Scripts {
    pub(super) fn eval(&self, args: Args) -> Parsed {
        let hash = self.keep(args[0])?;
        call(self.find(&hash), &args[1..])
    }

    pub(super) fn evalsha(&self, args: Args) -> Parsed {
        call(self.find(args[0]), &args[1..])
    }

    /// Answers `SCRIPT`.
    pub(super) fn manage(&self, args: Args, reply: &mut Reply) -> Result<(), Wrong> {
        let is_mode = |it: &&[u8]| is(it, "sync") || is(it, "async");
        match args {
            [what, source] if is(what, "load") => {
                if source.len() <= MAX_SOURCE_BYTES {
                    lua::compile(source).map_err(Wrong::Syntax)?;
                }
                reply.bulk(self.keep(source)?);
            }
            [what, hashes @ ..] if is(what, "exists") && !hashes.is_empty() => {
                reply.array(hashes.len());
                (hashes.iter()).for_each(|it| _ = reply.flag(self.find(it).is_some()));
            }
            [what, mode @ ..]
                if is(what, "flush") && mode.len() < 2 && mode.iter().all(is_mode) =>
            {
                *self.kept.lock().unwrap() = Kept::default();
                reply.status("OK");
            }
            _ => return unknown_subcommand(args[0], "SCRIPT", "LOAD, EXISTS and FLUSH"),
        }
        Ok(())
    }

    fn keep(&self, source: &[u8]) -> Result<Vec<u8>, Wrong> {
        if source.len() > MAX_SOURCE_BYTES {
            return syntax(format!(
                "a script may have at most {MAX_SOURCE_BYTES} bytes"
            ));
        }
        let (hash, source) = (
            sha1_hex(source).into_bytes(),
            Bytes::copy_from_slice(source),
        );
        let Kept { sources, order } = &mut *self.kept.lock().unwrap();
        if sources.insert(hash.clone(), source).is_none() {
            order.push_back(hash.clone());
        }
        if let Some(oldest) = order.pop_front_if(|_| sources.len() > MAX_KEPT) {
            sources.remove(&oldest);
        }
        Ok(hash)
    }

    fn find(&self, hash: &[u8]) -> Option<Bytes> {
        let kept = self.kept.lock().unwrap();
        kept.sources.get(&hash.to_ascii_lowercase()).cloned()
    }

    /// Gives `work` an interpreter on another thread. All the scripts that it runs share one budget.
    pub(super) async fn run<T: Send + 'static>(
        &self,
        checker: &Checker,
        work: impl FnOnce(&Interpreter) -> T + Send + 'static,
    ) -> Result<T, Failure> {
        let (turn, checker) = (self.running.clone().acquire_owned().await, checker.clone());
        let running = tokio::task::spawn_blocking(move || {
            let (_turn, budget) = (turn, Budget::new());
            work(&|script, stepper, reply| lua::run(script, &checker, &budget, stepper, reply))
        });
        running.await.or(Err(Failure::TurnedAway))
    }

    pub(super) async fn run_keyless(
        &self,
        checker: &Checker,
        script: Script,
        reply: &mut Reply,
    ) -> Result<(), Failure> {
        let mut answer = Reply::new(reply.protocol);
        let running = self.run(checker, move |interpreter| {
            // It has no key to take a step on.
            if let Err(error) = interpreter(&script, &mut |_| Err(ReplyTooLarge), &mut answer) {
                answer.bytes.clear();
                error.write(&mut answer);
            }
            answer
        });
        *reply = running.await?;
        Ok(())
    }
}

pub(super) use self::limits::MAX_RESULT_BYTES;

fn call(source: Option<Bytes>, args: Args) -> Parsed {
    let (keys, rest) = match cartwheel_causal::whole_number(args[0]).map(usize::try_from) {
        None => return bad_argument(cartwheel_commands::NOT_AN_INTEGER),
        Some(Err(_)) => return bad_argument("Number of keys can't be negative"),
        Some(Ok(count)) if count < args.len() => args[1..].split_at(count),
        Some(Ok(_)) => return bad_argument("Number of keys can't be greater than number of args"),
    };
    let [keys, args] =
        [keys, rest].map(|it| Vec::from_iter(it.iter().copied().map(Bytes::copy_from_slice)));
    let first = keys.first().cloned();
    let script = Script { source, keys, args };
    match first {
        Some(key) => step(&key, Step::Script(Box::new(script))),
        None => Ok(Work::KeylessScript(script)),
    }
}

fn sha1_hex(bytes: &[u8]) -> String {
    format!("{:x}", Sha1::digest(bytes))
}
