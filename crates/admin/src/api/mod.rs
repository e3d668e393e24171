//! The JSON of the admin API, shared by the handlers, the OpenAPI document and the command line.

mod node;
mod orders;
mod overview;
mod upgrade;

pub use node::*;
pub use orders::*;
pub use overview::*;
pub use upgrade::*;
