//! The arguments of the commands that set or show a key's deadline.

use cartwheel_commands::{Conditions, Scale, Step, When};
use cartwheel_runtime::clock;

use super::commands::{Args, Parsed, bad_argument, is, step};
use crate::check::{self, Checker, Wrong};

pub const SECONDS: Scale = Scale {
    unit: 1000,
    is_absolute: false,
};
pub const MILLIS: Scale = Scale {
    unit: 1,
    is_absolute: false,
};
const UNIX_SECONDS: Scale = Scale {
    is_absolute: true,
    ..SECONDS
};
const UNIX_MILLIS: Scale = Scale {
    is_absolute: true,
    ..MILLIS
};

/// The scale that an option of `SET` or `GETEX` names.
pub fn scale_of_option(word: &[u8]) -> Option<Scale> {
    let options = [
        ("ex", SECONDS),
        ("px", MILLIS),
        ("exat", UNIX_SECONDS),
        ("pxat", UNIX_MILLIS),
    ];
    options
        .into_iter()
        .find(|(name, _)| is(word, name))
        .map(|(_, scale)| scale)
}

/// For the string commands, which take no time below 1.
pub fn positive_time(scale: Scale, command: &str, word: &[u8]) -> Result<When, Wrong> {
    match check::integer(word) {
        Some(..=0) => invalid_time(command),
        _ => any_time(scale, command, word),
    }
}

fn any_time(scale: Scale, command: &str, word: &[u8]) -> Result<When, Wrong> {
    let Some(number) = check::integer(word) else {
        return bad_argument("value is not an integer or out of range");
    };
    // Redis would delete the key. Read as seconds, an earlier time than these has passed too.
    let in_seconds = clock::timestamp().0 / 1000..When::EARLIEST_MEANT;
    if scale.is_absolute && scale.unit == 1 && in_seconds.contains(&number.max(0).unsigned_abs()) {
        return bad_argument(format!(
            "invalid expire time in '{command}' command: it takes milliseconds since 1970, and this looks like seconds"
        ));
    }
    match number.checked_mul(scale.unit) {
        Some(millis) if scale.is_absolute => Ok(When::At(millis)),
        Some(millis) if millis.checked_add_unsigned(clock::timestamp().0).is_some() => {
            Ok(When::In(millis))
        }
        _ => invalid_time(command),
    }
}

fn invalid_time<T>(command: &str) -> Result<T, Wrong> {
    bad_argument(format!("invalid expire time in '{command}' command"))
}

fn setting(command: &str, scale: Scale, args: Args) -> Parsed {
    let mut conditions = Conditions::default();
    for word in &args[2..] {
        *match word {
            _ if is(word, "nx") => &mut conditions.has_none,
            _ if is(word, "xx") => &mut conditions.has_one,
            _ if is(word, "gt") => &mut conditions.is_later,
            _ if is(word, "lt") => &mut conditions.is_earlier,
            _ => {
                return bad_argument(format!(
                    "Unsupported option {}",
                    word[..word.len().min(40)].escape_ascii()
                ));
            }
        } = true;
    }
    let Conditions {
        has_none,
        has_one,
        is_later,
        is_earlier,
    } = conditions;
    if has_none && (has_one || is_later || is_earlier) {
        return bad_argument("NX and XX, GT or LT options at the same time are not compatible");
    }
    if is_later && is_earlier {
        return bad_argument("GT and LT options at the same time are not compatible");
    }
    step(
        args[0],
        Step::Expire {
            when: any_time(scale, command, args[1])?,
            conditions,
        },
    )
}

pub fn expire(_: &Checker, args: Args) -> Parsed {
    setting("expire", SECONDS, args)
}

pub fn pexpire(_: &Checker, args: Args) -> Parsed {
    setting("pexpire", MILLIS, args)
}

pub fn expireat(_: &Checker, args: Args) -> Parsed {
    setting("expireat", UNIX_SECONDS, args)
}

pub fn pexpireat(_: &Checker, args: Args) -> Parsed {
    setting("pexpireat", UNIX_MILLIS, args)
}

pub fn persist(_: &Checker, args: Args) -> Parsed {
    step(args[0], Step::Persist)
}

pub fn ttl(_: &Checker, args: Args) -> Parsed {
    step(args[0], Step::ShowDeadline(SECONDS))
}

pub fn pttl(_: &Checker, args: Args) -> Parsed {
    step(args[0], Step::ShowDeadline(MILLIS))
}

pub fn expiretime(_: &Checker, args: Args) -> Parsed {
    step(args[0], Step::ShowDeadline(UNIX_SECONDS))
}

pub fn pexpiretime(_: &Checker, args: Args) -> Parsed {
    step(args[0], Step::ShowDeadline(UNIX_MILLIS))
}
