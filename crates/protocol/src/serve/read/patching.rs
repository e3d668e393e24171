//! A long row goes to a reader as a **patch** of the last one that the same replica sent it.
//!
//! A hot cart's copies always differ by the writes that are on their way, so it is in nearly every answer. But it has changed little or
//! not at all since the last, and the channel delivers answers in order. A patch names its base by digest. So if that is ever missing,
//! the row counts as left out, and is asked for whole. See `journal/patched-answers.md`.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cartwheel_causal::Row;
use cartwheel_ring::{Key, NodeId, Space};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::serve::{Answers, Item, Question, Reply, Tag, Turn};
use crate::store::{Digest, Page};
use crate::time::millis;
use crate::{Map, Time, pieces};

/// A shorter row costs less to send than to compare. A longer one goes by stream, where its patches would overtake it.
const SHORTEST: usize = 512;
const LONGEST: usize = pieces::MOST_IN_FLOW;
/// Of the rows that are kept at each end. Any further ones go whole.
const MOST_BYTES: usize = 2 << 20;
/// How long a sender keeps a row. Its reader does for longer.
const MEMORY: Duration = millis(500);
const READERS_MEMORY: Duration = millis(2000);

/// Goes with a page whose row is to be kept, or has been replaced.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Patch {
    place: u8,
    /// The hash of its nameless key.
    #[serde(with = "postcard::fixint::le")]
    key: u64,
    digest: Digest,
    length: usize,
    /// With one, the page has the row compressed against that, or nothing if it is the same.
    base: Option<Digest>,
}

#[derive(Default)]
pub(crate) struct Patches {
    sent: Map<(u64, NodeId), Last>,
    received: Map<u64, SmallVec<[Received; 1]>>,
    sent_bytes: usize,
    received_bytes: usize,
    swept: Time,
}

struct Last {
    row: Bytes,
    digest: Digest,
    at: Time,
}

struct Received {
    from: NodeId,
    last: Last,
    /// With the latest of this node's own copies that it has been found to have merged.
    decoded: Option<(Arc<Row>, Digest)>,
}

impl Patches {
    pub fn tick(&mut self, now: Time) {
        if now - self.swept < MEMORY {
            return;
        }
        self.swept = now;
        self.sent.retain(|_, it| now - it.at < MEMORY);
        self.received.retain(|_, all| {
            all.retain(|it| now - it.last.at < READERS_MEMORY);
            !all.is_empty()
        });
        self.sent_bytes = self.sent.values().map(|it| it.row.len()).sum();
        let received = self.received.values().flatten();
        self.received_bytes = received.map(|it| it.last.row.len()).sum();
    }

    /// The other half of its room is for the answers that are on their way.
    pub fn has_room(&self) -> bool {
        self.received_bytes < MOST_BYTES / 2
    }

    /// Makes the rows whole again. It must be shown every answer, whether or not its ballot is still under way.
    pub fn apply(&mut self, now: Time, from: NodeId, answers: &mut Answers) {
        for patch in std::mem::take(&mut answers.patches) {
            if let Some(at) = answers.pages.iter().position(|it| it.0 == patch.place) {
                match self.restore(now, from, &patch, &answers.pages[at].1.row) {
                    Some(row) => answers.pages[at].1.row = row,
                    None => answers.left_out.push(answers.pages.remove(at).0),
                }
            }
        }
    }

    fn restore(&mut self, now: Time, from: NodeId, patch: &Patch, bytes: &Bytes) -> Option<Bytes> {
        let mut all = self.received.get_mut(&patch.key).into_iter().flatten();
        let known = all.find(|it| it.from == from);
        let row = match (patch.base, known.as_ref().map(|it| &it.last)) {
            (None, _) => bytes.clone(),
            (Some(base), Some(last)) if base == last.digest && bytes.is_empty() => last.row.clone(),
            (Some(base), Some(last)) if base == last.digest && patch.length <= LONGEST => {
                let row = lz4_flex::block::decompress_with_dict(bytes, patch.length, &last.row);
                row.ok()?.into()
            }
            _ => return None,
        };
        let last = Last {
            row: row.clone(),
            digest: patch.digest,
            at: now,
        };
        match known {
            Some(known) => {
                self.received_bytes = self.received_bytes - known.last.row.len() + row.len();
                known.decoded.take_if(|_| known.last.row != row);
                known.last = last;
            }
            None if self.received_bytes < MOST_BYTES => {
                self.received_bytes += row.len();
                let all = self.received.entry(patch.key).or_default();
                all.push(Received {
                    from,
                    last,
                    decoded: None,
                });
            }
            None => {}
        }
        Some(row)
    }

    /// A page's row, if it has merged this node's `own` copy. One that keeps coming is decoded, compared and rendered only once.
    pub fn decode_beyond(
        &mut self,
        key: &Key,
        page: &Page,
        (own, digest): (&Row, Digest),
    ) -> Option<Arc<Row>> {
        let all = (page.row.len() >= SHORTEST).then(|| self.received.get_mut(&key.table_hash()));
        let known = (all.flatten().into_iter().flatten()).find(|it| it.last.row == page.row);
        let mut once = None;
        let decoded = known.map_or(&mut once, |it| &mut it.decoded);
        let row = match decoded {
            Some((row, merged)) if *merged == digest => return Some(row.clone()),
            Some((row, _)) => row.clone(),
            None => Arc::new(Row::decode(&page.row).ok()?),
        };
        row.has_merged(own).then_some(())?;
        *decoded = Some((row.clone(), digest));
        Some(row)
    }
}

/// Sends a replica's answers.
pub(in crate::serve) fn reply(
    turn: &mut Turn,
    (to, tag): (NodeId, Tag),
    question: &Question,
    answers: Answers,
) {
    let key_at = |place: u8| &question.keys[usize::from(place)].key;
    let is_long = |(place, page): &(u8, Page)| {
        (SHORTEST..=LONGEST).contains(&page.row.len()) && key_at(*place).space() == Space::Cart
    };
    if to == turn.me || !answers.pages.iter().any(is_long) {
        return turn.peers.reply(to, tag, Reply::Answers(answers));
    }
    let (mut patched, mut rows) = (answers.clone(), SmallVec::<[_; 4]>::new());
    let memory = &mut turn.peers.patches;
    for (place, page) in patched.pages.iter_mut().filter(|it| is_long(it)) {
        let (key, at) = (key_at(*place).table_hash(), turn.now);
        if !question.takes_patches {
            memory.sent.remove(&(key, to));
            continue;
        }
        let last = memory.sent.get(&(key, to));
        if last.is_none() && memory.sent_bytes >= MOST_BYTES {
            continue;
        }
        let row = page.row.clone();
        let digest = turn.store.digest_of(key_at(*place), &row);
        page.row = match last {
            None => row.clone(),
            Some(last) if last.row == row => Bytes::new(),
            Some(last) => lz4_flex::block::compress_with_dict(&row, &last.row).into(),
        };
        patched.patches.push(Patch {
            place: *place,
            key,
            digest,
            length: row.len(),
            base: last.map(|it| it.digest),
        });
        rows.push((key, Last { row, digest, at }));
    }
    let shortened = patched.patches.iter().filter(|it| it.base.is_some());
    let shortened = shortened.count() as u64;
    if !(turn.peers).send_if_quick(to, Item::Reply(tag, Reply::Answers(patched))) {
        return turn.peers.reply(to, tag, Reply::Answers(answers));
    }
    turn.counters.rows_patched += shortened;
    let memory = &mut turn.peers.patches;
    for (key, last) in rows {
        memory.sent_bytes += last.row.len();
        memory.sent_bytes -= (memory.sent.insert((key, to), last)).map_or(0, |it| it.row.len());
    }
}
