//! `EVAL`, `EVALSHA` and `SCRIPT`.
//!
//! A script is one step of a job on its first key, so it is worked out against a read, takes its turn, and is part of one write.
//! It runs on another thread, in a [fresh interpreter](lua) that has [limits] and nothing of the outside.

mod json;
mod limits;
mod lua;
mod msgpack;
mod slots;
mod stepping;
mod values;

use std::collections::VecDeque;
use std::sync::{LazyLock, Mutex};
use std::time::Duration;

use bytes::Bytes;
use cartwheel_commands::{Interpreter, Reply, ReplyTooLarge, Script, ScriptError, Step, Stepper};
use foldhash::HashMap;
use sha1::{Digest, Sha1};
use tokio::runtime::{Builder, Runtime};

use self::limits::{Budget, JOB_TIME, MAX_SOURCE_BYTES, Timer};
use self::slots::Slots;
use super::commands::{Args, Parsed, Work, bad_argument, is, step, unknown_subcommand};
use super::syntax;
use crate::check::{Checker, Wrong};
use crate::limits::Credential;
use crate::store::Failure;

/// The oldest are forgotten, and their clients send them again after `NOSCRIPT`.
const MAX_KEPT: usize = 500;
/// The compiler recurses over a tree that can gain a level with every two bytes of source. Only pages that it touches take memory.
const STACK_BYTES: usize = MAX_SOURCE_BYTES * 2048;

/// Only its pool of threads is used. Making one costs as much as a small script does, and one that ends gives its stack back.
static THREADS: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_current_thread();
    builder.thread_name("script").thread_stack_size(STACK_BYTES);
    (builder.thread_keep_alive(Duration::from_secs(1)).build()).expect("it has no driver")
});

/// A node's scripts.
#[derive(Default)]
pub struct Scripts {
    kept: Mutex<Kept>,
    slots: Slots,
    /// For scripts that were overtaken. Their keys are held for them only briefly, so they wait behind no first run.
    slots_of_holders: Slots,
}

#[derive(Default)]
struct Kept {
    /// By SHA-1, in lower-case hexadecimal.
    sources: HashMap<Vec<u8>, Bytes>,
    order: VecDeque<Vec<u8>>,
}

/// What needs a script's thread, and no key.
pub enum Keyless {
    Run(Script),
    Load(Bytes),
}

impl Scripts {
    pub(super) fn eval(&self, args: Args) -> Parsed {
        let hash = self.keep(args[0])?;
        call(self.find(&hash), &args[1..])
    }

    pub(super) fn evalsha(&self, args: Args) -> Parsed {
        call(self.find(args[0]), &args[1..])
    }

    /// Answers `SCRIPT`, or gives the work that will.
    pub(super) fn manage(&self, args: Args, reply: &mut Reply) -> Result<Option<Work>, Wrong> {
        let is_mode = |it: &&[u8]| is(it, "sync") || is(it, "async");
        match args {
            [what, source] if is(what, "load") => {
                // It is kept at once, for an `EVALSHA` in the same pipeline.
                self.keep(source)?;
                let load = Keyless::Load(Bytes::copy_from_slice(source));
                return Ok(Some(Work::KeylessScript(load)));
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
        Ok(None)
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

    fn forget(&self, hash: &[u8]) {
        let Kept { sources, order } = &mut *self.kept.lock().unwrap();
        sources.remove(hash);
        order.retain(|it| it != hash);
    }

    fn find(&self, hash: &[u8]) -> Option<Bytes> {
        let kept = self.kept.lock().unwrap();
        kept.sources.get(&hash.to_ascii_lowercase()).cloned()
    }

    /// Gives `work` an interpreter on another thread. The scripts of each command share one budget.
    pub(super) async fn run<T: Send + 'static>(
        &self,
        checker: &Checker,
        credential: Credential,
        holds_a_key: bool,
        work: impl FnOnce(&dyn Interpreter) -> T + Send + 'static,
    ) -> Result<T, Failure> {
        let slots = match holds_a_key {
            true => &self.slots_of_holders,
            false => &self.slots,
        };
        let (slot, checker) = (slots.take(credential).await, checker.clone());
        let running = THREADS.spawn_blocking(move || {
            let (_slot, budget) = (slot, Budget::new());
            work(&Luau {
                checker,
                job: budget.timer,
                budget: budget.into(),
            })
        });
        running.await.or(Err(Failure::TurnedAway))
    }

    pub(super) async fn run_keyless(
        &self,
        checker: &Checker,
        credential: Credential,
        work: Keyless,
        reply: &mut Reply,
    ) -> Result<(), Failure> {
        let script = match work {
            Keyless::Run(script) => script,
            Keyless::Load(source) => {
                let hash = sha1_hex(&source);
                let compile = move |_: &dyn Interpreter| lua::compile(&source);
                match self.run(checker, credential, false, compile).await? {
                    Ok(_) => reply.bulk(hash),
                    Err(why) => {
                        self.forget(hash.as_bytes());
                        reply.error("ERR", why)
                    }
                };
                return Ok(());
            }
        };
        let mut answer = Reply::new(reply.protocol);
        let running = self.run(checker, credential, false, move |interpreter| {
            // It has no key to take a step on.
            if let Err(error) = interpreter.run(&script, &mut |_| Err(ReplyTooLarge), &mut answer) {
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

/// The interpreter of one job.
struct Luau {
    checker: Checker,
    job: Timer,
    /// That of the command which is being worked out.
    budget: Mutex<Budget>,
}

impl Interpreter for Luau {
    fn run(
        &self,
        script: &Script,
        stepper: &mut Stepper,
        reply: &mut Reply,
    ) -> Result<(), ScriptError> {
        lua::run(
            script,
            &self.checker,
            &self.budget.lock().unwrap(),
            stepper,
            reply,
        )
    }

    fn begin_command(&self) -> bool {
        *self.budget.lock().unwrap() = Budget::new();
        !self.job.has_used(JOB_TIME)
    }
}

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
        None => Ok(Work::KeylessScript(Keyless::Run(script))),
    }
}

fn sha1_hex(bytes: &[u8]) -> String {
    format!("{:x}", Sha1::digest(bytes))
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn one_credential_cannot_take_every_slot() {
        let slots = Slots::default();
        let take = |credential| slots.take(credential).now_or_never();
        let taken = Vec::from_iter(std::iter::from_fn(|| take(Credential::ANYONE)));
        assert!(taken.len() > 1 && take(Credential::STRANGERS).is_some());
    }
}
