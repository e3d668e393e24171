//! Answering a coordinator that wants dots: an earlier attempt's for a retry, and new ones for the rest.

use std::cell::LazyCell;
use std::sync::Arc;

use cartwheel_causal::{Allocation, LINE_BYTES, Need, Row};
use cartwheel_ring::{Key, Space};
use smallvec::SmallVec;

use super::Replica;
use super::grant_window::GrantWindows;
use super::promised::Promise;
use crate::Map;

use crate::chains::{self, Choice, Held};
use crate::expiry::{self, is_expiry_field};
use crate::idempotency::IdempotencyRecord;
use crate::issuer::{Issued, Issuer, Requester};
use crate::local::{Local, ReplyTo};
use crate::message::{Decline, Fullness, Grant, Id, ReplicaRequest, ReplicaResponse, Wanted};
use crate::report::why_no_number;
use crate::store::{Parcel, StoreUnavailable, read_all};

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

pub(super) fn allocate(
    local: &mut Local,
    Replica {
        windows, promises, ..
    }: &mut Replica,
    from: ReplyTo,
    request: &ReplicaRequest,
) -> Result<(), StoreUnavailable> {
    let ReplicaRequest::Allocate {
        id,
        ref key,
        ref writes,
        with_dead,
        chain: own_chain,
        is_hot,
    } = *request
    else {
        unreachable!("the caller has matched it");
    };
    if writes
        .iter()
        .flat_map(|write| &write.needs)
        .any(|need| need.dots == 0)
    {
        super::send_decline(local, from, id, Decline::Malformed);
        return Ok(());
    }
    let requester = (from.node != local.me).then_some(Requester {
        coordinator: from.node,
        id,
    });
    let (row, records, is_blind) = match look_up(local, key, writes) {
        Ok((row, records)) => (row, records, false),
        // A node asks itself as the last resort, so it must answer even if it cannot read its disk.
        Err(_) if requester.is_none() && (!local.store.is_open() || local.has_slow_disk()) => {
            (Arc::default(), vec![Vec::new(); writes.len()], true)
        }
        Err(error) => return Err(error),
    };
    // The chain that new dots for another coordinator wait on. This node's own coordinator waits for its step itself.
    let mut withheld_on = None;
    let repeated = requester.and_then(|requester| {
        let mut issuers = local.chains.issuers();
        issuers.find_map(|issuer| issuer.repeat(requester, key))
    });
    let grants = match repeated {
        Some(grants) => grants,
        None => {
            let mut sources = sources(writes, records);
            let growth = if key.space() == Space::Cart && !is_blind {
                let (promised, limit) = (promises.bytes(key, &row), local.settings.max_cart_bytes);
                hold_back_adds_to_text(&row, writes, &mut sources);
                if expiry::is_overtaken(&row, || local.own_clock()) {
                    hold_back_unsighted(&row, writes, &mut sources);
                }
                hold_back_surplus(
                    &row,
                    writes,
                    &mut sources,
                    local.settings.most_surplus_values(),
                );
                hold_back_growth(&row, promised, writes, &mut sources, limit)
            } else {
                0
            };
            let is_new = |(source, write): (&Source, &Wanted)| {
                matches!(source, Source::New) && !write.needs.is_empty()
            };
            let first_new = sources.iter().zip(writes).position(is_new);
            let choose = |local: &mut Local| match is_hot {
                true => chains::choose_for_hot_key(local, Some(from.node)),
                false => chains::choose(local, true, Some(from.node)),
            };
            let chain = match requester {
                None => own_chain,
                Some(_) => match choose(local) {
                    Choice::Prompt(chain) | Choice::Slow(chain) => Some(chain),
                    // The coordinator asks again, or goes elsewhere.
                    Choice::Soon | Choice::None if first_new.is_some() => return Ok(()),
                    Choice::Soon | Choice::None => None,
                },
            };
            withheld_on = chain.filter(|_| requester.is_some() && first_new.is_some());
            let grants = grant(
                local,
                windows,
                Asker { requester, chain },
                key,
                (!is_blind).then_some(&*row),
                writes,
                sources,
            );
            if let Some(Grant::Dots(allocation)) = first_new.map(|place| &grants[place]) {
                let promise = Promise {
                    requester: Requester {
                        coordinator: from.node,
                        id,
                    },
                    dots: allocation.spans[0],
                    bytes: growth,
                    made: local.now,
                };
                local.counters.promises_not_noted += u64::from(!promises.add(key, promise));
            }
            grants
        }
    };
    let dead = if with_dead {
        row.dead()
    } else {
        Row::default()
    };
    let response = ReplicaResponse::Allocated {
        id,
        grants,
        dead,
        hot_key: windows.is_hot(key).then(|| key.clone()),
    };
    match withheld_on {
        Some(chain) => {
            let grant = Held::Grant {
                to: from,
                id,
                request: Box::new(request.clone()),
                response,
            };
            let is_held = local.chains.hold(chain, grant);
            debug_assert!(is_held, "a chain that is chosen has room");
        }
        None => local.answer(from, response),
    }
    Ok(())
}

/// Whom dots are for, if not for this node itself, and the chain whose actors they are to have.
struct Asker {
    requester: Option<Requester>,
    chain: Option<Id>,
}

/// The records that this node has under each write's idempotency key.
type Records = Vec<Vec<IdempotencyRecord>>;

fn look_up(
    local: &mut Local,
    key: &Key,
    writes: &[Wanted],
) -> Result<(Arc<Row>, Records), StoreUnavailable> {
    let partition = local.partition_of(key);
    let row = local.store.row(key);
    let records = read_all(writes.iter().map(|write| match write.request {
        Some(request) => local.store.records(partition, request.id),
        None => Ok(Vec::new()),
    }));
    Ok((row?, records?))
}

/// `row` is `None` if it could not be read.
fn grant(
    local: &mut Local,
    windows: &mut GrantWindows,
    Asker { requester, chain }: Asker,
    key: &Key,
    row: Option<&Row>,
    writes: &[Wanted],
    sources: SmallVec<[Source; 1]>,
) -> Vec<Grant> {
    let new_writes = writes
        .iter()
        .zip(&sources)
        .filter(|(_, source)| matches!(source, Source::New));
    let needs: SmallVec<[&Need; 1]> = new_writes.flat_map(|(write, _)| &write.needs).collect();

    let partition = local.partition_of(key);
    let mut single_use = Issuer::default();
    let issuer = match chain.and_then(|chain| local.chains.issuer(chain)) {
        Some(issuer) => issuer,
        None => {
            local.counters.single_use_actors += u64::from(!needs.is_empty());
            &mut single_use
        }
    };
    let (issuer, row) = match row {
        Some(row) => (issuer, row),
        None => (issuer.blind(), &Row::default()),
    };
    local.counters.actors_retired += issuer.make_room();
    let Issued { spans, void } =
        issuer.issue(partition, key, row, &needs, local.now, &mut local.entropy);

    let mut new_spans = spans.iter().copied();
    let mut grants = Vec::<Grant>::with_capacity(writes.len());
    for (write, source) in writes.iter().zip(sources) {
        local.counters.retries_recognised +=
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
    if let Some(requester) = requester {
        local.counters.allocations += 1;
        if let Some(dots) = spans.first() {
            windows.granted(key, requester, *dots, local.now);
        }
        let new = needs.into_iter().cloned().zip(spans).collect();
        if let Some(issuer) = chain.and_then(|chain| local.chains.issuer(chain)) {
            issuer.remember(requester, partition, key, grants.clone(), new);
        }
    }
    // Failing to keep these leaves a gap, and nothing worse.
    if let Some(chain) = chain.filter(|_| !void.is_empty()) {
        let mend = ReplicaRequest::Mend(Parcel::bare(key.clone(), void.encode().into()));
        local.counters.allocations_voided += u64::from(local.chains.hold(chain, Held::Void(mend)));
    }
    grants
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
