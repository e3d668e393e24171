//! The smallest of the measurements in `journal/results/simulation.md`. Simulated time is exact, so these
//! can be held to limits.

use cartwheel_sim::measure::{YEARS, gossip, growth};
use cartwheel_sim::seconds;

#[test]
fn news_reaches_sixty_nodes_quickly_and_cheaply_and_nobody_is_taken_for_dead() {
    let found = gossip(60);
    assert!(
        [found.join, found.leave, found.removal]
            .iter()
            .all(|took| *took < seconds(2)),
        "{found}"
    );
    assert!(
        found.bytes_per_second < 1000 && found.false_deaths == 0,
        "{found}"
    );
}

#[test]
fn a_year_of_monthly_restarts_leaves_a_busy_cart_under_two_kibibytes() {
    let found = growth(&YEARS[0]);
    assert!(found.bytes.iter().all(|bytes| *bytes < 2048), "{found}");
}
