//! Storms that run away. A storm is stopped when its process holds too much memory, so these must not share one with the others.

/// An open bug of `docs/known-issues.md`. The test is expected to fail.
mod known_issues {
    use cartwheel_sim::storm::{Scenario, Storm};

    #[test]
    #[should_panic = "the storm has passed its limits"]
    fn a_hot_cart_whose_owners_limp_starts_no_storm() {
        let storm = Storm {
            quorum_reads: true,
            after: 20,
            ..Storm::new(Scenario::HotCart, 120)
        };
        let report = storm.run(|line| println!("{line}"));
        let limits = report.limits();
        assert!(
            limits
                .iter()
                .any(|limit| limit.name == "right answers" && limit.is_kept)
        );
        assert!(report.passed(), "the storm has passed its limits: {report}");
    }
}
