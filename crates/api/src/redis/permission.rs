//! What a token that is limited to some keys may send. Every kind of command is named here, so a new one cannot pass unseen.

use super::commands::{Args, Chore, Command, Work, is};
use super::errands::Errand;
use crate::auth::Scope;

/// The error says why not. A command that goes through the keys is narrowed to the token's.
pub fn confine(command: &mut Command, args: Args, scope: &Scope) -> Result<(), &'static str> {
    let chore = match command {
        Command::Node(work) => return confine_work(work, scope),
        Command::Session(chore) => *chore,
    };
    match chore {
        Chore::SlowLog => Err(Scope::EVERY_KEY),
        Chore::Script if is(args[0], "flush") => Err(Scope::EVERY_KEY),
        Chore::Eval | Chore::EvalSha => unreachable!("it has become work for the node"),
        Chore::Auth
        | Chore::Client
        | Chore::Command
        | Chore::Config
        | Chore::Discard
        | Chore::Echo
        | Chore::Exec
        | Chore::Hello
        | Chore::Info
        | Chore::Latency
        | Chore::Multi
        | Chore::Ok
        | Chore::Ping
        | Chore::Quit
        | Chore::Script
        | Chore::Select
        | Chore::Stale
        | Chore::Unwatch => Ok(()),
    }
}

pub fn confine_work(work: &mut Work, scope: &Scope) -> Result<(), &'static str> {
    let is_allowed = match work {
        Work::Own(ask) => ask.request.key().is_some_and(|key| scope.has(key)),
        // A script reaches only its first key.
        Work::Show(key, ..) | Work::Keyed(key, _) => scope.has(key),
        Work::Count { keys, .. } | Work::Strings(keys, _) => keys.iter().all(|key| scope.has(key)),
        Work::Spanning(spanning, _) => spanning.keys().into_iter().all(|key| scope.has(key)),
        Work::Errand(Errand::Merge(merge)) => scope.has(merge.cart()) && scope.has(merge.guest()),
        Work::Errand(errand @ (Errand::Take(_) | Errand::Renewing(..))) => scope.has(errand.key()),
        Work::Survey(_, within) => {
            *within = scope.clone();
            true
        }
        Work::KeylessScript(_) | Work::Cluster(_) => true,
    };
    is_allowed.then_some(()).ok_or(Scope::OTHER_KEY)
}
