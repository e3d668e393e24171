//! Rows with their values, cut to a size that can be sent.
//!
//! An object may have any number of siblings of a megabyte each, so it travels a page at a time. A page
//! is itself a row, which has not seen the versions on other pages, so it is safe to merge alone.
//!
//! A row goes with the [receipts](crate::idempotency) that its receiver lacks. If those are many, pages of them go first, each
//! in a row that has nothing else.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use bytes::Bytes;
use cartwheel_causal::{Dot, Dots, Row};
use cartwheel_ring::{Key, KeyHash, Partition, Space};
use serde::{Deserialize, Serialize};

use super::{Digest, HashRange, Store, StoreUnavailable, layout};
use crate::idempotency::{RECEIPT_BYTES, Receipts};

/// A page ends with the version that takes it to either of these.
const PAGE_VERSIONS: usize = 1000;
const PAGE_BYTES: usize = 2 << 20;
/// A page of receipts is about a load.
const PAGE_RECEIPTS: usize = if cfg!(test) { 3 } else { 2048 };
/// After a cold value, so many more are asked for with it. Each may be a megabyte that the page has no room for.
const VALUES_READ_AHEAD: usize = 7;
/// What the rows in a cold range are taken to come to, in deciding how many more ranges to ask for with it.
const LIKELY_RANGE_BYTES: usize = 2 << 10;

/// Background transfers go in loads of about this size, each a millisecond or two of work.
pub(crate) const LOAD_BYTES: usize = 48 << 10;
/// A cart travels whole, so that no write is seen in part. A row over this size may take long, or may never get through a
/// bad link. So background work sends it alone, and after the others.
pub(crate) const LARGE_ROW_BYTES: usize = 2 << 20;

/// What a load does with a row of over [`LARGE_ROW_BYTES`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum LargeRows {
    Take,
    PassOver,
}

/// The receipts that a receiver has, in some rows of one partition.
pub(crate) type HeldReceipts = BTreeMap<KeyHash, Dots>;

/// One load of rows.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Loaded {
    pub parcels: Vec<Parcel>,
    /// The rows that are left out, and must be fetched alone.
    pub put_off: Vec<KeyHash>,
    /// Where the next load would begin.
    pub rest: Option<Cursor>,
}

/// Something to merge into a key's row: a write's delta, a hint, or a replica's copy.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Parcel {
    pub key: Key,
    pub row: Bytes,
    /// For an object, the value of each live dot, in order.
    pub values: Vec<(Dot, Bytes)>,
    /// Those of the row's that the receiver may lack.
    pub receipts: Receipts,
}

impl Parcel {
    pub fn bare(key: Key, row: Bytes) -> Self {
        Self {
            key,
            row,
            values: Vec::new(),
            receipts: Receipts::default(),
        }
    }

    /// Receipts, in a row that has nothing else.
    pub fn of_receipts(key: Key, receipts: Receipts) -> Self {
        let row = Row::default().with_receipts(receipts.dots());
        Self {
            receipts,
            ..Self::bare(key, row.encode().into())
        }
    }

    /// For one from a disk that has the value of none of its `row`'s receipts.
    pub fn take_receipts_for_aged(&mut self, row: &Row) {
        self.receipts = Receipts::new(Vec::new(), row.receipts().clone());
    }

    /// The row, if the parcel is sound: no version may become live without its value, nor any dot without its key's name.
    pub fn open(&self) -> Option<Row> {
        let row = Row::decode(&self.row).ok()?;
        let is_complete = self.key.space() == Space::Cart
            || row
                .live_dots(Dot::FIRST)
                .eq(self.values.iter().map(|(dot, _)| *dot));
        let has_what_it_needs = is_complete && (self.key.has_name() || !row.has_contents());
        has_what_it_needs.then_some(row)
    }

    pub fn bytes(&self) -> usize {
        let values: usize = self
            .values
            .iter()
            .map(|(_, value)| size_of::<Dot>() + value.len())
            .sum();
        self.key.as_bytes().len() + self.row.len() + values + self.receipts.bytes()
    }
}

/// A replica's whole row, and for an object the values of its live dots from some dot up to `until`.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Page {
    pub row: Bytes,
    pub values: Vec<(Dot, Bytes)>,
    pub until: Option<Dot>,
    /// Some of the row's that may be on no other disk.
    pub receipts: Receipts,
    /// Every owner is known to have the row on disk.
    pub is_everywhere: bool,
}

impl Page {
    /// What [`crate::Read::max_bytes`] limits.
    pub fn bytes(&self) -> usize {
        self.row.len()
            + self
                .values
                .iter()
                .map(|(_, value)| value.len())
                .sum::<usize>()
    }
}

/// Which of an object's versions a page begins with.
#[derive(Debug, Clone, Copy)]
pub(crate) struct PageStart<'a> {
    pub from: Dot,
    /// Versions whose values would only waste the page: another replica knows them to be dead, or an earlier page
    /// showed their twins.
    pub unwanted: &'a Row,
}

/// Where a transfer stopped: at this dot of this key.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Cursor {
    pub key: Key,
    dot: Dot,
}

impl Store {
    /// The page that a client's read gets.
    pub fn page(&mut self, key: &Key, start: PageStart) -> Result<Page, StoreUnavailable> {
        Ok(Page {
            receipts: self.unsynced_receipts(key),
            ..self.page_of_size(key, start, PAGE_BYTES)?
        })
    }

    fn page_of_size(
        &mut self,
        key: &Key,
        start: PageStart,
        mut room: usize,
    ) -> Result<Page, StoreUnavailable> {
        let mut page = Page {
            row: self.encoded_row(key)?,
            ..Page::default()
        };
        if key.space() == Space::Cart {
            return Ok(page);
        }
        let nameless = self.nameless(key);
        let row = self.decode(key, &page.row)?.without(start.unwanted);
        for dot in row.live_dots(start.from) {
            if room == 0 || page.values.len() == PAGE_VERSIONS {
                page.until = Some(dot);
                break;
            }
            let value = self
                .staging
                .get(&layout::value(&self.layout, &nameless, dot))
                .inspect_err(|_| {
                    for later in row.live_dots(dot).skip(1).take(VALUES_READ_AHEAD) {
                        _ = self
                            .staging
                            .get(&layout::value(&self.layout, &nameless, later));
                    }
                })?;
            let value = value.ok_or_else(|| self.staging.damaged("a live version has no value"))?;
            room = room.saturating_sub(value.len());
            page.values.push((dot, value));
        }
        Ok(page)
    }

    /// A key's row from one dot on, as much as fits in a load, and where the rest begins. Its receiver has the receipts `held`.
    pub fn parcel(
        &mut self,
        key: &Key,
        from: Dot,
        held: &Dots,
    ) -> Result<(Parcel, Option<Dot>), StoreUnavailable> {
        let row = self.encoded_row(key)?;
        self.complete(Parcel::bare(key.clone(), row), from, held)
    }

    /// A cart of ordinary size as it is stored, with no decoding, unless this disk has the value of any receipt.
    pub fn bare_parcel(&mut self, key: &Key) -> Result<Option<Parcel>, StoreUnavailable> {
        if self.has_receipts || self.old_records.is_some() {
            return Ok(None);
        }
        let slot = self.load_slot(self.id_of(key))?;
        let key = slot.name().unwrap_or_else(|| key.clone());
        let is_plain = key.space() == Space::Cart && slot.bytes().len() <= LARGE_ROW_BYTES;
        Ok(is_plain.then(|| Parcel::bare(key, slot.encoded())))
    }

    /// Does that for a bare parcel that has the stored row.
    fn complete(
        &mut self,
        bare: Parcel,
        from: Dot,
        held: &Dots,
    ) -> Result<(Parcel, Option<Dot>), StoreUnavailable> {
        let key = &bare.key;
        let whole = self.decode(key, &bare.row)?;
        let lacked = whole.receipts().without(held);
        let receipts = self.receipts(key, whole.receipts(), &lacked, PAGE_RECEIPTS)?;
        if receipts.dots() != lacked {
            return Ok((Parcel::of_receipts(key.clone(), receipts), Some(from)));
        }
        if key.space() == Space::Cart {
            return Ok((Parcel { receipts, ..bare }, None));
        }
        let start = PageStart {
            from,
            unwanted: &Row::default(),
        };
        let Page { values, until, .. } = self.page_of_size(key, start, LOAD_BYTES)?;
        let page = (whole.page(from, until)).with_receipts(whole.receipts().clone());
        let row = page.encode().into();
        Ok((
            Parcel {
                row,
                values,
                receipts,
                ..bare
            },
            until,
        ))
    }

    /// Whether a row would be [large](LARGE_ROW_BYTES), with the receipts that are not `held`.
    pub fn is_large(&mut self, key: &Key, held: &Dots) -> Result<bool, StoreUnavailable> {
        let encoded = self.encoded_row(key)?;
        Ok(encoded.len() > LARGE_ROW_BYTES
            || are_large(&self.decode(key, &encoded)?.receipts().without(held)))
    }

    /// What a fetch of some sorted stretches is to say of this node's receipts. It must have few rows in them.
    pub fn held_receipts(
        &mut self,
        partition: Partition,
        stretches: &[HashRange],
        resume: Option<&Cursor>,
    ) -> Result<HeldReceipts, StoreUnavailable> {
        let (mut held, mut outcome) = (HeldReceipts::new(), Ok(()));
        if !self.has_receipts {
            return Ok(held);
        }
        let start = resume
            .map(|it| layout::row(&self.layout, &it.key))
            .unwrap_or_default();
        for stretch in stretches {
            if self
                .sum(partition, *stretch)
                .is_some_and(|(_, rows)| rows == 0)
            {
                continue;
            }
            let from = layout::rows_from(partition, stretch.first().into()).max(start.clone());
            outcome = outcome.and(self.scan_from(&from, partition, *stretch, |row| {
                let receipts = receipts_in(row.encoded);
                held.extend((!receipts.is_empty()).then_some((*row.hash, receipts)));
                ControlFlow::Continue(())
            }));
        }
        // A row that its first page of receipts has just made is in no scan yet.
        if let Some(Cursor { key, .. }) = resume {
            held.insert(self.layout.hash_of(key), self.row(key)?.receipts().clone());
        }
        outcome.map(|()| held)
    }

    /// One load of the rows in some sorted stretches. It leaves out those whose digests are `held`, which is sorted too.
    pub fn load(
        &mut self,
        partition: Partition,
        stretches: &[HashRange],
        (held, held_receipts): (&[Digest], &HeldReceipts),
        resume: Option<&Cursor>,
        most_bytes: usize,
        large_rows: LargeRows,
    ) -> Result<Loaded, StoreUnavailable> {
        let most_bytes = most_bytes.clamp(1, LOAD_BYTES);
        self.read_ahead(most_bytes / 2 * 3);
        let (mut load, none) = (Load::default(), Dots::default());
        let start = resume
            .map(|bookmark| layout::row(&self.layout, &bookmark.key))
            .unwrap_or_default();
        for stretch in stretches {
            // One row more than fits, to serve as the bookmark.
            let (mut found, mut planned) = (Vec::new(), load.bytes);
            let from = layout::rows_from(partition, stretch.first().into()).max(start.clone());
            let scanned = self.scan_from(&from, partition, *stretch, |row| {
                if !held.is_empty() && held.binary_search(&row.digest()).is_ok() {
                    return ControlFlow::Continue(());
                }
                let is_spare = planned >= most_bytes;
                planned += row.key.as_bytes().len() + row.encoded.len();
                let is_passed_over =
                    large_rows == LargeRows::PassOver && row.encoded.len() > LARGE_ROW_BYTES;
                let encoded = match is_spare || is_passed_over {
                    true => Bytes::new(),
                    false => Bytes::copy_from_slice(row.encoded),
                };
                let theirs = held_receipts.get(row.hash).unwrap_or(&none);
                let lacked = receipts_in(&encoded).without(theirs);
                let passed_over = (is_passed_over
                    || (large_rows == LargeRows::PassOver && are_large(&lacked)))
                .then_some(*row.hash);
                let theirs =
                    (!lacked.is_empty() || row.key.space() == Space::Object).then_some(theirs);
                found.push((
                    Parcel::bare(row.key, encoded),
                    theirs,
                    is_spare,
                    passed_over,
                ));
                if is_spare {
                    ControlFlow::Break(())
                } else {
                    ControlFlow::Continue(())
                }
            });
            if scanned.is_err() {
                load.miss(LIKELY_RANGE_BYTES);
                if load.bytes >= most_bytes {
                    break;
                }
                continue;
            }

            for (mut parcel, theirs, is_spare, passed_over) in found {
                let dot = resume
                    .filter(|mark| mark.key == parcel.key)
                    .map_or(Dot::FIRST, |mark| mark.dot);
                if is_spare || load.bytes >= most_bytes {
                    return load.finish(Some(Cursor {
                        key: parcel.key,
                        dot,
                    }));
                }
                if passed_over.is_some() {
                    load.passed_over = passed_over;
                    load.bytes += LARGE_ROW_BYTES;
                    continue;
                }
                let mut rest = None;
                if let Some(theirs) = theirs {
                    let Ok(paged) = self.complete(parcel, dot, theirs) else {
                        load.miss(LIKELY_RANGE_BYTES);
                        continue;
                    };
                    (parcel, rest) = paged;
                }
                let bookmark = rest.map(|dot| Cursor {
                    key: parcel.key.clone(),
                    dot,
                });
                load.bytes += parcel.bytes();
                load.parcels.push(parcel);
                if bookmark.is_some() {
                    return load.finish(bookmark);
                }
            }
        }
        load.finish(None)
    }
}

fn receipts_in(encoded: &[u8]) -> Dots {
    Row::decode(encoded).map_or_else(|_| Dots::default(), |row| row.receipts().clone())
}

fn are_large(receipts: &Dots) -> bool {
    receipts.count() > (LARGE_ROW_BYTES / RECEIPT_BYTES) as u64
}

/// A load being gathered. It goes on past what is cold, so that all of that is waited for together.
#[derive(Default)]
struct Load {
    parcels: Vec<Parcel>,
    passed_over: Option<KeyHash>,
    bytes: usize,
    has_missed: bool,
}

impl Load {
    fn miss(&mut self, likely_bytes: usize) {
        self.bytes += likely_bytes;
        self.has_missed = true;
    }

    fn finish(self, rest: Option<Cursor>) -> Result<Loaded, StoreUnavailable> {
        if self.has_missed {
            Err(StoreUnavailable)
        } else {
            Ok(Loaded {
                parcels: self.parcels,
                put_off: Vec::from_iter(self.passed_over),
                rest,
            })
        }
    }
}
