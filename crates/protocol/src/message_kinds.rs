//! The kinds of message, and how many of each a driver has sent.

use std::fmt;

use crate::{Kind, Message};

/// Turns one table of patterns and names into [`Kind`], and the method that tells a message's kind.
macro_rules! message_kinds {
    (match body { $($pattern:pat => $kind:ident: $name:literal,)* }) => {
        /// Which message it is, for metrics and for tests. Most tests want its [`Meaning`](crate::Meaning) instead.
        #[derive(Debug, Clone, Copy, PartialEq, Eq)]
        pub enum Kind {
            $($kind,)*
        }

        impl Kind {
            pub(crate) const ALL: &[Self] = &[$(Self::$kind),*];

            pub fn name(self) -> &'static str {
                match self {
                    $(Self::$kind => $name,)*
                }
            }
        }

        impl Message {
            pub fn kind(&self) -> Kind {
                match &self.body {
                    $($pattern => Kind::$kind,)*
                }
            }
        }
    };
}
pub(crate) use message_kinds;

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

/// What has been sent of one kind of message.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct KindSent {
    pub kind: &'static str,
    pub messages: u64,
    /// The encoded size, without what the transport adds.
    pub bytes: u64,
}

/// Counts the messages that a driver sends, by kind. The driver keeps it, since only the driver encodes them.
#[derive(Debug, Clone)]
pub struct MessagesSent([KindSent; Kind::ALL.len()]);

impl Default for MessagesSent {
    fn default() -> Self {
        Self(std::array::from_fn(|index| KindSent {
            kind: Kind::ALL[index].name(),
            messages: 0,
            bytes: 0,
        }))
    }
}

impl MessagesSent {
    pub fn count(&mut self, message: &Message, bytes: usize) {
        let sent = &mut self.0[message.kind() as usize];
        sent.messages += 1;
        sent.bytes += bytes as u64;
    }

    pub fn of(&self, kind: Kind) -> KindSent {
        self.0[kind as usize]
    }

    /// Every kind, sent or not, and always in the same order.
    pub fn iter(&self) -> impl Iterator<Item = KindSent> {
        self.0.iter().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::GossipMessage;

    #[test]
    fn no_two_kinds_share_a_name() {
        for kind in Kind::ALL {
            let is_namesake = |it: &&Kind| it.name().eq_ignore_ascii_case(kind.name());
            assert_eq!(Kind::ALL.iter().find(is_namesake), Some(kind));
        }
    }

    #[test]
    fn a_message_is_counted_under_its_kind_only() {
        let (mut sent, message) = (
            MessagesSent::default(),
            Message::new(GossipMessage::Buckets(Vec::new())),
        );
        sent.count(&message, 30);
        sent.count(&message, 12);
        let counted: Vec<KindSent> = sent.iter().filter(|sent| sent.messages > 0).collect();
        assert_eq!(
            counted,
            [KindSent {
                kind: "buckets",
                messages: 2,
                bytes: 42
            }]
        );
    }
}
