//! The arguments of the commands that set or show a key's deadline. `draft` has what the commands do.

use cartwheel_runtime::clock;

use super::commands::{Args, Parsed, bad_argument, is, step};
use super::draft::Step;
use crate::check::{self, Checker, Wrong};
use crate::lifetime::When;

/// How a command gives or shows a time.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Scale {
    /// Milliseconds in one unit.
    pub unit: i64,
    /// Since 1970, and not from now.
    pub is_absolute: bool,
}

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

/// `NX`, `XX`, `GT` and `LT`.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Conditions {
    has_none: bool,
    has_one: bool,
    is_later: bool,
    is_earlier: bool,
}

impl Conditions {
    /// Whether the command would move a deadline that is sooner.
    pub fn may_lengthen(self) -> bool {
        !self.has_none && !self.is_earlier
    }

    /// `old` is `None` for a key that never expires.
    pub fn allow(self, old: Option<i64>, new: i64) -> bool {
        match old {
            None => !self.has_one && !self.is_later,
            Some(old) => {
                !self.has_none && (!self.is_later || new > old) && (!self.is_earlier || new < old)
            }
        }
    }
}

impl Scale {
    /// The scale that an option of `SET` or `GETEX` names.
    pub fn of_option(word: &[u8]) -> Option<Self> {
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
    pub fn positive(self, command: &str, word: &[u8]) -> Result<When, Wrong> {
        match check::integer(word) {
            Some(..=0) => invalid_time(command),
            _ => self.any(command, word),
        }
    }

    fn any(self, command: &str, word: &[u8]) -> Result<When, Wrong> {
        let Some(number) = check::integer(word) else {
            return bad_argument("value is not an integer or out of range");
        };
        match number.checked_mul(self.unit) {
            Some(millis) if self.is_absolute => Ok(When::At(millis)),
            Some(millis) if millis.checked_add_unsigned(clock::timestamp().0).is_some() => {
                Ok(When::In(millis))
            }
            _ => invalid_time(command),
        }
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
            when: scale.any(command, args[1])?,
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
