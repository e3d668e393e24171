//! The fuzz targets, on random input: cheap enough for every CI run. `scripts/fuzz` goes deeper.

use cartwheel_sim::fuzz;
use fastrand::Rng;

/// Small numbers are likelier than chance would have them, as they are in real encodings.
fn try_inputs(count: u64, longest: usize, target: fn(&[u8])) {
    for seed in 0..count {
        let mut rng = Rng::with_seed(seed);
        let (length, most) = (rng.usize(..=longest), u8::MAX >> rng.u8(..7));
        let input: Vec<u8> = (0..length).map(|_| rng.u8(..=most)).collect();
        assert!(
            std::panic::catch_unwind(|| target(&input)).is_ok(),
            "seed {seed} gave {input:?}"
        );
    }
}

#[test]
fn rows() {
    try_inputs(500_000, 16, fuzz::rows);
}

#[test]
fn contexts() {
    try_inputs(20_000, 40, fuzz::context);
}

#[test]
fn messages() {
    try_inputs(100_000, 30, fuzz::message);
}

#[test]
fn conversations() {
    try_inputs(500, 200, fuzz::conversation);
}

#[test]
fn disks() {
    try_inputs(1000, 30, fuzz::disk);
}
