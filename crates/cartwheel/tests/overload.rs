//! On its own, because it would starve any test that ran beside it. Goodput is a timing, and is
//! left to `cartwheel-faults overload`.

use cartwheel_harness::{Overload, Spec};

#[test]
fn overload_refuses_nothing_drops_nothing_and_keeps_memory_bounded() -> anyhow::Result<()> {
    let overload = Overload::measure(
        Spec {
            nodes_per_dc: 2,
            ..Spec::new(env!("CARGO_BIN_EXE_cartwheel"))
        },
        3,
    )?;
    assert!(overload.held_up(), "{overload}");
    Ok(())
}
