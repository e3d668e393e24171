//! What a checkout has taken out of a cart. The cart keeps that for a while, so that a retry is given the same lines.
//!
//! ```text
//! taking = tag until:8 request:16 [length (lane start units)*] row
//! ```
//!
//! One that hides its lines lists their dots in front of them, since each read and write of the cart needs those.
//!
//! A taking is a value in a reserved field. No context has its dot, so no client's write ends it. The sweep does, or a later checkout.
//!
//! Attempts at one request that see none of each other's records may take different lines, and nobody knows which answer the client
//! got. So only what they all took is the request's. A checkout therefore does not end its lines, as a removal would: reads
//! [hide](Row::hiding_moves) what every attempt took, and that dies with the records. The rest shows under the dots that it always
//! had, so any write that has seen it still removes it.
//!
//! Below level 13 a checkout ends its lines at once, and the sweep [puts the rest back](Taking::putting_back) under new dots.

use std::cell::LazyCell;

use crate::encoding::{put, take};
use crate::moves::{among, meet};
use crate::{Assignment, Change, Dot, MOVES_FIELD, Plan, Row, Span, TAKINGS_FIELD, Timestamp};
use crate::{Dots, Lane, details_of, is_item};

/// A retry may come after two minutes, and then take a while.
const KEPT_FOR_MS: u64 = 300_000;
/// One of these is stored in front of a taking, which is thus never a whole number.
const HIDING_TAG: u8 = b'h';
const ENDING_TAG: u8 = b'k';
/// Stands for the request in a record that has only [aliases](Taking::noting_twins).
const TWINS: &[u8; 16] = &[0; 16];
/// A checkout leaves so many bytes of old records to the sweep, which waits for those beyond a split.
const MOST_BYTES_LEFT: usize = 64 << 10;
/// A request that has so many records gets no further [seal](Taking::sealing).
const MOST_RECORDS: usize = 8;

/// One attempt's, as a row has it.
pub struct Taking<'a> {
    dots: Span,
    until: Timestamp,
    /// A hash of the idempotency key.
    request: &'a [u8; 16],
    /// Empty unless it hides.
    listed: &'a [u8],
    lines: &'a [u8],
    /// Its write has left the lines live.
    hides: bool,
}

/// What the attempts at one request have taken.
struct Comparison {
    /// The lines that any of them has.
    all: Row,
    /// The dots of those that not all of them have, as dead.
    doubtful: Row,
}

impl<'a> Taking<'a> {
    /// The change that records that a request has taken these lines. Whatever else its write removes, it leaves them live.
    pub fn recording(request: &[u8; 16], lines: &Row, now: Timestamp) -> Change {
        assigning(HIDING_TAG, request, lines, now)
    }

    /// The same below level 13, for lines that a read of `cart` shows, and that the write is to end. It names those that a merge
    /// has moved, so that they are not put back.
    pub fn recording_an_end(request: &[u8; 16], lines: &Row, cart: &Row, now: Timestamp) -> Change {
        let moved = cart.hidden_by_moves().unwrap_or_default();
        let lines = lines.merge(&moved.superseded_in(MOVES_FIELD));
        assigning(ENDING_TAG, request, &lines, now)
    }

    /// What to store with new `aliases`. A row drops those of dead dots, but two attempts that each took one twin took the same.
    pub fn noting_twins(cart: &'a Row, aliases: &Row) -> Row {
        let is_dead = |it: &Span| cart.is_dead(it.first());
        let dead = Row::killing(aliases.aliased_spans().filter(is_dead));
        let has_one = |it: &Self| meet(&it.taken(), &dead);
        let takings = Self::all_in(cart).filter(|it| !dead.is_empty() && has_one(it));
        takings
            .map(|it| it.until)
            .max()
            .map_or_else(Row::default, |until| {
                let (timestamp, value) = (until, &encode(ENDING_TAG, TWINS, aliases, until)[..]);
                Row::assigning(
                    TAKINGS_FIELD,
                    Assignment { timestamp, value },
                    Span::named_after(value),
                )
            })
    }

    fn row(&self) -> Row {
        Row::decode(self.lines).unwrap_or_default()
    }

    /// The dots of its lines, as dead.
    fn taken(&self) -> Row {
        match self.hides {
            true => Row::of_dead(&self.listed().collect()),
            false => Row::killing(self.row().live_spans()),
        }
    }

    fn listed(&self) -> impl Iterator<Item = Span> {
        let mut bytes = self.listed;
        std::iter::from_fn(move || {
            let (lane, start) = (Lane(take(&mut bytes).ok()?), take(&mut bytes).ok()?);
            let end = start.checked_add(take(&mut bytes).ok()?)?;
            Some(Span { lane, start, end }).filter(|it| it.is_valid())
        })
    }

    fn all_in(cart: &'a Row) -> impl Iterator<Item = Self> {
        (cart.assignments(TAKINGS_FIELD)).filter_map(|(dots, it)| Self::decode(dots, it.value))
    }

    fn decode(dots: Span, stored: &'a [u8]) -> Option<Self> {
        let (tag, rest) = stored.split_first()?;
        let (until, rest) = rest.split_first_chunk()?;
        let (request, mut rest) = rest.split_first_chunk()?;
        let length = match *tag {
            HIDING_TAG => take(&mut rest).ok()?.try_into().ok()?,
            ENDING_TAG => 0,
            _ => return None,
        };
        let (listed, lines) = rest.split_at_checked(length)?;
        Some(Self {
            dots,
            until: Timestamp(u64::from_be_bytes(*until)),
            request,
            listed,
            lines,
            hides: *tag == HIDING_TAG,
        })
    }

    /// With those of one request next to each other.
    fn sorted_in(cart: &'a Row) -> Vec<Self> {
        let mut all = Vec::from_iter(Self::all_in(cart));
        all.sort_unstable_by_key(|it| u128::from_be_bytes(*it.request));
        all
    }

    fn by_request(sorted: &[Self]) -> impl Iterator<Item = &[Self]> {
        sorted.chunk_by(|a, b| a.request == b.request)
    }

    /// The aliases that the cart has or has noted.
    fn twins_in(cart: &'a Row) -> Row {
        let noted = Self::all_in(cart).filter(|it| it.request == TWINS);
        let own = Row {
            aliases: cart.aliases.clone(),
            ..Row::default()
        };
        noted.fold(own, |all, it| all.merge(&it.row()))
    }

    fn compare(attempts: &[Self], twins: &Row) -> Comparison {
        let each = Vec::from_iter(attempts.iter().map(Self::row));
        let all = each.iter().fold(twins.clone(), |all, it| all.merge(it));
        let live = Row::killing(all.live_spans());
        let missed = each.iter().map(|it| live.without(&all.and_twins(it)));
        let doubtful = Row::merge_all(&mut Vec::from_iter(missed));
        Comparison { all, doubtful }
    }

    /// The dots that are hidden for the requests that are `heeded`, as dead. `cart` must be as it is stored.
    fn hidden(cart: &'a Row, is_heeded: impl Fn(&[Self]) -> bool) -> Row {
        let (all, twins) = (
            Self::sorted_in(cart),
            LazyCell::new(|| Self::twins_in(cart)),
        );
        let hiding = Self::by_request(&all).filter(|it| it.iter().any(|it| it.hides));
        let (mut taken, mut heeded, mut doubtful) = (Vec::new(), Vec::new(), Vec::new());
        for attempts in hiding {
            let first = taken.len();
            if let [only] = attempts {
                taken.extend(only.listed());
            } else {
                let Comparison { all, doubtful: own } = Self::compare(attempts, &twins);
                taken.extend(all.without(&own).live_spans());
                doubtful.extend(own.spans());
            }
            if is_heeded(attempts) {
                heeded.extend_from_slice(&taken[first..]);
            }
        }
        let [taken, heeded, doubtful] =
            [taken, heeded, doubtful].map(|it| Row::of_dead(&Dots::from_iter(it)));
        // A line that returns has its price.
        let returned = among(cart, &doubtful.without(&cart.and_twins(&taken)));
        let items = returned.lines().map(|it| it.field).filter(|it| is_item(it));
        let details = Vec::from_iter(items.map(details_of));
        let details = cart.only_fields(details.iter().map(|it| &it[..]));
        cart.ending_of(&heeded.without(&Row::killing(details.live_spans())))
    }

    /// The delta that gives the cart what only some attempts at a request have ended, unless it has that already.
    pub fn putting_back(cart: &'a Row) -> Option<Row> {
        Self::all_in(cart).find(|it| !it.hides)?;
        let (all, twins) = (Self::sorted_in(cart), Self::twins_in(cart));
        let (mut due, mut doubles) = (Row::default(), Row::default());
        for attempts in Self::by_request(&all).filter(|it| it.len() > 1 && it[0].request != TWINS) {
            let ended = attempts.iter().filter(|it| !it.hides).map(Self::taken);
            let ended = Row::merge_all(&mut Vec::from_iter(ended));
            if ended.is_empty() {
                continue;
            }
            let Comparison { all, doubtful } = Self::compare(attempts, &twins);
            due = due.merge(&all.putting_back(&among(&doubtful, &all.and_twins(&ended))));
            // These may have been put back before they were known for twins.
            let each_twin = all.without(&all.dead());
            doubles = doubles.merge(&each_twin.putting_back(&Row::killing(all.aliased_spans())));
        }
        let surplus = among(&doubles.without(&due), cart).seen();
        Some(due.merge(&surplus)).filter(|it| !cart.covers(it))
    }

    /// Whether the cart has a record of this request.
    pub fn has_any_of(cart: &'a Row, request: &[u8; 16]) -> bool {
        Self::all_in(cart).any(|it| it.request == request)
    }

    /// The lines that every attempt at a request has taken, and the change that saves the records of that again. `cart` must be as it
    /// is stored, since hiding drops aliases.
    pub fn recall(cart: &'a Row, request: &[u8; 16]) -> Option<(Row, Change)> {
        let attempts = Vec::from_iter(Self::all_in(cart).filter(|it| it.request == request));
        attempts.first()?;
        let Comparison { all, doubtful } = Self::compare(&attempts, &Self::twins_in(cart));
        let lines = all.before(&doubtful).stamped_as_in(&all);
        let records = (cart.assignments(TAKINGS_FIELD))
            .filter(|(dots, _)| attempts.iter().any(|it| it.dots == *dots))
            .map(|(dots, stored)| Row::assigning(TAKINGS_FIELD, stored, dots));
        Some((
            lines,
            Change::Graft(Row::merge_all(&mut Vec::from_iter(records)).into()),
        ))
    }

    /// The change by which a retry saves a record of the request once more, under a dot of its own, unless another has. The attempt
    /// that wrote the first may yet replace it with a smaller one, after the retry has answered with its lines.
    pub fn sealing(cart: &'a Row, request: &[u8; 16]) -> Option<Change> {
        let attempts = Vec::from_iter(Self::all_in(cart).filter(|it| it.request == request));
        let first = attempts.first().filter(|it| it.hides)?;
        let copies = attempts
            .iter()
            .filter(|it| (it.until, it.lines) == (first.until, first.lines));
        (copies.count() == 1 && attempts.len() < MOST_RECORDS).then(|| Change::Set {
            field: TAKINGS_FIELD.into(),
            value: encode(HIDING_TAG, request, &first.row(), first.until).into(),
        })
    }

    /// Each record of another request: its dot, that request, and the dots that it has taken, as dead.
    pub fn of_others(
        cart: &'a Row,
        own: &[u8; 16],
    ) -> impl Iterator<Item = (Span, &'a [u8; 16], Row)> {
        let others = Self::all_in(cart).filter(move |it| it.request != own && it.request != TWINS);
        others.map(|it| (it.dots, it.request, it.taken()))
    }

    /// When a sweep first has something to do.
    pub fn first_due(cart: &'a Row) -> Option<Timestamp> {
        let until = Self::by_request(&Self::sorted_in(cart))
            .filter_map(Self::needed_until)
            .min()?;
        Some(Self::putting_back(cart).map_or(until, |_| Timestamp(0)))
    }

    /// The records of one request end together, since those that were left would hide more.
    fn needed_until(attempts: &[Self]) -> Option<Timestamp> {
        attempts.iter().map(|it| it.until).max()
    }

    /// The spent ones that a checkout ends, to make room.
    pub fn in_the_way(cart: &'a Row, now: Timestamp) -> Row {
        match cart.taken_bytes() > MOST_BYTES_LEFT {
            true => Self::spent(cart, now),
            false => Row::default(),
        }
    }

    /// The dots of those that no retry can need once `now` has truly come, and of the lines that they hide, as dead. `cart` must be
    /// as it is stored.
    pub fn spent(cart: &'a Row, now: Timestamp) -> Row {
        let all = Self::sorted_in(cart);
        let is_spent = |attempts: &[Self]| Self::needed_until(attempts) < Some(now);
        let spent = Self::by_request(&all).filter(|it| is_spent(it)).flatten();
        let records = Row::killing(spent.map(|it| it.dots));
        match records.is_empty() || !cart.has_hiding_takings() {
            true => records,
            false => records.merge(&Self::hidden(cart, is_spent)),
        }
    }
}

impl Row {
    #[inline]
    pub(crate) fn has_hiding_takings(&self) -> bool {
        self.last_field() >= Some(TAKINGS_FIELD) && Taking::all_in(self).any(|it| it.hides)
    }

    /// The dots that checkouts hide, as dead.
    pub(crate) fn hidden_by_takings(&self) -> Self {
        match self.has_hiding_takings() {
            true => Taking::hidden(self, |_| true),
            false => Self::default(),
        }
    }
}

impl Plan {
    /// What is left of the `ending` of a write, if that is a checkout whose records hide their lines.
    pub(crate) fn sparing_taken_lines(&self, ending: Row) -> Row {
        let grafted = self.graft().into_iter().flat_map(Taking::all_in);
        let own = self.assigned(TAKINGS_FIELD);
        let own = own.and_then(|it| Taking::decode(Dot::FIRST.span(), it));
        let hiding = grafted.chain(own).filter(|it| it.hides);
        hiding.fold(ending, |ending, it| ending.before(&it.taken()))
    }
}

fn assigning(tag: u8, request: &[u8; 16], lines: &Row, now: Timestamp) -> Change {
    let until = Timestamp(now.0.saturating_add(KEPT_FOR_MS));
    Change::Set {
        field: TAKINGS_FIELD.into(),
        value: encode(tag, request, lines, until).into(),
    }
}

fn encode(tag: u8, request: &[u8; 16], lines: &Row, until: Timestamp) -> Vec<u8> {
    let mut out = [&[tag][..], &until.0.to_be_bytes(), request].concat();
    if tag == HIDING_TAG {
        let mut listed = Vec::new();
        for span in Dots::from_iter(lines.live_spans()).spans() {
            for number in [span.lane.0, span.start, span.units()] {
                put(&mut listed, number);
            }
        }
        put(&mut out, listed.len() as u64);
        out.extend(listed);
    }
    out.extend(lines.encode());
    out
}
