//! A node's front doors: HTTP, and the Redis protocol.
//!
//! Both do the same three things: find out what the client may do (`tokens`), turn its bytes into a
//! checked request (`check`), and hand that to the node (`store`). Nothing unchecked gets past here,
//! and nothing a client does can make a node's memory grow without limit (`bounds`).

mod bounds;
mod check;
mod credentials;
mod doors;
pub mod fuzz;
pub mod http;
mod options;
mod redis;
mod store;
mod tokens;

pub use bounds::{Meters, Reading};
pub use doors::Doors;
pub use options::Options;
pub use tokens::{Role, add_token};
