//! How a busy cart's metadata grows, given that old actors are never shed.
//!
//! A row grows only when it gains an issuer, so a year's restarts and moves are run back to back, with
//! the quiet time between them left out. Between every two, each data center adds to every line.

use std::fmt;

use cartwheel_history::{Change, Write};
use cartwheel_ring::Key;

use crate::{Cluster, Shape, cart};

/// What one cart's homes go through.
pub struct Year {
    pub name: &'static str,
    pub lines: usize,
    pub restarts: usize,
    pub moves: usize,
}

/// In 600 nodes, a join or leave moves about one in 200 of the carts. So one a day moves a cart twice
/// a year, and 30 an hour move it 1,314 times.
pub const YEARS: [Year; 4] = [
    Year { name: "monthly restarts, a join or leave a day", lines: 5, restarts: 36, moves: 2 },
    Year { name: "weekly restarts, a join or leave a day", lines: 5, restarts: 156, moves: 2 },
    Year { name: "weekly restarts, a join or leave a day", lines: 20, restarts: 156, moves: 2 },
    Year { name: "weekly restarts, 30 joins and leaves an hour", lines: 20, restarts: 156, moves: 1314 },
];

pub struct Growth<'a> {
    year: &'a Year,
    /// The row's size at the start and after each quarter.
    pub bytes: Vec<usize>,
    pub cleared_bytes: usize,
}

pub fn growth(year: &Year) -> Growth<'_> {
    let mut cluster =
        Cluster::settled(Shape { nodes_per_dc: 2, partitions: 2, audit: false, ..Shape::default() }, 0);
    let key = cart("busy");
    let size = |cluster: &Cluster| cluster.stored(cluster.homes(&key)[0], &key).encode().len();
    shop(&mut cluster, &key, year.lines);
    let mut bytes = vec![size(&cluster)];

    let events = year.restarts + year.moves;
    let mut moves = 0;
    for event in 1..=events {
        let home = cluster.homes(&key)[event % 3];
        if moves < event * year.moves / events {
            // Its neighbour takes over, and hands back when it returns: two moves.
            moves += 2;
            cluster.leave(home, home);
            cluster.settle();
            shop(&mut cluster, &key, year.lines);
            cluster.rejoin(home);
        } else if event - moves <= event * year.restarts / events {
            cluster.restart(home);
        }
        cluster.settle();
        shop(&mut cluster, &key, year.lines);
        if event * 4 / events == bytes.len() {
            bytes.push(size(&cluster));
        }
    }

    let seen = cluster.read(0, &key);
    cluster.save(
        0,
        &key,
        Write { w: 3, context: Some(seen), changes: vec![Change::Clear], ..Write::default() },
    );
    Growth { year, bytes, cleared_bytes: size(&cluster) }
}

/// Enough adds through each home for every line to count as busy.
fn shop(cluster: &mut Cluster, key: &Key, lines: usize) {
    let changes: Vec<_> = (0..lines).map(|line| Change::Add(format!("item-{line:011}"), 1)).collect();
    for home in cluster.homes(key).repeat(4) {
        cluster.save(home, key, Write { w: 3, changes: changes.clone(), ..Write::default() });
    }
}

impl Growth<'_> {
    pub const HEADING: &'static str = "| A year of | Busy lines | Restarts | Moves | Row at the start | \
        3 months | 6 | 9 | 12 | Then cleared |\n|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|";
}

impl fmt::Display for Growth<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Year { name, lines, restarts, moves } = self.year;
        write!(f, "| {name} | {lines} | {restarts} | {moves} |")?;
        self.bytes.iter().chain([&self.cleared_bytes]).try_for_each(|bytes| write!(f, " {bytes} B |"))
    }
}
