//! Cuts a connection's bytes into commands. A command is a flat list of words, so nothing here recurses,
//! and no length that a client declares is ever allocated.
//!
//! ```text
//! *2\r\n$4\r\nHLEN\r\n$5\r\nalice\r\n        or, typed by hand,        HLEN alice\r\n
//! ```

use bytes::Buf;
use smallvec::SmallVec;

use crate::check::{MAX_CHANGES, MAX_REQUEST_BYTES};

const MAX_INLINE_BYTES: usize = 16 << 10;
const MAX_DIGITS: usize = 18;
/// A word may become a change, or a key with its place in line.
const WORD_BYTES: usize = 256;
pub const MAX_WORDS: usize = 16 * MAX_CHANGES;
/// No client of Redis sends a longer word, or more of them, so such a length is no part of a command.
const MOST_IN_REDIS: usize = 512 << 20;

#[derive(Debug, Clone, Copy)]
pub struct Limits {
    bytes: usize,
    words: usize,
}

impl Limits {
    pub const AUTHENTICATED: Self = Self {
        bytes: MAX_REQUEST_BYTES,
        words: MAX_WORDS,
    };
    /// Too little to draw on the budget.
    pub const STRANGER: Self = Self {
        bytes: MAX_INLINE_BYTES,
        words: 64,
    };
}

#[derive(Debug, PartialEq, Eq)]
pub struct Frame<'a> {
    /// None at all for a blank line, which gets no reply.
    pub words: SmallVec<[&'a [u8]; 12]>,
    pub length: usize,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum NoFrame {
    /// There is no point in looking again before there are this many bytes.
    Incomplete(usize),
    TooLarge,
    Malformed(&'static str),
}

const WRONG_LENGTH: NoFrame = NoFrame::Malformed("a bulk string must be as long as it says");

impl<'a> Frame<'a> {
    /// About what the command takes once it is parsed and under way.
    pub fn memory(&self) -> usize {
        2 * self.length + WORD_BYTES * self.words.len()
    }

    pub fn parse(bytes: &'a [u8], limits: Limits) -> Result<Self, NoFrame> {
        if bytes.first() != Some(&b'*') {
            return Self::parse_inline(bytes);
        }
        let mut at = 1;
        let count = length(bytes, &mut at)?;
        if count > limits.words {
            return Err(NoFrame::TooLarge);
        }
        let mut words = SmallVec::new();
        for _ in 0..count {
            let end = word_length(bytes, &mut at)?.saturating_add(at + 2);
            if end > limits.bytes {
                return Err(NoFrame::TooLarge);
            }
            let word = bytes
                .get(at..end)
                .ok_or(NoFrame::Incomplete(end))?
                .strip_suffix(b"\r\n");
            words.push(word.ok_or(WRONG_LENGTH)?);
            at = end;
        }
        Ok(Self { words, length: at })
    }

    fn parse_inline(bytes: &'a [u8]) -> Result<Self, NoFrame> {
        let line = match bytes
            .iter()
            .take(MAX_INLINE_BYTES)
            .position(|byte| *byte == b'\n')
        {
            Some(end) => &bytes[..=end],
            None if bytes.len() < MAX_INLINE_BYTES => {
                return Err(NoFrame::Incomplete(bytes.len() + 1));
            }
            None => return Err(NoFrame::TooLarge),
        };
        // Redis would take the quotes off. To keep them would quietly write to some other key.
        if line.iter().any(|byte| b"\"'".contains(byte)) {
            return Err(NoFrame::Malformed(
                "an inline command cannot have quotes; use redis-cli",
            ));
        }
        let words = line
            .split(u8::is_ascii_whitespace)
            .filter(|word| !word.is_empty())
            .collect();
        Ok(Self {
            words,
            length: line.len(),
        })
    }
}

/// A command that is too large to keep, on its way to being thrown away. If its connection closed instead, a stock client would
/// send again the commands before it, which have run.
#[derive(Default)]
pub struct Oversize {
    /// The words that it has yet to begin, and the bytes that the present one has yet to bring.
    words: Option<usize>,
    bytes: Option<usize>,
}

impl Oversize {
    /// Takes what has come of it off the `input`. Succeeds at its end.
    pub fn discard(&mut self, input: &mut impl Buf) -> Result<(), NoFrame> {
        let plausible = |it| (it <= MOST_IN_REDIS).then_some(it).ok_or(NoFrame::TooLarge);
        loop {
            let (bytes, mut at) = (input.chunk(), 0);
            match (self.words, self.bytes) {
                (None, _) if bytes.starts_with(b"*") => {
                    at = 1;
                    self.words = Some(plausible(length(bytes, &mut at)?)?);
                }
                (None, _) => return Err(NoFrame::TooLarge),
                (Some(0), None) => return Ok(()),
                (Some(words), None) => {
                    self.bytes = Some(plausible(word_length(bytes, &mut at)?)?);
                    self.words = Some(words - 1);
                }
                (_, Some(0)) => match bytes {
                    [b'\r', b'\n', ..] => (at, self.bytes) = (2, None),
                    [] | [_] => return Err(NoFrame::Incomplete(2)),
                    _ => return Err(WRONG_LENGTH),
                },
                (_, Some(_)) if bytes.is_empty() => return Err(NoFrame::Incomplete(1)),
                (_, Some(left)) => {
                    at = left.min(bytes.len());
                    self.bytes = Some(left - at);
                }
            }
            input.advance(at);
        }
    }
}

fn word_length(bytes: &[u8], at: &mut usize) -> Result<usize, NoFrame> {
    if *bytes.get(*at).ok_or(NoFrame::Incomplete(*at + 1))? != b'$' {
        return Err(NoFrame::Malformed(
            "each word of a command must be a bulk string",
        ));
    }
    *at += 1;
    length(bytes, at)
}

/// Reads digits and the line end after them.
fn length(bytes: &[u8], at: &mut usize) -> Result<usize, NoFrame> {
    let (mut number, mut digits) = (0u64, 0);
    loop {
        match bytes[*at + digits..] {
            [digit @ b'0'..=b'9', ..] if digits < MAX_DIGITS => {
                number = number * 10 + u64::from(digit - b'0')
            }
            [b'\r', b'\n', ..] if digits > 0 => break,
            [] | [b'\r'] => return Err(NoFrame::Incomplete(bytes.len() + 1)),
            _ => return Err(NoFrame::Malformed("a length must be digits, then CR LF")),
        }
        digits += 1;
    }
    *at += digits + 2;
    usize::try_from(number).or(Err(NoFrame::TooLarge))
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn parse(bytes: &[u8]) -> Result<Frame<'_>, NoFrame> {
        Frame::parse(bytes, Limits::AUTHENTICATED)
    }

    #[test]
    fn wrong_frames_are_refused_as_soon_as_they_show_it() {
        for malformed in [
            "*-1\r\n",
            "*x",
            "*\r\n",
            "*1\n",
            "*1\r\n:",
            "*1\r\n*",
            "*1\r\n$-",
            "*1\r\n$1\r\nab\r",
            "GET 'a'\n",
        ] {
            assert!(
                matches!(parse(malformed.as_bytes()), Err(NoFrame::Malformed(_))),
                "{malformed:?}"
            );
        }
        for large in [
            "*16001\r\n",
            "*1\r\n$8388608\r\n",
            "*1\r\n$999999999999999999\r\n",
            &"x".repeat(MAX_INLINE_BYTES),
        ] {
            assert_eq!(parse(large.as_bytes()), Err(NoFrame::TooLarge));
        }
        assert_eq!(
            Frame::parse(b"*1\r\n$20000\r\n", Limits::STRANGER),
            Err(NoFrame::TooLarge)
        );
    }

    #[test]
    fn a_typed_line_is_a_command() {
        let frame = parse(b" HLEN \talice\r\nPING").unwrap();
        assert_eq!(
            (&frame.words[..], frame.length),
            (&[&b"HLEN"[..], b"alice"][..], 14)
        );
    }

    proptest! {
        #[test]
        fn a_command_reads_back_wherever_the_network_cuts_it(words in vec(vec(any::<u8>(), 0..30), 0..20)) {
            let mut bytes = format!("*{}\r\n", words.len()).into_bytes();
            for word in &words {
                bytes.extend([format!("${}\r\n", word.len()).as_bytes(), word, b"\r\n"].concat());
            }
            let length = bytes.len();
            for cut in 0..length {
                let outcome = parse(&bytes[..cut]);
                prop_assert!(matches!(outcome, Err(NoFrame::Incomplete(need)) if cut < need && need <= length));
            }
            for cut in 1..length {
                let (mut oversize, mut head) = (Oversize::default(), &bytes[..cut]);
                prop_assert!(matches!(oversize.discard(&mut head), Err(NoFrame::Incomplete(need)) if need > head.len()));
                let mut rest = &[head, &bytes[cut..], b"*1"].concat()[..];
                prop_assert_eq!((oversize.discard(&mut rest), rest), (Ok(()), &b"*1"[..]));
            }
            bytes.extend(b"*1");
            prop_assert_eq!(parse(&bytes), Ok(Frame { words: words.iter().map(Vec::as_slice).collect(), length }));
        }
    }
}
