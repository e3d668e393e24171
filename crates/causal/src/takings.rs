//! What a checkout has taken out of a cart. The cart keeps that for a while, so that a retry is given the same lines.
//!
//! ```text
//! taking = [sale] tag until:8 request:16 [ballot] [length (lane start units)*] [row]
//! ```
//!
//! One that hides its lines lists their dots in front of them, since each read and write of the cart needs those. It leaves the row
//! out if another of its request lists the same dots.
//!
//! A taking is a value in a reserved field. No context has its dot, so no client's write ends it. The sweep does, or a later checkout.
//!
//! Attempts at one request may read different lines. Those that reach a majority first [agree](ballots) on a verdict, which no client
//! can see. Each then records its **answer**, which has no ballot. One that is cut off may answer otherwise, and nobody knows which
//! answer the client got, so only what they all have is the request's. A checkout therefore does not end its lines, as a removal would:
//! reads [hide](Row::hiding_moves) them, and they die with the records. The rest shows under the dots that it always had, so any write
//! that has seen it still removes it.
//!
//! Below level 13 a checkout ends its lines at once, and the sweep [puts the rest back](Taking::putting_back) under new dots.

mod ballots;
mod caveats;
mod sales;
mod selection;

use std::cell::LazyCell;

use crate::encoding::{put, take};
use crate::moves::{among, meet};
use crate::{Assignment, Change, Dot, MOVES_FIELD, Plan, Row, Span, TAKINGS_FIELD, Timestamp};
use crate::{Dots, Lane, details_of, is_item};
pub use ballots::{Ballot, Rival, Standing};
pub(crate) use caveats::Caveats;
use sales::Sale;
pub use selection::Selection;

/// A retry may come after two minutes, and then take a while.
const KEPT_FOR_MS: u64 = 300_000;
/// One of these is stored in front of a taking, which is thus never a whole number.
const HIDING_TAG: u8 = b'h';
const ENDING_TAG: u8 = b'k';
/// It lists its lines too, but only reserves them.
const BALLOT_TAG: u8 = b'b';
/// Stands for the request in a record that has only [aliases](Taking::noting_twins).
const TWINS: &[u8; 16] = &[0; 16];
/// A checkout leaves so many bytes of old records to the sweep, which waits for those beyond a split.
const MOST_BYTES_LEFT: usize = 64 << 10;

/// One attempt's, as a row has it.
pub struct Taking<'a> {
    dots: Span,
    until: Timestamp,
    /// A hash of the idempotency key.
    request: &'a [u8; 16],
    ballot: Option<Ballot>,
    /// Empty unless it hides.
    listed: &'a [u8],
    lines: &'a [u8],
    /// Its write has left the lines live.
    hides: bool,
    sale: Sale<'a>,
}

/// What the attempts at one request have taken.
struct Comparison {
    /// The lines that any of those that count has.
    all: Row,
    /// The dots of those that not all of them have, as dead.
    doubtful: Row,
}

impl<'a> Taking<'a> {
    /// The change that records an answer with these lines. Whatever else its write removes, it leaves them live.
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
        let note = |until| encode(ENDING_TAG, until, TWINS, None, &[], Some(aliases));
        let has_one = |it: &Self| meet(&it.taken(), &dead);
        let takings = Self::all_in(cart).filter(|it| !dead.is_empty() && has_one(it));
        takings
            .map(|it| it.until)
            .max()
            .map_or_else(Row::default, |until| {
                let (timestamp, value) = (until, &note(until)[..]);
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
        let (sale, rest) = Sale::decode(stored)?;
        let (tag, rest) = rest.split_first()?;
        let (until, rest) = rest.split_first_chunk()?;
        let (request, rest) = rest.split_first_chunk()?;
        let (ballot, mut rest) = match *tag {
            BALLOT_TAG => Ballot::decode(rest).map(|(ballot, rest)| (Some(ballot), rest))?,
            _ => (None, rest),
        };
        let length = match *tag {
            HIDING_TAG | BALLOT_TAG => take(&mut rest).ok()?.try_into().ok()?,
            ENDING_TAG => 0,
            _ => return None,
        };
        let (listed, lines) = rest.split_at_checked(length)?;
        Some(Self {
            dots,
            until: Timestamp(u64::from_be_bytes(*until)),
            request,
            ballot,
            listed,
            lines,
            hides: *tag != ENDING_TAG,
            sale,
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

    /// Compares those of the `attempts` that are `counted`.
    fn compare<'b>(
        counted: impl Iterator<Item = &'b Self>,
        attempts: &[Self],
        twins: &Row,
    ) -> Comparison
    where
        'a: 'b,
    {
        let row_of = |own: &Self| {
            let has_it = |it: &&Self| it.hides && it.listed == own.listed && !it.lines.is_empty();
            let other = attempts
                .iter()
                .find(has_it)
                .filter(|_| own.lines.is_empty());
            other.unwrap_or(own).row()
        };
        let each = Vec::from_iter(counted.map(row_of));
        let all = each.iter().fold(twins.clone(), |all, it| all.merge(it));
        let live = Row::killing(all.live_spans());
        let missed = each.iter().map(|it| live.without(&all.and_twins(it)));
        let doubtful = Row::merge_all(&mut Vec::from_iter(missed));
        Comparison { all, doubtful }
    }

    fn answers(attempts: &[Self]) -> impl Iterator<Item = &Self> {
        attempts.iter().filter(|it| it.ballot.is_none())
    }

    /// The dots that all of a request's answers have, and those that only some have.
    fn hidden_by<'b>(attempts: &[Self], twins: impl Fn() -> &'b Row) -> (Vec<Span>, Row) {
        let mut answers = Self::answers(attempts);
        let listed = match (answers.next(), answers.next()) {
            (None, _) => Vec::new(),
            (Some(only), None) if only.hides => only.listed().collect(),
            _ => {
                let Comparison { all, doubtful } =
                    Self::compare(Self::answers(attempts), attempts, twins());
                return (all.without(&doubtful).live_spans().collect(), doubtful);
            }
        };
        (listed, Row::default())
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
            let (own, in_doubt) = Self::hidden_by(attempts, || &twins);
            if is_heeded(attempts) {
                heeded.extend_from_slice(&own);
            }
            taken.extend(own);
            doubtful.extend(in_doubt.spans());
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
            let Comparison { all, doubtful } =
                Self::compare(Self::answers(attempts), attempts, &twins);
            due = due.merge(&all.putting_back(&among(&doubtful, &all.and_twins(&ended))));
            // These may have been put back before they were known for twins.
            let each_twin = all.without(&all.dead());
            doubles = doubles.merge(&each_twin.putting_back(&Row::killing(all.aliased_spans())));
        }
        let surplus = among(&doubles.without(&due), cart).seen();
        Some(due.merge(&surplus)).filter(|it| !cart.covers(it))
    }

    /// Whether an attempt at this request has got as far as its answer.
    pub fn has_answer_to(cart: &'a Row, request: &[u8; 16]) -> bool {
        Self::all_in(cart).any(|it| it.request == request && it.ballot.is_none())
    }

    /// Whether a cart has the answer of a checkout that got a line, and its `old` copy had not seen that.
    pub fn has_sold_since(cart: &'a Row, old: &Row) -> bool {
        let is_news =
            |it: &Self| it.ballot.is_none() && it.request != TWINS && !old.has_seen_any(it.dots);
        Self::all_in(cart).any(|it| is_news(&it) && !it.taken().is_empty())
    }

    /// The [lines](Standing::lines) of a request, and the change that saves its records again.
    pub fn recall(cart: &'a Row, request: &[u8; 16]) -> Option<(Row, Change)> {
        Self::standing(cart, request).map(|it| (it.lines, it.records))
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

    /// The dots of those that no retry can need once `now` has truly come, and of the lines that they hide, as dead, with their
    /// sale mark. `cart` must be as it is stored.
    pub fn spent(cart: &'a Row, now: Timestamp) -> Row {
        let all = Self::sorted_in(cart);
        let is_spent = |attempts: &[Self]| Self::needed_until(attempts) < Some(now);
        let spent = Self::by_request(&all).filter(|it| is_spent(it)).flatten();
        let records =
            Row::killing(spent.flat_map(|it| it.sale.mark().into_iter().chain([it.dots])));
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
    Change::Set {
        field: TAKINGS_FIELD.into(),
        value: encode(tag, until(now), request, None, &listing(lines), Some(lines)).into(),
    }
}

fn until(now: Timestamp) -> Timestamp {
    Timestamp(now.0.saturating_add(KEPT_FOR_MS))
}

fn listing(lines: &Row) -> Vec<u8> {
    let mut listed = Vec::new();
    for span in Dots::from_iter(lines.live_spans()).spans() {
        for number in [span.lane.0, span.start, span.units()] {
            put(&mut listed, number);
        }
    }
    listed
}

fn encode(
    tag: u8,
    until: Timestamp,
    request: &[u8; 16],
    ballot: Option<Ballot>,
    listed: &[u8],
    lines: Option<&Row>,
) -> Vec<u8> {
    let tag = ballot.map_or(tag, |_| BALLOT_TAG);
    let mut out = [&[tag][..], &until.0.to_be_bytes(), request].concat();
    if let Some(ballot) = ballot {
        ballot.encode(&mut out);
    }
    if tag != ENDING_TAG {
        put(&mut out, listed.len() as u64);
        out.extend(listed);
    }
    out.extend(lines.into_iter().flat_map(Row::encode));
    out
}
