//! The kinds of message, and how many of each a driver has sent.

use crate::Message;

/// Turns one table of patterns and names into the methods that name and number a message's kind.
macro_rules! message_kinds {
    (match body { $($pattern:pat => $name:literal,)* }) => {
        /// The name of every kind of message.
        pub(crate) const KINDS: &[&str] = &[$($name),*];

        /// The name of this message's kind, for metrics and for tests.
        pub fn kind(&self) -> &'static str {
            Self::KINDS[self.kind_index()]
        }

        pub(crate) fn kind_index(&self) -> usize {
            match &self.body {
                $($pattern => const { crate::message_kinds::index_of($name) },)*
            }
        }
    };
}
pub(crate) use message_kinds;

/// Finds a name in [`Message::KINDS`], at compile time.
pub(crate) const fn index_of(name: &str) -> usize {
    let mut index = 0;
    while !Message::KINDS[index].eq_ignore_ascii_case(name) {
        index += 1;
    }
    index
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
pub struct MessagesSent([KindSent; Message::KINDS.len()]);

impl Default for MessagesSent {
    fn default() -> Self {
        Self(std::array::from_fn(|index| KindSent {
            kind: Message::KINDS[index],
            messages: 0,
            bytes: 0,
        }))
    }
}

impl MessagesSent {
    pub fn count(&mut self, message: &Message, bytes: usize) {
        let sent = &mut self.0[message.kind_index()];
        sent.messages += 1;
        sent.bytes += bytes as u64;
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
        for (index, name) in Message::KINDS.iter().enumerate() {
            assert_eq!(index_of(name), index, "{name}");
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
