//! Salvages that could not read everything, and what an operator does about them.

use super::disk::VirtualDisk;
use super::{Cluster, Host};

impl Cluster {
    /// Crashes the node. Its disk is salvaged without any of its rows, and the files that had them are kept.
    pub fn lose_tables(&mut self, host: Host) {
        self.crash(host);
        let mut entries = self.machines[host].disk.synced();
        entries.retain(|key, _| !key.starts_with(b"r"));
        let disk = VirtualDisk::holding(entries, true);
        disk.set_unread_files(true);
        self.swap_disk(host, disk, 0, "tables lost");
    }

    pub fn delete_unread_files(&mut self, host: Host) {
        self.machines[host].disk.set_unread_files(false);
    }

    /// What `cartwheel repair --accept-loss` does.
    pub fn accept_losses(&mut self) {
        for host in self.hosts() {
            if self.node(host).is_some() {
                self.drive(host, |node, _| _ = node.accept_losses());
            }
        }
    }
}
