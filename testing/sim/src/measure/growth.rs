//! How a busy cart's metadata grows, given that old actors are never shed.
//!
//! A row grows only when it gains an issuer, so a year's restarts and moves are run back to back, with
//! the quiet time between them left out. Between every two, each data center adds to every line.

use std::fmt;

use cartwheel_checker::{Change, Write};
use cartwheel_ring::Key;

use crate::{Cluster, Shape, cart};

/// What one cart's owners go through.
pub struct Year {
    pub name: &'static str,
    pub lines: usize,
    pub restarts: usize,
    pub moves: usize,
}

/// In 600 nodes, a join or leave moves about one in 200 of the carts. So one a day moves a cart twice
/// a year, and 30 an hour move it 1,314 times.
pub const YEARS: [Year; 4] = [
    Year {
        name: "monthly restarts, a join or leave a day",
        lines: 5,
        restarts: 36,
        moves: 2,
    },
    Year {
        name: "weekly restarts, a join or leave a day",
        lines: 5,
        restarts: 156,
        moves: 2,
    },
    Year {
        name: "weekly restarts, a join or leave a day",
        lines: 20,
        restarts: 156,
        moves: 2,
    },
    Year {
        name: "weekly restarts, 30 joins and leaves an hour",
        lines: 20,
        restarts: 156,
        moves: 1314,
    },
];

pub struct Growth<'a> {
    year: &'a Year,
    /// The row's size at the start and after each quarter.
    pub bytes: Vec<usize>,
    pub cleared_bytes: usize,
}

pub fn growth(year: &Year) -> Growth<'_> {
    let mut cluster = Cluster::settled(
        Shape {
            nodes_per_dc: 2,
            partitions: 2,
            audit: false,
            ..Shape::default()
        },
        0,
    );
    let key = cart("busy");
    let size = |cluster: &Cluster| cluster.stored(cluster.owners(&key)[0], &key).encode().len();
    shop(&mut cluster, &key, year.lines);
    let mut bytes = vec![size(&cluster)];

    let (mut restarts, mut moves) = (0, 0);
    for quarter in 1..=4 {
        while restarts < year.restarts * quarter / 4 {
            restarts += 1;
            cluster.restart(cluster.owners(&key)[restarts % 3]);
            shop(&mut cluster, &key, year.lines);
        }
        while moves + 2 <= year.moves * quarter / 4 {
            // A neighbour takes over, and hands back when the owner returns.
            moves += 2;
            let owner = cluster.owners(&key)[moves % 3];
            cluster.leave(owner, owner);
            shop(&mut cluster, &key, year.lines);
            cluster.rejoin(owner);
            shop(&mut cluster, &key, year.lines);
        }
        bytes.push(size(&cluster));
    }

    let seen = cluster.read(0, &key);
    cluster.save(
        0,
        &key,
        Write {
            w: 3,
            context: Some(seen),
            changes: vec![Change::Clear],
            ..Write::default()
        },
    );
    Growth {
        year,
        bytes,
        cleared_bytes: size(&cluster),
    }
}

/// Once the cluster has settled, enough adds through each owner for every line to count as busy.
fn shop(cluster: &mut Cluster, key: &Key, lines: usize) {
    cluster.settle();
    let changes: Vec<_> = (0..lines)
        .map(|line| Change::Add(format!("item-{line:011}"), 1))
        .collect();
    for owner in cluster.owners(key).repeat(4) {
        cluster.save(
            owner,
            key,
            Write {
                w: 3,
                changes: changes.clone(),
                ..Write::default()
            },
        );
    }
}

impl Growth<'_> {
    pub const HEADING: &'static str = "| A year of | Busy lines | Restarts | Moves | Row at the start | \
        3 months | 6 | 9 | 12 | Then cleared |\n|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|";
}

impl fmt::Display for Growth<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Year {
            name,
            lines,
            restarts,
            moves,
        } = self.year;
        write!(f, "| {name} | {lines} | {restarts} | {moves} |")?;
        self.bytes
            .iter()
            .chain([&self.cleared_bytes])
            .try_for_each(|bytes| write!(f, " {bytes} B |"))
    }
}
