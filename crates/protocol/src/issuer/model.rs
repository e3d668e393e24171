//! Every state that an issuer can reach with three requests for one key, and two mishaps.
//!
//! The issuer is the real one. Around it, any message may come late, twice or never, and a coordinator
//! either uses the first reply that it gets or returns it. No two writes may end up sharing a dot, and none may
//! have one that was declared dead.

use std::collections::HashSet;

use cartwheel_causal::Allocation;

use super::*;

const NEEDS: [(&[u8], u32); 3] = [(b"mug", 1), (b"mug", 1), (b"pen", 2)];
const MISHAPS: u64 = 2;
const PARTITION: Partition = Partition(0);
const COORDINATOR: NodeId = NodeId(0);

#[derive(Clone, PartialEq, Eq, Hash)]
enum Request {
    /// With the replies on their way.
    Open(Vec<Row>),
    Used(Row),
    Returned,
}

#[derive(Clone)]
struct World {
    issuer: Issuer,
    row: Row,
    /// Each with how many times it has reached the issuer.
    requests: [(Request, u8); 3],
    mishaps: u64,
    /// An owner lets its row stand for what it has issued, and a fallback does not.
    is_owner: bool,
    void: Row,
}

fn requester(index: usize) -> Requester {
    Requester {
        coordinator: COORDINATOR,
        id: Id(index as u64),
    }
}

impl World {
    fn successors(&self, key: &Key) -> Vec<Self> {
        let mut all = Vec::new();
        let mut step = |change: &dyn Fn(&mut Self)| {
            all.push(self.clone());
            change(all.last_mut().unwrap());
        };
        for (index, (request, deliveries)) in self.requests.iter().enumerate() {
            if *deliveries < 2 {
                step(&|world| world.allocate(key, index));
            }
            match request {
                Request::Open(replies) => {
                    step(&|world| world.requests[index].0 = Request::Returned);
                    for dots in replies {
                        step(&|world| world.requests[index].0 = Request::Used(dots.clone()));
                    }
                }
                Request::Used(dots) => step(&|world| {
                    world.row = world.row.merge(dots);
                    if world.is_owner {
                        world.issuer.forget_shown(key, &world.row);
                    }
                }),
                Request::Returned => {
                    step(&|world| _ = world.issuer.take_back(requester(index), Time::default()))
                }
            }
        }
        let mishaps: [&dyn Fn(&mut Self); 4] = [
            &|world| {
                _ = world
                    .issuer
                    .released(PARTITION, key, &std::mem::take(&mut world.row))
            },
            &|world| _ = world.issuer.forget_outstanding(),
            &|world| world.issuer = Issuer::default(),
            &|world| (world.issuer, world.row) = Default::default(),
        ];
        for mishap in mishaps.into_iter().filter(|_| self.mishaps < MISHAPS) {
            step(&|world| {
                mishap(world);
                world.mishaps += 1;
            });
        }
        all
    }

    fn allocate(&mut self, key: &Key, index: usize) {
        let (field, count) = NEEDS[index];
        let need = Need {
            purpose: cartwheel_causal::Purpose::Contents,
            field: field.into(),
            dots: count,
            value_bytes: 0,
        };
        let grants = self
            .issuer
            .repeat(requester(index), key)
            .unwrap_or_else(|| {
                // Only a mishap calls for a new actor, so this draws a different one each time that it matters.
                let rng = &mut fastrand::Rng::with_seed(self.mishaps);
                // The last request comes when whatever has been returned is stale.
                let now = Time::default() + SPARE_LIFE * u32::from(index == 2);
                let Issued { spans, void } =
                    self.issuer
                        .issue(PARTITION, key, &self.row, &[&need], now, rng);
                self.void = self.void.merge(&void);
                self.row = self.row.merge(&void);
                let new = vec![(need, spans[0])];
                let grants = vec![Grant::Dots(Allocation {
                    spans,
                    ..Allocation::default()
                })];
                self.issuer
                    .remember(requester(index), PARTITION, key, grants.clone(), new);
                grants
            });
        self.requests[index].1 += 1;
        let [Grant::Dots(allocation)] = &grants[..] else {
            return assert!(
                matches!(self.requests[index].0, Request::Returned),
                "only a cancelled request gets nothing"
            );
        };
        let dots = Row::live(field, allocation.spans[0]);
        assert_eq!(dots.quantity(field), count.into());
        if let Request::Open(replies) = &mut self.requests[index].0
            && !replies.contains(&dots)
        {
            replies.push(dots);
        }
    }

    fn check(&self) {
        let mut used = self.void.clone();
        for (request, _) in &self.requests {
            if let Request::Used(dots) = request {
                assert_eq!(&dots.without(&used), dots, "a dot was issued twice");
                used = used.merge(dots);
            }
        }
    }

    fn fingerprint(&self, key: &Key) -> u64 {
        let Issuer {
            actors,
            outstanding,
            granted,
            granted_order: _,
            blind: _,
        } = &self.issuer;
        let issuer = (
            actors.get(&PARTITION),
            outstanding.get(key),
            BTreeMap::from_iter(granted),
        );
        let state = (
            issuer,
            &self.row,
            &self.requests,
            self.mishaps,
            self.is_owner,
            &self.void,
        );
        std::hash::BuildHasher::hash_one(
            &std::hash::BuildHasherDefault::<std::hash::DefaultHasher>::new(),
            state,
        )
    }
}

#[test]
fn no_order_of_allocations_returns_and_mishaps_issues_a_dot_twice() {
    let key = Key::new(cartwheel_ring::Space::Cart, b"k").unwrap();
    let start = |is_owner| World {
        issuer: Issuer::default(),
        row: Row::default(),
        requests: std::array::from_fn(|_| (Request::Open(Vec::new()), 0)),
        mishaps: 0,
        is_owner,
        void: Row::default(),
    };
    let mut unexplored = vec![start(true), start(false)];
    let mut seen = HashSet::new();
    while let Some(world) = unexplored.pop() {
        world.check();
        unexplored.extend(
            world
                .successors(&key)
                .into_iter()
                .filter(|next| seen.insert(next.fingerprint(&key))),
        );
    }
    println!("{} states", seen.len());
}
