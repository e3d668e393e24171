//! Every state that an issuer can reach with three requests for one key, and two mishaps.
//!
//! The issuer is the real one. Around it, any message may come late, twice or never, and a coordinator
//! either uses the first reply that it gets or returns it. No two writes may end up sharing a dot.

use std::collections::{BTreeSet, HashSet};

use super::*;

const NEEDS: [(&[u8], u32); 3] = [(b"mug", 2), (b"mug", 1), (b"pen", 1)];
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
                step(&|world| world.lease(key, index));
            }
            match request {
                Request::Open(replies) => {
                    for dots in replies {
                        step(&|world| world.requests[index].0 = Request::Used(dots.clone()));
                        step(&|world| world.requests[index].0 = Request::Returned);
                    }
                }
                Request::Used(dots) => step(&|world| {
                    world.row = world.row.merge(dots);
                    world.issuer.is_shown(key, &world.row);
                }),
                Request::Returned => step(&|world| _ = world.issuer.take_back(COORDINATOR, Id(index as u64))),
            }
        }
        let mishaps: [fn(&mut Self); 4] = [
            |world| _ = world.issuer.released(PARTITION, &std::mem::take(&mut world.row)),
            |world| _ = world.issuer.forget_leases(),
            |world| world.issuer = Issuer::default(),
            |world| (world.issuer, world.row) = Default::default(),
        ];
        for mishap in mishaps.into_iter().filter(|_| self.mishaps < MISHAPS) {
            step(&|world| {
                mishap(world);
                world.mishaps += 1;
            });
        }
        all
    }

    fn lease(&mut self, key: &Key, index: usize) {
        let needs = [Need { item: NEEDS[index].0.into(), units: NEEDS[index].1 }];
        // Only a mishap calls for a new actor, so this draws a different one each time that it matters.
        let rng = &mut fastrand::Rng::with_seed(self.mishaps);
        let dots =
            self.issuer.lease(PARTITION, key, &self.row, &needs, Some((COORDINATOR, Id(index as u64))), rng);
        assert_eq!(dots.lines().collect::<Vec<_>>(), [(NEEDS[index].0, NEEDS[index].1.into())]);
        self.requests[index].1 += 1;
        if let Request::Open(replies) = &mut self.requests[index].0
            && !replies.contains(&dots)
        {
            replies.push(dots);
        }
    }

    fn check(&self) {
        let mut used = Row::default();
        for (request, _) in &self.requests {
            if let Request::Used(dots) = request {
                assert_eq!(&dots.without(&used), dots, "a dot was issued twice");
                used = used.merge(dots);
            }
        }
    }

    fn fingerprint(&self, key: &Key) -> u64 {
        let Issuer { actors, unshown, leases, lease_order: _ } = &self.issuer;
        let unshown = unshown.get(key).map(|unshown| (&unshown.issued, &unshown.spare));
        let leases: BTreeSet<_> = leases.iter().map(|((_, id), (.., dots))| (id, dots.encode())).collect();
        let state = (actors.get(&PARTITION), unshown, leases, &self.row, &self.requests, self.mishaps);
        std::hash::BuildHasher::hash_one(
            &std::hash::BuildHasherDefault::<std::hash::DefaultHasher>::new(),
            state,
        )
    }
}

#[test]
fn no_order_of_leases_returns_and_mishaps_issues_a_dot_twice() {
    let key = Key::new(cartwheel_ring::Space::Cart, b"k").unwrap();
    let requests = std::array::from_fn(|_| (Request::Open(Vec::new()), 0));
    let mut unexplored = vec![World { issuer: Issuer::default(), row: Row::default(), requests, mishaps: 0 }];
    let mut seen = HashSet::new();
    while let Some(world) = unexplored.pop() {
        world.check();
        unexplored
            .extend(world.successors(&key).into_iter().filter(|next| seen.insert(next.fingerprint(&key))));
    }
    println!("{} states", seen.len());
}
