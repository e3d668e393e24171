//! Redis's patterns: `*`, `?`, `[a-c]`, `[^a-c]`, and `\` to take the next byte as it is.

use super::syntax;
use crate::check::Wrong;

/// Matching takes up to this many steps for each byte of text.
const MAX_PATTERN_BYTES: usize = 128;

/// A pattern over bytes. Any bytes are a valid one.
pub struct Pattern(Box<[u8]>);

impl Pattern {
    pub fn new(pattern: &[u8]) -> Result<Self, Wrong> {
        if pattern.len() > MAX_PATTERN_BYTES {
            return syntax(format!(
                "a pattern may have at most {MAX_PATTERN_BYTES} bytes"
            ));
        }
        Ok(Self(pattern.into()))
    }

    pub fn matches(&self, mut text: &[u8]) -> bool {
        let mut pattern = &self.0[..];
        // Where to go on if the latest `*` has to take one more byte. No earlier `*` ever needs to.
        let mut retry = None;
        loop {
            if let [b'*', rest @ ..] = pattern {
                pattern = rest;
                retry = text.get(1..).map(|shorter| (rest, shorter));
                continue;
            }
            let Some((byte, later)) = text.split_first() else {
                return pattern.is_empty();
            };
            if let Some(rest) = after_matching(pattern, *byte) {
                (pattern, text) = (rest, later);
            } else if let Some(again) = retry {
                (pattern, text) = again;
                retry = text.get(1..).map(|shorter| (pattern, shorter));
            } else {
                return false;
            }
        }
    }
}

/// The rest of the pattern, if its first element matches the byte.
fn after_matching(pattern: &[u8], byte: u8) -> Option<&[u8]> {
    let (is_match, rest) = match pattern {
        [] => return None,
        [b'?', rest @ ..] => (true, rest),
        [b'[', b'^', class @ ..] => {
            let (is_in, rest) = search_class(class, byte);
            (!is_in, rest)
        }
        [b'[', class @ ..] => search_class(class, byte),
        [b'\\', literal, rest @ ..] | [literal, rest @ ..] => (*literal == byte, rest),
    };
    is_match.then_some(rest)
}

/// Whether the byte is in the class that ends at the next `]`, and what follows that.
fn search_class(mut class: &[u8], byte: u8) -> (bool, &[u8]) {
    let mut is_in = false;
    loop {
        let (from, to, rest) = match class {
            [] => return (is_in, class),
            [b']', rest @ ..] => return (is_in, rest),
            [b'\\', literal, rest @ ..] => (literal, literal, rest),
            [from, b'-', to, rest @ ..] => (from.min(to), from.max(to), rest),
            [literal, rest @ ..] => (literal, literal, rest),
        };
        is_in |= (from..=to).contains(&&byte);
        class = rest;
    }
}
