//! Every state that an issuer can reach with four requests for one key, and two mishaps.
//!
//! The issuer is the real one. Around it, a request's dots may reach its row late or never, live or dead, and again after the
//! row was lost. The node may become an owner at any time, or cease to be one. No two requests may share a dot.

use std::collections::HashSet;

use cartwheel_causal::Purpose;
use cartwheel_ring::Space;

use super::*;

/// Each request's needs.
const REQUESTS: [&[(&[u8], u32)]; 4] = [
    &[(b"mug", 1)],
    &[(b"mug", 1)],
    &[(b"pen", 2)],
    &[(b"pen", 1), (b"mug", 3), (b"pen", 1)],
];
const MISHAPS: u64 = 2;
const PARTITION: Partition = Partition(0);

#[derive(Clone, Default)]
struct World {
    issuer: Issuer,
    row: Row,
    /// The dots of each request that has been numbered, live and dead.
    numbered: [Option<[Row; 2]>; REQUESTS.len()],
    mishaps: u64,
}

impl World {
    fn successors(&self, key: &Key) -> Vec<Self> {
        let mut all = Vec::new();
        let mut step = |change: &dyn Fn(&mut Self)| {
            all.push(self.clone());
            change(all.last_mut().unwrap());
        };
        for (place, dots) in self.numbered.iter().enumerate() {
            let Some(dots) = dots else {
                step(&|world| world.number(key, place));
                continue;
            };
            for dots in dots {
                step(&|world| world.row = world.row.merge(dots));
            }
        }
        step(&|world| world.issuer.forget_shown(key, &world.row));

        let mishaps: [&dyn Fn(&mut Self); 4] = [
            &|world| {
                world.row = Row::default();
                world.issuer.note_release(PARTITION);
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

    fn number(&mut self, key: &Key, place: usize) {
        let needs = Vec::from_iter(REQUESTS[place].iter().map(|&(field, dots)| Need {
            purpose: Purpose::Contents,
            field: field.into(),
            dots,
            value_bytes: 0,
        }));
        // Only a mishap calls for a new actor, so this draws a different one each time that it matters.
        let rng = &mut fastrand::Rng::with_seed(self.mishaps);
        let spans = (self.issuer).issue(PARTITION, key, &self.row, &Vec::from_iter(&needs), rng);
        assert_eq!(spans.len(), needs.len());

        let mut own = Row::default();
        for (need, &span) in needs.iter().zip(&spans) {
            assert_eq!(span.units(), need.dots.into());
            let earlier = || self.numbered.iter().flatten().flatten().chain([&own]);
            assert!(
                !earlier().any(|it| it.has_seen(span)),
                "a dot was issued twice"
            );
            own = own.merge(&Row::live(&need.field, span));
        }
        self.numbered[place] = Some([own, Row::killing(spans)]);
    }

    fn fingerprint(&self, key: &Key) -> u64 {
        let Issuer {
            actors,
            outstanding,
            drawn: _,
        } = &self.issuer;
        let issuer = (actors.get(&PARTITION), outstanding.get(key));
        std::hash::BuildHasher::hash_one(
            &std::hash::BuildHasherDefault::<std::hash::DefaultHasher>::new(),
            (issuer, &self.row, &self.numbered, self.mishaps),
        )
    }
}

#[test]
fn no_order_of_requests_writes_and_mishaps_issues_a_dot_twice() {
    let key = Key::new(Space::Cart, b"k").unwrap();
    let (mut unexplored, mut seen) = (vec![World::default()], HashSet::new());
    while let Some(world) = unexplored.pop() {
        let successors = world.successors(&key).into_iter();
        unexplored.extend(successors.filter(|next| seen.insert(next.fingerprint(&key))));
    }
    println!("{} states", seen.len());
    assert!(seen.len() > 10_000, "the search has been cut short");
}
