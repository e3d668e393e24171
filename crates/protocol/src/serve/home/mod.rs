//! What a node does as the home of a write: it offers dots, and saves the delta that the entry makes with them.

mod attesting;
mod copies;
mod copying;
mod grants;
mod handing;
mod issuer;
mod leftovers;
mod lessees;
mod numbering;
mod offers;
mod referrals;
mod saving;
mod seconding;
mod sequels;
mod shipment;
mod stamping;
mod turns;
mod witnesses;
mod write;

pub(super) use self::handing::Handing;
pub(super) use self::numbering::{Bound, Numbering, Removal};
pub(super) use self::saving::Saving;
pub(super) use self::turns::{Step, Turns};
