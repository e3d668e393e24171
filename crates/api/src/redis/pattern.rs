//! Redis's patterns: `*`, `?`, `[a-c]`, `[^a-c]`, and `\` to take the next byte as it is.

use tokio::task::yield_now;

use super::syntax;
use crate::check::Wrong;

/// Matching takes up to this many steps for each byte of text.
const MAX_PATTERN_BYTES: usize = 128;
/// About as much work as a few ordinary requests.
const STEPS_IN_A_TURN: usize = 1 << 13;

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

    pub fn matches(&self, text: &[u8]) -> bool {
        let mut matching = Matching::new(self, text);
        loop {
            if let Some(is_match) = matching.step() {
                return is_match;
            }
        }
    }

    /// Whether each text matches. Other connections run meanwhile.
    pub async fn match_each(&self, texts: Vec<&[u8]>) -> Vec<bool> {
        let (mut matches, mut steps) = (Vec::new(), 0usize);
        for text in texts {
            let mut matching = Matching::new(self, text);
            matches.push(loop {
                if let Some(is_match) = matching.step() {
                    break is_match;
                }
                steps += 1;
                if steps.is_multiple_of(STEPS_IN_A_TURN) {
                    yield_now().await;
                }
            });
        }
        matches
    }
}

/// What is left of a pattern and of a text.
struct Matching<'a> {
    pattern: &'a [u8],
    text: &'a [u8],
    /// Where to go on if the latest `*` has to take one more byte. No earlier `*` ever needs to.
    retry: Option<(&'a [u8], &'a [u8])>,
}

impl<'a> Matching<'a> {
    fn new(Pattern(pattern): &'a Pattern, text: &'a [u8]) -> Self {
        Self {
            // In Redis several stars do not match an empty text, though one does. Nor does `?`.
            pattern: match (&pattern[..], text) {
                ([_, _, ..], []) => b"?",
                _ => pattern,
            },
            text,
            retry: None,
        }
    }

    /// Gives the answer, once there is one.
    fn step(&mut self) -> Option<bool> {
        if let [b'*', rest @ ..] = self.pattern {
            self.pattern = rest;
            self.retry = self.text.get(1..).map(|shorter| (rest, shorter));
            return None;
        }
        let Some((byte, later)) = self.text.split_first() else {
            return Some(self.pattern.is_empty());
        };
        if let Some(rest) = after_matching(self.pattern, *byte) {
            (self.pattern, self.text) = (rest, later);
        } else if let Some(again) = self.retry {
            (self.pattern, self.text) = again;
            self.retry = self.text.get(1..).map(|shorter| (self.pattern, shorter));
        } else {
            return Some(false);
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
