//! Following where commands end, in bytes that are not yet to be parsed.

/// It checks nothing: [`Frame`](crate::redis::Frame) ends a connection whose input is malformed.
#[derive(Default)]
pub struct Framing {
    /// The words that the present command has yet to begin, and the bytes that the present word has yet to bring.
    words: usize,
    bytes: usize,
    /// The first byte of the present line, and its number so far.
    line: Option<(u8, usize)>,
}

impl Framing {
    pub fn is_between_commands(&self) -> bool {
        (self.words, self.bytes, self.line) == (0, 0, None)
    }

    pub fn follow(&mut self, mut input: &[u8]) {
        loop {
            let skipped = self.bytes.min(input.len());
            self.bytes -= skipped;
            let Some((&byte, rest)) = input[skipped..].split_first() else {
                return;
            };
            input = rest;
            match (self.line.take().unwrap_or((byte, 0)), byte) {
                ((b'$', length), b'\n') if self.words > 0 => {
                    (self.words, self.bytes) = (self.words - 1, length.saturating_add(2))
                }
                ((b'*', words), b'\n') => self.words = words,
                (_, b'\n') => {}
                ((kind, number), b'0'..=b'9') => {
                    let digit = usize::from(byte - b'0');
                    self.line = Some((kind, number.saturating_mul(10).saturating_add(digit)))
                }
                (line, _) => self.line = Some(line),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_commands_last_byte_ends_it() {
        let mut framing = Framing::default();
        for command in [
            "*3\r\n$3\r\nSET\r\n$0\r\n\r\n$11\r\n*1\r\n$1\r\nx\r\n\r\n",
            "GET $5\r\n",
            "\n",
        ] {
            for cut in 1..=command.len() {
                let (head, tail) = command.as_bytes().split_at(cut);
                framing.follow(head);
                assert_eq!(framing.is_between_commands(), tail.is_empty());
                framing.follow(tail);
                assert!(framing.is_between_commands());
            }
        }
    }
}
