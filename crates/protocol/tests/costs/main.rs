//! Ceilings on what a request costs all nodes together, background work included. The front door and the real disk are left out.
//!
//! Each node has about 10,000 requests a second, for carts of five lines. The counts are the same in every run.
//! `--nocapture` prints them. Lower a ceiling along with its count.

#![cfg(debug_assertions)]

mod rig;

use std::collections::HashMap;
use std::time::Duration;

use cartwheel_causal::{Change, Context, Field};
use cartwheel_protocol::{Edit, Read, Reply, Request, Write};
use cartwheel_ring::{Key, Space};

use self::rig::{NODES, Rig, Spent, TURN};

const CARTS: usize = 12_000;
const REQUESTS_IN_A_TURN: usize = 20;
const LIFETIME: Duration = Duration::from_secs(30 * 24 * 3600);

/// For each request, in the order of [`Spent::NAMES`].
type Ceilings = [f64; 6];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Case {
    Plain,
    WithDeadlines,
    /// One data center is cut off, and goes on serving.
    InACut,
}

#[derive(Clone, Copy, Debug)]
enum Kind {
    Read,
    Add,
    /// As `HINCRBY` does, it takes its turn and is told the quantity.
    Increment,
    KeyedAdd,
    Set,
    Remove,
}

fn key(cart: usize) -> Key {
    Key::new(Space::Cart, format!("cart:{cart:08}").as_bytes()).unwrap()
}

fn field(line: usize) -> Field {
    format!("item-{line:011}").into_bytes().into()
}

fn add(line: usize) -> Change {
    Change::Add {
        field: field(line),
        quantity: 1,
    }
}

fn write(cart: usize, changes: Vec<Change>) -> Write {
    Write::of(key(cart), Edit::Cart(changes))
}

impl Kind {
    fn request(self, cart: usize, context: &Context) -> Request {
        let edit = |change| Write {
            context: Some(context.clone()),
            has_old_context: true,
            timestamp: cartwheel_protocol::Timestamp(1_800_000_020_000),
            ..write(cart, vec![change])
        };
        Request::Write(match self {
            Self::Read => return Request::Read(Read::of(key(cart)).into()),
            Self::Add => write(cart, vec![add(0)]).into(),
            Self::Increment => Box::new(Write {
                report: true,
                needs_numbers: true,
                takes_turn: true,
                ..write(cart, vec![add(0)])
            }),
            Self::KeyedAdd => Box::new(Write {
                idempotency_key: Some("the same for every cart".into()),
                ..write(cart, vec![add(0)])
            }),
            Self::Set => edit(Change::assigning_number(field(1), 3)).into(),
            Self::Remove => edit(Change::Remove { field: field(2) }).into(),
        })
    }
}

/// Makes one request for each cart, always through the same data center. Gives the replies in the order of the carts.
fn for_each_cart(rig: &mut Rig, request: impl Fn(usize) -> Request) -> Vec<Reply> {
    let mut tickets = Vec::new();
    for cart in 0..CARTS {
        tickets.push(rig.submit(cart % 3, request(cart)));
        if (cart + 1) % (NODES * REQUESTS_IN_A_TURN) == 0 {
            rig.run_for(TURN);
        }
    }
    // Long enough for the pulls that follow writes.
    rig.run_for(Duration::from_secs(2));
    let mut replies: HashMap<_, _> = rig.replies.drain(..).collect();
    let take = |ticket| match replies.remove(&ticket) {
        Some(reply @ (Reply::Found(_) | Reply::Saved(_))) => reply,
        other => panic!("{other:?}"),
    };
    tickets.into_iter().map(take).collect()
}

fn check(case: Case, table: [(Kind, Ceilings); 6]) {
    let mut rig = Rig::settled();
    let lifetime = (case == Case::WithDeadlines).then_some(LIFETIME);
    let fill = |cart| Write {
        expires_in: lifetime,
        ..write(cart, (0..5).map(add).collect())
    };
    for_each_cart(&mut rig, |cart| Request::Write(fill(cart).into()));
    if case == Case::InACut {
        rig.cut_off = Some(1);
        for_each_cart(&mut rig, |cart| {
            Request::Write(write(cart, vec![add(4)]).into())
        });
    }
    let mut excesses = Vec::new();
    println!("{case:?}: {}", Spent::NAMES.join(", "));
    for (kind, ceilings) in table {
        let context = |reply| match reply {
            Reply::Found(found) => found.context(),
            other => panic!("{other:?}"),
        };
        let found = for_each_cart(&mut rig, |cart| Request::Read(Read::of(key(cart)).into()));
        let contexts: Vec<Context> = found.into_iter().map(context).collect();
        rig.spent = Spent::default();
        for_each_cart(&mut rig, |cart| kind.request(cart, &contexts[cart]));
        let costs = rig.spent.0.map(|sum| sum as f64 / CARTS as f64);
        println!("    (Kind::{kind:?}, {costs:.1?}),");
        for ((name, cost), ceiling) in Spent::NAMES.iter().zip(costs).zip(ceilings) {
            if cost > ceiling {
                excesses.push(format!(
                    "{kind:?} costs {cost:.2} {name}, and may cost {ceiling}"
                ));
            }
        }
    }
    assert!(excesses.is_empty(), "{}", excesses.join("\n"));
}

#[test]
fn requests_cost_no_more_than_their_ceilings() {
    check(
        Case::Plain,
        [
            (Kind::Read, [4.5, 0.1, 0.1, 0.2, 39.0, 0.1]),
            (Kind::Add, [40.0, 2.2, 4.3, 0.5, 344.0, 617.0]),
            (Kind::Increment, [67.0, 2.2, 4.3, 0.6, 413.0, 630.0]),
            (Kind::KeyedAdd, [80.0, 2.2, 4.3, 0.6, 429.0, 973.0]),
            (Kind::Set, [98.5, 2.2, 5.3, 0.6, 383.0, 690.0]),
            (Kind::Remove, [57.0, 2.2, 5.3, 0.4, 304.0, 636.0]),
        ],
    );
}

#[test]
fn requests_for_carts_with_deadlines_cost_no_more_than_their_ceilings() {
    check(
        Case::WithDeadlines,
        [
            (Kind::Read, [4.5, 0.1, 0.1, 0.2, 39.0, 0.1]),
            (Kind::Add, [46.5, 2.2, 4.3, 0.5, 344.0, 838.0]),
            (Kind::Increment, [81.0, 2.2, 4.3, 0.6, 413.0, 850.0]),
            (Kind::KeyedAdd, [86.0, 2.2, 4.3, 0.6, 429.0, 1193.0]),
            (Kind::Set, [238.0, 11.6, 11.6, 0.8, 535.0, 1108.0]),
            (Kind::Remove, [223.5, 15.8, 16.9, 0.8, 498.0, 1294.0]),
        ],
    );
}

#[test]
fn requests_in_a_cut_cost_no_more_than_their_ceilings() {
    check(
        Case::InACut,
        [
            (Kind::Read, [5.2, 0.1, 0.1, 0.2, 28.0, 0.1]),
            (Kind::Add, [44.0, 1.9, 4.0, 0.4, 246.0, 489.0]),
            (Kind::Increment, [68.5, 1.9, 4.0, 0.5, 313.0, 494.0]),
            (Kind::KeyedAdd, [79.0, 1.9, 4.0, 0.5, 315.0, 803.0]),
            (Kind::Set, [129.0, 2.2, 6.1, 0.5, 292.0, 591.0]),
            (Kind::Remove, [91.5, 2.2, 6.1, 0.4, 225.0, 563.0]),
        ],
    );
}
