//! Channels on a simulated network, with a virtual clock. Run with `--nocapture` to see the figures.

mod bounds;
mod delivery;
mod mixed;
mod net;
mod overload;
mod reverts;
mod verdicts;
mod ways;
