---
topic: Speed and scale
summary: "a recorded profile takes a sixth off a node's CPU, and is kept in the repository so that every release build has it."
---

# Release builds are guided by a recorded profile

*2027-01-10. Status: current.*

**Decision.** `.cargo/release.profdata` says which branches a busy node takes, and `cargo build --release` uses it. `scripts/profile` records it.

## The problem

A node's profile is flat: no function of ours has over 3%, and the hot code is spread over megabytes. So [no single function](where-the-time-goes.md) is worth tuning, but the layout and inlining of all of them may be.

## What it gains by itself

Nine one-core nodes on an idle machine, at 11,667 operations a second each, with a data center killed for 30 s. The source was `a22afc2c` for both, in three alternate runs, with another seed than the recording's.

| | Thin LTO | With the profile |
|---|---|---|
| Mean CPU with no fault, % | 70, 66, 72 | 52, 58, 52 |
| The same in the outage, over all nine | 53, 54, 56 | 45, 47, 48 |
| The busiest node in the outage | 84, 85, 89 | 74, 76, 78 |
| Worst read p99 in 5 s of the outage, ms | 54, 48, 68 | 48, 49, 50 |
| The same after the restart | 77, 94, 79 | 53, 71, 71 |

A less busy node takes smaller batches, so the gain at saturation may differ. We did not measure that.

## How a build gets it

| Option | |
|---|---|
| Only `scripts/release` records and uses a profile | Nothing generated is committed, but a plain build is a sixth slower than the package, and each release's build needs an idle machine. Not tried |
| `rustflags` in Cargo's settings | The path must be absolute, as each dependency is compiled in its own folder |
| A wrapper for the workspace's crates | Cargo hashes the wrapper's path into every symbol, so we expect the profile to fit one checkout only. Not tried |
| **A wrapper for every crate** | Taken. It is a dozen lines of shell. `RUSTC_WRAPPER`, as for a compiler's cache, replaces it and loses the gain |

Three things keep the profile fitting as the code changes:

- **One unit of code for each crate.** A private function is named by its unit, and sixteen units are dealt anew with each change.
- **Symbols that do not depend on features or settings.** That is probably why [an earlier try](halves-of-a-turn.md) changed nothing.
- **Functions that never ran are left out.** They are then compiled as usual and not for size, and the file takes 4 MB, not 28.

A profile that was recorded on a starved machine, fifteen commits earlier, still gave a mean CPU of 57 to 65%. Thirty functions no longer fitted it, among them the loop.
Another version of Rust or of Cartwheel fits none, and then the build is right and as slow as before.

## The cost

A clean release build takes 6.4 minutes on 32 cores, where it took about 3.3, because the largest crates now use one core each. Tests and simulations are built as before.

Cargo rebuilds every crate when the profile changes. But two checkouts with different profiles cannot share one `CARGO_TARGET_DIR`: the link then fails on conflicting summaries, until `cargo clean --release`.
