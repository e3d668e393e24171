//! What shoppers ask and are told, apart from how it travels.

use std::sync::Arc;

use smallvec::SmallVec;

/// An item. A cart has a fixed number of slots, and each holds one item after another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Item {
    pub generation: u32,
    pub slot: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Change {
    Add(Item, u32),
    Set(Item, u32),
    Remove(Item),
    Clear,
}

#[derive(Clone, Debug)]
pub enum Request {
    Read {
        after: Option<Arc<[u8]>>,
    },
    Write {
        context: Option<Box<[u8]>>,
        changes: SmallVec<[Change; 1]>,
        idempotency_key: Option<u64>,
    },
    Hash(HashCommand),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum HashCommand {
    GetAll,
    /// `HINCRBY`, `HSET`, `HDEL` or `DEL`.
    Change(Change),
    Expire,
}

impl Request {
    pub fn is_read(&self) -> bool {
        matches!(self, Self::Read { .. } | Self::Hash(HashCommand::GetAll))
    }

    /// Whether it sets, removes or clears.
    pub fn is_edit(&self) -> bool {
        match self {
            Self::Write { context, .. } => context.is_some(),
            Self::Hash(HashCommand::Change(change)) => !matches!(change, Change::Add(..)),
            _ => false,
        }
    }
}

pub type ItemName = [u8; 16];

/// One reply. Decoders refill the same one, so that answers cost no allocation.
#[derive(Debug, Default)]
pub struct Answer {
    pub kind: Kind,
    pub degraded: bool,
    /// A cart's context, a write's token or a refusal's message.
    pub text: Vec<u8>,
    pub lines: Vec<(ItemName, u64)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Kind {
    Cart,
    Saved,
    /// A hash command's integer, or nil.
    Number(Option<u64>),
    Refused,
    /// The reply to a greeting.
    #[default]
    Ready,
}

impl Answer {
    pub fn refill(&mut self, kind: Kind, degraded: bool, text: &[u8]) {
        (self.kind, self.degraded) = (kind, degraded);
        self.text.clear();
        self.text.extend_from_slice(text);
        self.lines.clear();
    }
}

/// A cart, by a number from which its key and the names of its items all follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CartId(u64);

impl CartId {
    pub fn new(seed: u64, rank: u64) -> Self {
        Self(scramble(scramble(seed).wrapping_add(rank)))
    }

    pub fn key(self) -> [u8; 21] {
        let mut key = *b"cart:0000000000000000";
        write_hex(&mut key[5..], self.0);
        key
    }

    /// The key's Redis Cluster slot, which is its partition.
    pub fn partition(self) -> usize {
        usize::from(crc16::State::<crc16::XMODEM>::calculate(&self.key())) % crate::ring::PARTITIONS
    }

    /// Half of a name is a hash, so that an item which strays into another cart is noticed.
    pub fn name(self, item: Item) -> ItemName {
        let number = u64::from(item.generation << 8 | u32::from(item.slot));
        let mut name = [0; 16];
        write_hex(&mut name, scramble(self.0 ^ number) << 32 | number);
        name
    }

    pub fn item(self, name: &ItemName) -> Option<Item> {
        let number = u32::from_str_radix(str::from_utf8(&name[8..]).ok()?, 16).ok()?;
        let item = Item {
            generation: number >> 8,
            slot: number as u8,
        };
        (self.name(item) == *name).then_some(item)
    }
}

impl std::fmt::Display for CartId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&String::from_utf8_lossy(&self.key()))
    }
}

pub fn write_hex(digits: &mut [u8], number: u64) {
    for (place, digit) in digits.iter_mut().rev().enumerate() {
        *digit = b"0123456789abcdef"[(number >> (4 * place)) as usize & 15];
    }
}

/// SplitMix64's output function: one-to-one, so two ranks never share a key.
fn scramble(number: u64) -> u64 {
    let number = (number ^ number >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let number = (number ^ number >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    number ^ number >> 31
}
