//! What a home grants each write: an earlier attempt's dots for a retry, new ones for the rest, or none for now.

use std::cell::LazyCell;
use std::sync::Arc;

use cartwheel_causal::{Allocation, LINE_BYTES, Need, Row, Span};
use cartwheel_ring::Space;
use smallvec::SmallVec;

use super::issuer::Issuer;
use crate::Map;
use crate::expiry::{self, is_expiry_field};
use crate::idempotency::IdempotencyRecord;
use crate::report::why_no_number;
use crate::serve::{Fullness, Grant, Number, Offer, Turn, Wanted};
use crate::store::{StoreUnavailable, read_all};

/// Where one write's dots come from.
enum Source {
    New,
    /// An attempt that this node has a record of.
    Recorded(Allocation),
    /// An attempt earlier in the same batch, by its place there.
    Beside(usize),
    KeyReused,
    /// Nowhere, until the coordinator has checked the size of the cart.
    MayBeFull(Fullness),
}

/// The records that this node has under each write's idempotency key.
type Records = Vec<Vec<IdempotencyRecord>>;

/// What this node has of a key.
pub(super) struct Known {
    pub row: Arc<Row>,
    records: Records,
}

pub(super) struct Granted {
    pub offer: Offer,
    /// The new ones.
    pub dots: SmallVec<[Span; 1]>,
    /// The most that they can add to a cart.
    pub growth: usize,
}

impl Known {
    pub fn of(
        turn: &mut Turn,
        Number { key, writes, .. }: &Number,
    ) -> Result<Self, StoreUnavailable> {
        let partition = turn.partition_of(key);
        let row = turn.store.row(key);
        let records = read_all(writes.iter().map(|write| match write.request {
            Some(request) => turn.store.records(partition, request.id),
            None => Ok(Vec::new()),
        }));
        Ok(Self {
            row: row?,
            records: records?,
        })
    }

    /// Only an issuer with a new actor may go by this.
    pub fn nothing(number: &Number) -> Self {
        Self {
            row: Arc::default(),
            records: vec![Vec::new(); number.writes.len()],
        }
    }

    /// `promised` is what open offers may add to the cart.
    pub fn grant(
        self,
        turn: &mut Turn,
        issuer: &mut Issuer,
        Number {
            key,
            writes,
            with_dead,
        }: &Number,
        promised: usize,
    ) -> Granted {
        let (row, mut sources) = (self.row, sources(writes, self.records));
        let mut growth = 0;
        if key.space() == Space::Cart {
            hold_back_adds_to_text(&row, writes, &mut sources);
            if expiry::is_overtaken(&row, || turn.own_clock()) {
                hold_back_unsighted(&row, writes, &mut sources);
            }
            hold_back_surplus(
                &row,
                writes,
                &mut sources,
                turn.settings.most_surplus_values(),
            );
            growth = hold_back_growth(
                &row,
                promised,
                writes,
                &mut sources,
                turn.settings.max_cart_bytes,
            );
        }
        let new_writes = writes
            .iter()
            .zip(&sources)
            .filter(|(_, source)| matches!(source, Source::New));
        let needs: SmallVec<[&Need; 1]> = new_writes.flat_map(|(write, _)| &write.needs).collect();
        turn.counters.actors_retired += issuer.make_room();
        let dots = issuer.issue(turn.partition_of(key), key, &row, &needs, turn.entropy);

        let mut new_spans = dots.iter().copied();
        let mut grants = Vec::<Grant>::with_capacity(writes.len());
        for (write, source) in writes.iter().zip(sources) {
            turn.counters.retries_recognised +=
                u64::from(matches!(source, Source::Recorded(_) | Source::Beside(_)));
            grants.push(match source {
                Source::New => {
                    let spans = new_spans.by_ref().take(write.needs.len()).collect();
                    Grant::Dots(Allocation {
                        spans,
                        timestamp: write.timestamp,
                    })
                }
                Source::Recorded(allocation) => Grant::Dots(allocation),
                Source::Beside(earlier) => grants[earlier].clone(),
                Source::KeyReused => Grant::KeyReused,
                Source::MayBeFull(fullness) => Grant::MayBeFull(fullness),
            });
        }
        let dead = if *with_dead {
            row.dead()
        } else {
            Row::default()
        };
        Granted {
            offer: Offer { grants, dead },
            dots,
            growth,
        }
    }
}

fn sources(writes: &[Wanted], all_recorded: Records) -> SmallVec<[Source; 1]> {
    let mut first_in_batch = Map::default();
    let mut sources = SmallVec::new();
    for (place, (write, recorded)) in writes.iter().zip(all_recorded).enumerate() {
        let Some(request) = write.request else {
            sources.push(Source::New);
            continue;
        };
        let first = *first_in_batch.entry(request.id).or_insert(place);
        sources.push(
            match recorded.iter().find(|record| record.request == request) {
                Some(record) => Source::Recorded(record.allocation.clone()),
                None if !recorded.is_empty() || writes[first].request != write.request => {
                    Source::KeyReused
                }
                None if first < place => Source::Beside(first),
                None => Source::New,
            },
        );
    }
    sources
}

/// Withholds new dots from each unchecked write that needs numbers, and would find none in `cart`.
fn hold_back_adds_to_text(cart: &Row, writes: &[Wanted], sources: &mut [Source]) {
    let stored = LazyCell::new(|| saturate(cart.cart_bytes()));
    for (write, source) in writes.iter().zip(sources) {
        if write.needs_numbers
            && write.checked_up_to.is_none()
            && matches!(source, Source::New)
            && why_no_number(cart, write.needs.iter().map(|need| &need.field)).is_some()
        {
            *source = Source::MayBeFull(Fullness {
                stored: *stored,
                promised: 0,
            });
        }
    }
}

/// Withholds new dots from each unchecked write that says nothing of the cart's deadline.
fn hold_back_unsighted(cart: &Row, writes: &[Wanted], sources: &mut [Source]) {
    let fullness = Fullness {
        stored: saturate(cart.cart_bytes()),
        promised: 0,
    };
    for (write, source) in writes.iter().zip(sources) {
        if matches!(source, Source::New)
            && write.checked_up_to.is_none()
            && !write.needs.iter().any(|it| is_expiry_field(&it.field))
        {
            *source = Source::MayBeFull(fullness);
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
    promised: usize,
    writes: &[Wanted],
    sources: &mut [Source],
    limit: usize,
) -> usize {
    // Nearly every cart is far too small, which shows without a look at its lines.
    let as_new_line = |need: &Need| LINE_BYTES + need.field.len() + need.value_bytes as usize;
    let most_growth: usize = writes
        .iter()
        .flat_map(|write| &write.needs)
        .map(as_new_line)
        .sum();
    if cart.cart_bytes_at_most() + promised + most_growth <= limit {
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
            promised: saturate(promised + granted_growth),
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
