//! Which members of a data center fail together, because they share a machine or a rack.

use std::collections::BTreeMap;

use crate::Member;

/// A member's machine and rack, as indexes that mean something only within one data center's ring.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Location {
    machine: u32,
    rack: Option<u32>,
}

/// The most that a member shares with any holder of a copy. A member that shares less is a better place for another copy.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Sharing {
    Nothing,
    Rack,
    Machine,
}

impl Location {
    /// The location of each member, in the order given. Renaming a machine or a rack changes no location.
    pub fn of_each<'a>(members: impl Iterator<Item = &'a Member>) -> Vec<Self> {
        fn index_of<'a>(name: &'a str, known: &mut BTreeMap<&'a str, u32>) -> u32 {
            let next = known.len() as u32;
            *known.entry(name).or_insert(next)
        }
        let (mut machines, mut racks) = (BTreeMap::new(), BTreeMap::new());
        let locate = |member: &'a Member| Self {
            machine: index_of(&member.machine, &mut machines),
            rack: member
                .rack
                .as_deref()
                .map(|rack| index_of(rack, &mut racks)),
        };
        members.map(locate).collect()
    }

    pub fn is_machine_of(self, other: Self) -> bool {
        self.machine == other.machine
    }

    pub fn sharing_with(self, holders: &[Self]) -> Sharing {
        if holders.iter().any(|holder| holder.machine == self.machine) {
            Sharing::Machine
        } else if self.rack.is_some() && holders.iter().any(|holder| holder.rack == self.rack) {
            Sharing::Rack
        } else {
            Sharing::Nothing
        }
    }
}

/// The distinct locations of some members. They tell a search when it can stop, so that it does not walk the whole
/// ring in a data center that has only one machine.
#[derive(Debug, Clone)]
pub(crate) struct Locations(Vec<Location>);

impl Locations {
    /// The least that any of the members shares with `holders`.
    pub fn least_sharing_with(&self, holders: &[Location]) -> Sharing {
        let mut least = Sharing::Machine;
        for location in &self.0 {
            least = least.min(location.sharing_with(holders));
            if least == Sharing::Nothing {
                break;
            }
        }
        least
    }
}

impl FromIterator<Location> for Locations {
    fn from_iter<I: IntoIterator<Item = Location>>(locations: I) -> Self {
        let mut distinct = Vec::from_iter(locations);
        distinct.sort_unstable();
        distinct.dedup();
        Self(distinct)
    }
}
