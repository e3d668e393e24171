//! Giving up absent disks, as an operator would.

use cartwheel_protocol::Level;

use super::Cluster;
use crate::seconds;

impl Cluster {
    /// Gives the order to the first node that awaits any, once it has finished an upgrade that stands in the way.
    pub fn give_up_volumes(&mut self) {
        let awaits =
            |host: &_| (self.node(*host)).is_some_and(|it| !it.awaited_volumes().is_empty());
        let Some(host) = self.hosts().find(awaits) else {
            return;
        };
        self.faults.count("volumes given up");
        self.finish_upgrade();
        assert!(self.drive(host, |node, now| node.give_up_volumes(now)));
        self.run_for(seconds(1));
    }

    pub fn finish_upgrade(&mut self) {
        self.shape.level = Level::NEWEST;
        for host in self.hosts() {
            if self.node(host).is_some() {
                self.drive(host, |node, _| node.raise_level(Level::NEWEST));
            }
        }
    }
}
