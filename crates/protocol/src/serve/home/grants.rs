//! What a home grants each write: an earlier attempt's dots for a retry, new ones for the rest, or none for now.

use std::cell::LazyCell;
use std::sync::Arc;

use cartwheel_causal::{Allocation, KeyType, LINE_BYTES, Need, Purpose, Row};
use cartwheel_ring::{Key, Space};
use smallvec::SmallVec;

use super::issuer::Issuer;
use super::offers::{Asker, Numbered, Offers};
use super::stamping::Stamper;
use crate::Map;
use crate::idempotency::Receipt;
use crate::idempotency::lifetime::{Earlier, mark_of, stored_deadlines};
use crate::report::{added_to, have_sums, why_no_sum};
use crate::serve::{Fullness, Grant, Number, Offer, Stamped, Turn, Wanted};
use crate::store::{StoreUnavailable, read_all};

/// Where one write's dots come from.
enum Source {
    New,
    /// An attempt that this node has the receipt of.
    Recorded(Receipt),
    /// An attempt earlier in the same batch, by its place there.
    Beside(usize),
    KeyReused,
    /// Nowhere, until the entry has checked the size of the cart.
    MayBeFull(Fullness),
    NeedsARead,
}

/// The receipts that this node has under each write's idempotency key. It is empty if none has a key.
type Records = Vec<Vec<Receipt>>;

/// What this node has of a key.
pub(super) struct Known {
    /// `None` if it cannot be read.
    row: Option<Arc<Row>>,
    records: Records,
}

/// A request that is about to be numbered.
pub(super) struct Applicant<'a> {
    pub asker: Asker,
    pub number: &'a Number,
    pub known: Known,
}

impl Known {
    pub fn of(
        turn: &mut Turn,
        Number { key, writes, .. }: &Number,
    ) -> Result<Self, StoreUnavailable> {
        let partition = turn.partition_of(key);
        let row = turn.store.row(key);
        let has_keys = writes.iter().any(|it| it.request.is_some());
        let records = read_all(writes.iter().filter(|_| has_keys).map(
            |write| match write.request {
                Some(request) => turn.store.attempts(partition, request.id),
                None => Ok(Vec::new()),
            },
        ));
        Ok(Self {
            row: Some(row?),
            records: records?,
        })
    }

    pub fn row(&self) -> Option<&Row> {
        self.row.as_deref()
    }

    /// Takes an earlier attempt's receipt from `find` for each write that has none.
    pub fn add_attempts(&mut self, writes: &[Wanted], find: impl Fn(&Wanted) -> Option<Receipt>) {
        for (write, receipts) in writes.iter().zip(&mut self.records) {
            receipts.extend(receipts.is_empty().then(|| find(write)).flatten());
        }
    }

    /// Only an issuer that has never been shown a row may go by this.
    pub fn nothing(number: &Number) -> Self {
        Self {
            row: None,
            records: vec![Vec::new(); number.writes.len()],
        }
    }
}

impl<'a> Applicant<'a> {
    /// What those that are numbered together have in common: the key, and whether its row is unknown.
    pub fn group(&self) -> (&'a Key, bool) {
        (&self.number.key, self.known.row.is_none())
    }
}

/// Numbers one [group](Applicant::group) of requests.
pub(super) fn grant(
    turn: &mut Turn,
    issuer: &mut Issuer,
    offers: &Offers,
    group: &[Applicant],
) -> SmallVec<[(Asker, Offer, Numbered); 1]> {
    let (key, row) = (
        &group[0].number.key,
        group[0].known.row.clone().unwrap_or_default(),
    );
    let now = turn.now;
    let mut promised = Promised {
        at_most: offers.growth_at_most(key),
        exactly: LazyCell::new(|| offers.growth(key, &row, now)),
        in_this_group: 0,
    };
    let stamper = Stamper::new(turn, key, &row, group.iter().map(|it| it.number));
    let writes = group.iter().flat_map(|it| &it.number.writes);
    let are_numbers = writes.clone().nth(1).is_some()
        && !may_be_no_hash(&row)
        && have_sums(&row, writes.flat_map(|it| added_to(&it.needs)));
    let sifted = SmallVec::<[_; 1]>::from_iter(group.iter().map(|it| {
        let mut sources = sources(&it.number.writes, &it.known.records, &row);
        let stamps = stamps(&stamper, &it.number.writes, &mut sources);
        if key.space() == Space::Cart && !are_numbers {
            hold_back_adds_to_text(&row, &it.number.writes, &mut sources);
        }
        let growth = match key.space() {
            Space::Cart => hold_back(turn, &row, &promised, &it.number.writes, &mut sources),
            _ => 0,
        };
        promised.in_this_group += growth;
        (it, sources, (growth, stamps))
    }));

    let writes = (sifted.iter()).flat_map(|(it, sources, _)| it.number.writes.iter().zip(sources));
    let new_writes = writes.filter(|(_, source)| matches!(source, Source::New));
    let takes_receipt = |write: &Wanted| write.request.is_some() && !write.needs.is_empty();
    let keyed = new_writes
        .clone()
        .filter(|(it, _)| takes_receipt(it))
        .count();
    let needs: SmallVec<[&Need; 1]> = new_writes.flat_map(|(write, _)| &write.needs).collect();
    turn.counters.actors_retired += issuer.make_room();
    let dots = issuer.issue(turn.partition_of(key), key, &row, &needs, turn.entropy);
    list_new_actor(turn, issuer);
    let receipts = issuer.issue_receipts(key, &row, keyed as u64);
    let mut receipts = receipts.into_iter().flat_map(|span| span.dots());

    let (mut dots, dead) = (
        dots.into_iter(),
        LazyCell::new(|| match row.sealed() {
            none if none.is_empty() => row.dead_but_for_traces(),
            sealed => row.dead_but_for_traces().without(&sealed),
        }),
    );
    let writes = group.iter().map(|it| it.number.writes.len()).sum();
    let is_hot = offers.is_hot(&group[0].number.key, writes, turn.peers);
    let offer = |(applicant, sources, (growth, stamps)): (&Applicant, SmallVec<[Source; 1]>, _)| {
        let Number {
            writes, options, ..
        } = applicant.number;
        let mut numbered = Numbered {
            first: None,
            unkeyed: SmallVec::new(),
            keyed: Vec::new(),
            growth,
        };
        let mut grants = Vec::<Grant>::with_capacity(writes.len());
        for (write, source) in writes.iter().zip(sources) {
            turn.counters.retries_recognised +=
                u64::from(matches!(source, Source::Recorded(_) | Source::Beside(_)));
            grants.push(match source {
                Source::New => {
                    let allocation = Allocation {
                        spans: dots.by_ref().take(write.needs.len()).collect(),
                        timestamp: write.timestamp,
                    };
                    numbered.first = numbered.first.or(allocation.spans.first().copied());
                    if write.request.is_none() {
                        let line = |need: &Need| {
                            (key.space() == Space::Cart && need.purpose == Purpose::Contents)
                                .then(|| need.field.clone())
                        };
                        let lines = write.needs.iter().map(line);
                        (numbered.unkeyed).extend(allocation.spans.iter().copied().zip(lines));
                    }
                    let receipt = takes_receipt(write).then(|| receipts.next()).flatten();
                    if let Some((request, dot)) = write.request.zip(receipt) {
                        numbered.keyed.push(Receipt {
                            dot,
                            request,
                            allocation: allocation.clone(),
                        });
                    }
                    Grant::Dots(allocation, receipt)
                }
                Source::Recorded(Receipt {
                    dot, allocation, ..
                }) if mark_of(allocation.timestamp) != 0 => {
                    Grant::DotsAndDeadlines(allocation, dot, stored_deadlines(&row).into())
                }
                Source::Recorded(Receipt {
                    dot, allocation, ..
                }) => Grant::Dots(
                    allocation,
                    Some(dot).filter(|it| *it != Receipt::UNNUMBERED),
                ),
                Source::Beside(earlier) => grants[earlier].clone(),
                Source::KeyReused => Grant::KeyReused,
                Source::NeedsARead => Grant::NeedsARead,
                Source::MayBeFull(fullness) => Grant::MayBeFull(fullness),
            });
        }
        let dead = if options.with_dead {
            Row::clone(&dead)
        } else {
            Row::default()
        };
        (
            applicant.asker,
            Offer {
                grants,
                stamps,
                is_hot,
                dead,
            },
            numbered,
        )
    };
    sifted.into_iter().map(offer).collect()
}

/// For a later proof of a revert to name.
pub(super) fn list_new_actor(turn: &mut Turn, issuer: &mut Issuer) {
    let may_strand = !turn.settings.is_told_of_reverts;
    if let Some(actor) = issuer.drawn.take().filter(|_| may_strand) {
        turn.store.note_actor(turn.settings.level, actor);
    }
}

/// What other writes, which have dots and have yet to come, may add to a cart.
struct Promised<F> {
    at_most: usize,
    exactly: LazyCell<usize, F>,
    in_this_group: usize,
}

/// Withholds new dots from the writes that their entry must check first. Returns the most that the others can add to `cart`.
fn hold_back(
    turn: &Turn,
    cart: &Row,
    promised: &Promised<impl FnOnce() -> usize>,
    writes: &[Wanted],
    sources: &mut [Source],
) -> usize {
    hold_back_surplus(cart, writes, sources, turn.settings.most_surplus_values());
    hold_back_growth(
        cart,
        promised,
        writes,
        sources,
        turn.settings.max_cart_bytes,
    )
}

fn sources(writes: &[Wanted], all_recorded: &Records, copy: &Row) -> SmallVec<[Source; 1]> {
    let mut first_in_batch = Map::default();
    let mut sources = SmallVec::new();
    for (place, write) in writes.iter().enumerate() {
        let Some(request) = write.request else {
            sources.push(Source::New);
            continue;
        };
        let recorded = &all_recorded[place];
        let first = *first_in_batch.entry(request.id).or_insert(place);
        let marks = [&writes[first], write].map(|it| mark_of(it.timestamp));
        let is_like_the_first =
            writes[first].request == write.request && (marks[0] == marks[1] || marks.contains(&0));
        sources.push(
            match Earlier::of(recorded, request, write.timestamp, copy) {
                Earlier::Attempt(record) => Source::Recorded(record.clone()),
                Earlier::OnlyItsChanges => Source::NeedsARead,
                Earlier::AnotherRequest => Source::KeyReused,
                Earlier::Nothing if !is_like_the_first => Source::KeyReused,
                // Two attempts may have worked out different deadlines, which cannot share a dot.
                Earlier::Nothing if first < place && marks == [0, 0] => Source::Beside(first),
                Earlier::Nothing => Source::New,
            },
        );
    }
    sources
}

/// Withholds new dots from each write that cannot have the deadline that it asks for.
fn stamps(stamper: &Stamper, writes: &[Wanted], sources: &mut [Source]) -> Vec<Option<Stamped>> {
    let stamp = |(write, source): (&Wanted, &mut Source)| {
        let stamped = match source {
            Source::Recorded(attempt) => stamper.offer(write, Some(&attempt.allocation)),
            _ => stamper.offer(write, None),
        };
        if stamped.is_none() && write.occasion.is_some() {
            *source = Source::NeedsARead;
        }
        stamped
    };
    writes.iter().zip(sources).map(stamp).collect()
}

/// Lines beside another type may have expired, which only a read can tell.
fn may_be_no_hash(cart: &Row) -> bool {
    (KeyType::ALL.into_iter()).any(|it| it != KeyType::Hash && cart.holds(it))
}

/// Withholds new dots from each unchecked write that needs numbers, and would find none in `cart`.
fn hold_back_adds_to_text(cart: &Row, writes: &[Wanted], sources: &mut [Source]) {
    let stored = LazyCell::new(|| saturate(cart.cart_bytes()));
    for (write, source) in writes.iter().zip(sources) {
        if write.needs_numbers
            && write.checked_up_to.is_none()
            && matches!(source, Source::New)
            && (may_be_no_hash(cart) || why_no_sum(cart, added_to(&write.needs)).is_some())
        {
            *source = Source::MayBeFull(Fullness {
                stored: *stored,
                promised: 0,
                has_text: true,
            });
        }
    }
}

/// Withholds new dots from each unchecked write, if `cart` has as many surplus values as it may.
fn hold_back_surplus(cart: &Row, writes: &[Wanted], sources: &mut [Source], most: usize) {
    if cart.cart_bytes_at_most() < most * LINE_BYTES || cart.surplus_values() < most {
        return;
    }
    let fullness = Fullness {
        stored: saturate(cart.cart_bytes()),
        promised: 0,
        has_text: false,
    };
    for (write, source) in writes.iter().zip(sources) {
        if matches!(source, Source::New) && write.checked_up_to.is_none() {
            *source = Source::MayBeFull(fullness);
        }
    }
}

fn saturate(bytes: usize) -> u32 {
    u32::try_from(bytes).unwrap_or(u32::MAX)
}

/// Withholds new dots from each unchecked write that could take `cart` past the limit, and from each checked one whose
/// check is out of date. It counts the growth that is `promised` already, and the writes before it. Returns the most that
/// the other writes can add.
fn hold_back_growth(
    cart: &Row,
    promised: &Promised<impl FnOnce() -> usize>,
    writes: &[Wanted],
    sources: &mut [Source],
    limit: usize,
) -> usize {
    // Nearly every cart is far too small, which shows without a look at its lines. That overstates what is promised.
    let as_new_line = |need: &Need| LINE_BYTES + need.field.len() + need.value_bytes as usize;
    let most_growth: usize = writes
        .iter()
        .flat_map(|write| &write.needs)
        .map(as_new_line)
        .sum();
    if cart.cart_bytes_at_most() + promised.at_most + promised.in_this_group + most_growth
        <= limit / 4
    {
        return most_growth;
    }
    let cart_bytes = LazyCell::new(|| cart.cart_bytes());
    let mut granted_growth = 0;
    for (write, source) in writes
        .iter()
        .zip(sources)
        .filter(|(_, source)| matches!(source, Source::New))
    {
        let growth = cart.growth_at_most(&write.needs);
        if growth == 0 {
            continue;
        }
        let fullness = Fullness {
            stored: saturate(*cart_bytes),
            promised: saturate(*promised.exactly + promised.in_this_group + granted_growth),
            has_text: false,
        };
        let may_be_full = match write.checked_up_to {
            None => fullness.total() + growth as u64 > limit as u64,
            Some(bytes) => fullness.total() > bytes,
        };
        if may_be_full {
            *source = Source::MayBeFull(fullness);
        } else {
            granted_growth += growth;
        }
    }
    granted_growth
}
