//! Getting the rows that differ from one source, and holding them until the node has merged them.

use std::collections::VecDeque;

use cartwheel_causal::{Dot, Dots, Row};
use cartwheel_disk::Urgency;
use cartwheel_ring::{NodeId, Partition};

use super::Turn;
use super::items::{RepairItem, Rows, Want};
use super::line::Line;
use crate::message::Id;
use crate::pacing::pacer::{cost, time};
use crate::store::{Digest, HashRange, Hold, LOAD_BYTES, LargeRows, Parcel, RowId, read_all};
use crate::timing::background::STALLED_AFTER;
use crate::{Map, Time};

/// What is set aside for a row before its size is known.
const LIKELY_ROW_BYTES: usize = 256;
/// Enough for 50,000 carts a second over a round trip of 28 ms.
const MAX_REQUESTS: usize = 24;
/// Clients wait while either end works through one request.
const MAX_ROWS: usize = 64;
/// Of large rows, this bounds what is under way before [`MAX_REQUESTS`] does.
const MAX_SET_ASIDE: i64 = 8 * LOAD_BYTES as i64;

/// Who has been asked for each row, and when. Other sources are not asked for it meanwhile, so it crosses the wire once.
/// The fetch of a row that was put off may never end, so no page waits for that.
pub(super) type Claims = Map<(RowId, LargeRows), (NodeId, Time)>;

/// A row that this node may lack something of.
#[derive(Clone, Copy)]
pub(super) struct Wanted {
    pub row: RowId,
    /// What the source has listed. A row with this digest need not be fetched.
    pub listed: Option<Digest>,
    pub from: Option<Dot>,
}

impl Wanted {
    /// A busy row has changed again by the time that it is listed.
    pub fn has_been_here(&self, turn: &Turn) -> bool {
        (self.listed).is_some_and(|digest| {
            turn.store.has_lately_had(self.row, digest)
                || turn.store.has_lately_merged(self.row, digest)
        })
    }
}

struct Request {
    id: Id,
    rows: Vec<Wanted>,
    set_aside: i64,
    names_receipts: bool,
}

/// Rows that have come, for the node to merge and take out.
pub(crate) struct Load {
    pub rows: Vec<(Parcel, Row)>,
    /// Where they lie, if this node has few others there.
    pub vacancy: Option<(Partition, HashRange)>,
    pub hold: Hold,
    /// A walk cuts its own into slices.
    pub is_of_pull: bool,
}

impl Default for Load {
    fn default() -> Self {
        Self {
            rows: Vec::new(),
            vacancy: None,
            is_of_pull: false,
            hold: Hold::new(Urgency::Background),
        }
    }
}

pub(super) struct Fetches {
    large_rows: LargeRows,
    pub wanted: VecDeque<Wanted>,
    requests: Vec<Request>,
    /// How many rows the last reply had room for, if not for all.
    fitting: Option<usize>,
    pub load: Load,
    /// Those that the source has dealt with.
    pub answered: Vec<RowId>,
    hold: Hold,
}

/// The source has sent a row that makes no sense.
pub(super) struct Unsound;

impl Fetches {
    pub fn new(large_rows: LargeRows) -> Self {
        Self {
            large_rows,
            wanted: VecDeque::new(),
            requests: Vec::new(),
            fitting: None,
            load: Load {
                is_of_pull: true,
                ..Load::default()
            },
            answered: Vec::new(),
            hold: Hold::new(Urgency::Background),
        }
    }

    pub fn is_done(&self) -> bool {
        self.wanted.is_empty() && self.requests.is_empty() && self.load.rows.is_empty()
    }

    pub fn advance(&mut self, turn: &mut Turn, line: &mut Line, claims: &mut Claims) {
        let most_bytes = line.largest_load(turn);
        let likely = most_bytes.div_ceil(LIKELY_ROW_BYTES).min(MAX_ROWS);
        let count = self.fitting.map_or(likely, |it| likely.min(2 * it)).max(1);
        let mut unseen = self.wanted.len();
        while unseen > 0
            && self.requests.len() < MAX_REQUESTS
            && self.requests.iter().map(|it| it.set_aside).sum::<i64>() < MAX_SET_ASIDE
            && self.load.rows.is_empty()
            && turn.store.has_room()
            && turn.pacer.has_time()
            && turn.pacer.has_credit()
        {
            let next = self.wanted.iter().take(count.min(unseen));
            let Ok(own) =
                turn.attempt(&mut self.hold, |turn| {
                    read_all(next.map(|it| {
                        Ok((turn.store.digest(it.row)?, turn.store.receipt_dots(it.row)?))
                    }))
                })
            else {
                return;
            };
            unseen -= own.len();
            let before = self.wanted.len();
            let mut asked = Vec::<(Wanted, _, _)>::new();
            for (own, receipts) in own {
                let wanted = self.wanted.pop_front().expect("it was just read");
                let is_claimed =
                    claims
                        .get(&(wanted.row, self.large_rows))
                        .is_some_and(|&(peer, since)| {
                            peer != line.peer
                                && turn.now - since < STALLED_AFTER
                                && !(turn.is_down)(peer)
                        });
                match wanted.listed == Some(own) || wanted.has_been_here(turn) {
                    true => {}
                    // A hint is listed once for each of its causes.
                    false
                        if asked
                            .last()
                            .is_some_and(|(it, ..)| it.row == wanted.row && it.from.is_none()) => {}
                    false if is_claimed => self.wanted.push_back(wanted),
                    false if wanted.from.is_some() && !asked.is_empty() => {
                        self.wanted.push_back(wanted)
                    }
                    false => asked.push((wanted, own, receipts)),
                }
            }
            if !asked.is_empty() && !self.ask(turn, line, claims, &asked, most_bytes) {
                (asked.iter().rev()).for_each(|(it, ..)| self.wanted.push_front(*it));
                return;
            }
            // Rows that must wait are no reason to come back soon.
            turn.pacer
                .take_time(time::LOOKUP * (before - self.wanted.len()));
        }
    }

    fn ask(
        &mut self,
        turn: &mut Turn,
        line: &mut Line,
        claims: &mut Claims,
        asked: &[(Wanted, Digest, Dots)],
        most_bytes: usize,
    ) -> bool {
        let want = Want {
            rows: asked
                .iter()
                .map(|(it, own, receipts)| (it.row, *own, receipts.clone()))
                .collect(),
            from: asked[0].0.from,
            most_bytes,
            large_rows: self.large_rows,
        };
        let set_aside = match self.fitting {
            Some(_) => most_bytes,
            None => most_bytes.min(LIKELY_ROW_BYTES * asked.len()),
        } as i64;
        let names_receipts = want.names_receipts();
        let Some(id) = line.ask(turn, set_aside, |id| RepairItem::Want(id, want)) else {
            return false;
        };
        turn.pacer.spend(set_aside);
        let rows = Vec::from_iter(asked.iter().map(|(it, ..)| *it));
        claims.extend(
            rows.iter()
                .map(|it| ((it.row, self.large_rows), (line.peer, turn.now))),
        );
        self.requests.push(Request {
            id,
            rows,
            set_aside,
            names_receipts,
        });
        true
    }

    pub fn awaits(&self, id: Id) -> bool {
        self.requests.iter().any(|it| it.id == id)
    }

    /// Returns the rows that the source has put off.
    pub fn receive(
        &mut self,
        turn: &mut Turn,
        line: &Line,
        claims: &mut Claims,
        id: Id,
        mut rows: Rows,
    ) -> Result<Vec<RowId>, Unsound> {
        let request = self.requests.extract_if(.., |it| it.id == id).next();
        let mut request = request.ok_or(Unsound)?;
        line.refund(turn, request.set_aside);
        (turn.pacer).spend_on_load(cost::of_keeping(&rows.parcels) - request.set_aside);
        if rows.is_strained {
            turn.pacer.source_is_strained();
        }
        for wanted in &request.rows {
            claims.remove(&(wanted.row, self.large_rows));
        }
        (rows.put_off).retain(|row| request.rows.iter().any(|it| it.row == *row));

        let (done, left) = request
            .rows
            .split_at_mut_checked(rows.done)
            .ok_or(Unsound)?;
        self.answered.extend(done.iter().map(|it| it.row));
        self.fitting = (!left.is_empty()).then_some(rows.done);
        if let Some(next) = left.first_mut() {
            next.from = rows.rest;
        }
        left.iter().rev().for_each(|it| self.wanted.push_front(*it));
        for mut parcel in rows.parcels {
            turn.counters.fetched_bytes += parcel.bytes() as u64;
            let row = parcel.open().ok_or(Unsound)?;
            turn.pacer.take_time(time::of_merging(parcel.row.len()) / 3);
            if !request.names_receipts && parcel.receipts.is_empty() {
                parcel.take_receipts_for_aged(&row);
            }
            self.load.rows.push((parcel, row));
        }
        Ok(rows.put_off)
    }
}
