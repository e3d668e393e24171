//! `EVAL`, as far as a key is concerned: a program that takes steps. Whoever runs the job brings the language.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Reply, ReplyTooLarge, Step};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Script {
    /// `None` if `EVALSHA` named one that is not known.
    pub source: Option<Bytes>,
    pub keys: Vec<Bytes>,
    pub args: Vec<Bytes>,
}

/// Takes a step, and gives its reply in RESP2.
pub type Stepper<'a> = dyn FnMut(&Step) -> Result<Vec<u8>, ReplyTooLarge> + 'a;

/// Why a script did not end: Redis's error, with its code. None of its steps counts.
pub struct ScriptError(pub String);

/// The language, and the limits of scripts.
pub trait Interpreter: Sync {
    /// Runs a script, and writes what it returns.
    fn run(&self, script: &Script, _: &mut Stepper, _: &mut Reply) -> Result<(), ScriptError>;

    /// Gives a job's next command limits of its own. False if the job has had its time, so that the command must wait for another.
    fn begin_command(&self) -> bool;
}

impl ScriptError {
    pub fn write(&self, reply: &mut Reply) {
        let (code, detail) = self.0.split_once(' ').unwrap_or(("ERR", &self.0));
        reply.error(code, detail);
    }
}
