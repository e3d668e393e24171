//! The same cases in every run, so that no property test fails by chance. `PROPTEST_RNG_SEED` tries others.

use proptest::test_runner::{Config, RngSeed};

pub fn fixed(mut config: Config) -> Config {
    if config.rng_seed == RngSeed::Random {
        config.rng_seed = RngSeed::Fixed(0);
    }
    config
}
