//! The JSON of the admin API, shared by the handlers, the OpenAPI document and the command line.

mod node;
mod orders;
mod overview;

pub use node::*;
pub use orders::*;
pub use overview::*;
