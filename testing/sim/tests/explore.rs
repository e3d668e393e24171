//! Exhaustive search, as deep as CI has time for. `scripts/simulate explore 3` goes further.

use cartwheel_sim::cores;
use cartwheel_sim::explore::STORIES;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[test]
fn allocations_and_handoffs_survive_any_two_mishaps() {
    for story in STORIES {
        let runs = story
            .explore(2, cores())
            .unwrap_or_else(|failure| panic!("{failure}"));
        assert!(
            runs > 2000,
            "the story has been cut short: {}, in {runs} runs",
            story.name
        );
    }
}
