//! How often this thread has decoded and encoded a row, for the tests of what a request costs.
//! Only builds with debug assertions count.

use std::cell::Cell;

#[derive(Debug, Clone, Copy, Default)]
pub struct Census {
    pub decodes: u64,
    pub encodes: u64,
}

thread_local! {
    static CENSUS: Cell<Census> = Cell::default();
}

impl Census {
    /// The counts since the last call.
    pub fn take() -> Self {
        CENSUS.take()
    }

    pub(crate) fn count(add: impl FnOnce(&mut Self)) {
        if cfg!(debug_assertions) {
            let mut census = CENSUS.get();
            add(&mut census);
            CENSUS.set(census);
        }
    }
}
