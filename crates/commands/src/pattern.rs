//! Redis's patterns: `*`, `?`, `[a-c]`, `[^a-c]`, and `\` to take the next byte as it is.

use cartwheel_causal::Field;
use serde::{Deserialize, Serialize};

/// About as much work as a few ordinary requests.
const STEPS_AT_A_TIME: usize = 1 << 13;

/// A pattern over bytes. Any bytes are a valid one.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Pattern(Box<[u8]>);

impl Pattern {
    /// Matching takes up to this many steps for each byte of text.
    pub const MAX_BYTES: usize = 128;

    /// `None` if it is too long.
    pub fn new(pattern: &[u8]) -> Option<Self> {
        (pattern.len() <= Self::MAX_BYTES).then(|| Self(pattern.into()))
    }

    pub fn matches(&self, text: &[u8]) -> bool {
        let mut matching = Matching::default();
        loop {
            if let Some(is_match) = matching.step(self, text) {
                return is_match;
            }
        }
    }
}

/// How far a pattern and a text have been matched.
#[derive(Default)]
struct Matching {
    pattern: usize,
    text: usize,
    /// Where the latest `*` ends in each, in case it has to take one more byte. No earlier `*` ever needs to.
    star: Option<(usize, usize)>,
}

impl Matching {
    /// Gives the answer, once there is one.
    fn step(&mut self, Pattern(whole): &Pattern, text: &[u8]) -> Option<bool> {
        // In Redis several stars do not match an empty text, though one does.
        if whole.len() > 1 && text.is_empty() {
            return Some(false);
        }
        let pattern = &whole[self.pattern..];
        if let [b'*', ..] = pattern {
            self.pattern += 1;
            self.star = Some((self.pattern, self.text));
            return None;
        }
        let Some(byte) = text.get(self.text) else {
            return Some(pattern.is_empty());
        };
        if let Some(rest) = after_matching(pattern, *byte) {
            (self.pattern, self.text) = (whole.len() - rest.len(), self.text + 1);
        } else if let Some(star) = &mut self.star {
            star.1 += 1;
            (self.pattern, self.text) = *star;
        } else {
            return Some(false);
        }
        None
    }
}

/// Matches many fields, a little at a time.
pub struct Search {
    fields: Vec<Field>,
    matches: Vec<bool>,
    next: Matching,
}

impl Search {
    pub fn among(fields: Vec<Field>) -> Self {
        let (matches, next) = Default::default();
        Self {
            fields,
            matches,
            next,
        }
    }

    /// Gives whether each field matches, once that is known.
    pub fn advance(&mut self, pattern: &Pattern) -> Option<Vec<bool>> {
        for _ in 0..STEPS_AT_A_TIME {
            let Some(field) = self.fields.get(self.matches.len()) else {
                return Some(std::mem::take(&mut self.matches));
            };
            if let Some(is_match) = self.next.step(pattern, field) {
                self.matches.push(is_match);
                self.next = Matching::default();
            }
        }
        None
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
