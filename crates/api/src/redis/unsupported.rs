//! What to tell a client that sends a command which Cartwheel does not have.

use super::commands::is;
use super::quote;

/// Commands, separated by spaces, and what to do instead of them.
const ADVICE: &[(&str, &str)] = &[
    (
        "hexpire hpexpire hexpireat hpexpireat httl hpttl hpersist",
        "only whole keys expire; use EXPIRE",
    ),
    ("eval_ro evalsha_ro fcall fcall_ro function", "use EVAL"),
    (
        "hincrbyfloat",
        "a hash adds up only whole numbers, so count cents with HINCRBY, or use ZINCRBY",
    ),
    (
        "sinter sintercard sunion sdiff zinter zintercard zunion zdiff sort sort_ro",
        "read each key, and work it out in the client",
    ),
    (
        "smove sinterstore sunionstore sdiffstore zinterstore zunionstore zdiffstore zrangestore msetnx copy",
        "no write spans two keys; read the one, and write the other",
    ),
    (
        "blpop brpop blmpop blmove brpoplpush bzpopmin bzpopmax bzmpop",
        "no command blocks, and two clients may pop one element; keep queues elsewhere",
    ),
    ("mset", "send a SET for each key"),
    ("keys randomkey", "use SCAN"),
];

/// The commands that have advice are not called unknown. Redisson takes "unknown command" in reply to a script for
/// the answer of an old Redis, and tries again for ever.
pub fn complaint(name: &[u8]) -> String {
    match ADVICE
        .iter()
        .find(|(names, _)| names.split(' ').any(|known| is(name, known)))
    {
        Some((_, advice)) => format!("{} is not supported; {advice}", quote(name)),
        None => format!(
            "unknown command {}; COMMAND lists those that Cartwheel has",
            quote(name)
        ),
    }
}
