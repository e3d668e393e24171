//! `cartwheel export --from-backup`: records made from nodes' directories, with no cluster.
//!
//! `directories` finds and opens them, and `rows` brings each key's copies together. The node's own code merges those, except
//! in the `first_formats`.

mod directories;
mod fetching;
mod first_formats;
mod rows;

use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use cartwheel_admin::bucket::is_url;
use cartwheel_api::http::Cart;
use cartwheel_disk::Disk;
use cartwheel_protocol::{Shown, StoppedCluster, Timestamp};
use cartwheel_ring::{Key, Space};
use cartwheel_storage::StoppedDisk;

use self::first_formats::FirstFormats;
use self::rows::for_each_row;
use super::answer::CartAnswer;
use super::record::{Blob, Contents, Name, Record};
use crate::text::warn;

/// Which keys to take out of which directories.
#[derive(clap::Args)]
#[command(next_help_heading = "With no cluster")]
pub struct FromDisks {
    /// Read a backup, or stopped nodes' data directories. Give a folder that has them all, repeat this for each, or give URL/NAME in an object store
    #[arg(long, value_name = "DIR")]
    from_backup: Vec<PathBuf>,
    /// Only this key, as it was at the backup's time. It may be repeated
    #[arg(long, requires = "from_backup")]
    key: Vec<OsString>,
    /// Only the keys that begin so. It may be repeated
    #[arg(long, requires = "from_backup")]
    prefix: Vec<OsString>,
}

impl FromDisks {
    pub fn is_chosen(&self) -> bool {
        !self.from_backup.is_empty()
    }

    /// Gives `each` the record of every chosen key that shows something. Says whether some member's writes may be lacking.
    /// Copies from an object store are kept in the folder `scratch` meanwhile.
    pub fn read(
        &self,
        scratch: &Path,
        may_lack_members: bool,
        mut each: impl FnMut(Record) -> Result<()>,
    ) -> Result<bool> {
        let has_only_keys = self.prefix.is_empty() && !self.key.is_empty();
        let mut fetched = match &self.from_backup[..] {
            [address] if is_url(address) => {
                let keys = self.key.iter().flat_map(|it| {
                    [Space::Cart, Space::Object].map(|space| Key::new(space, it.as_bytes()))
                });
                let keys = keys.collect::<Result<Vec<_>, _>>()?;
                Some(fetching::fetch(
                    address,
                    has_only_keys.then_some(&keys),
                    scratch,
                )?)
            }
            _ => None,
        };
        let folders = fetched.as_ref().map(|it| vec![it.folder.path().to_owned()]);
        let bulk = fetched.as_mut().map(|it| std::mem::take(&mut it.bulk));
        let (opened, time) = directories::open(
            folders.as_ref().unwrap_or(&self.from_backup),
            bulk.unwrap_or_default(),
        )?;
        let only = fetched.as_ref().and_then(|it| it.partitions.as_ref());
        let is_needed = |member: &String| fetched.iter().all(|it| !it.needless.contains(member));
        let needed = |members: Vec<String>| members.into_iter().filter(is_needed).collect();
        let disks = Vec::from_iter(opened.iter().map(|disk| disk as &dyn Disk));
        let mut unseen = self.key.clone();
        let mut give = |key: &Key, mut contents: Contents| {
            if contents.is_empty() {
                return Ok(());
            }
            // An import would put nothing back. The time that the cart had left may be too short to be of use.
            let now = cartwheel_runtime::clock::timestamp().0;
            if contents
                .expires_at
                .take_if(|it| has_only_keys && *it <= now)
                .is_some()
            {
                warn(format!(
                    "the deadline of {} has passed since the backup, so its line has none. Give it a new one once it is back",
                    name_of(key)
                ));
            }
            unseen.retain(|name| name.as_bytes() != key.name());
            let name = name_of(key);
            each(Record { name, contents })
        };
        let cannot_read = |key: &Key| format!("cannot read {}", name_of(key));
        let lacks_members;
        if let Some(mut cluster) = FirstFormats::of(opened[0].format, &disks)? {
            lacks_members = check_members(needed(cluster.members()?), &opened, may_lack_members)?;
            for_each_row("Exporting", &opened, only, |entry, copies| {
                let key = FirstFormats::key_of(entry)?;
                if !self.wants(&key) {
                    return Ok(());
                }
                give(
                    &key,
                    cluster
                        .show(&key, entry, copies)
                        .with_context(|| cannot_read(&key))?,
                )
            })?;
        } else {
            let mut cluster = StoppedCluster::new(&disks)?;
            lacks_members = check_members(needed(cluster.members()?), &opened, may_lack_members)?;
            let now = time
                .filter(|_| has_only_keys)
                .unwrap_or_else(cartwheel_runtime::clock::timestamp);
            for_each_row("Exporting", &opened, only, |entry, copies| {
                let Some(key) = StoppedCluster::key_of(copies)?.filter(|key| self.wants(key))
                else {
                    return Ok(());
                };
                let shown = cluster.show(&key, entry, copies, now);
                give(
                    &key,
                    contents_of(shown.with_context(|| cannot_read(&key))?, now)?,
                )
            })?;
        }
        for name in unseen {
            warn(format!(
                "there is no key {name:?} in these directories, or it has expired"
            ));
        }
        Ok(lacks_members)
    }

    fn wants(&self, key: &Key) -> bool {
        (self.key.is_empty() && self.prefix.is_empty())
            || self.key.iter().any(|it| key.name() == it.as_bytes())
            || self
                .prefix
                .iter()
                .any(|it| key.name().starts_with(it.as_bytes()))
    }
}

/// Says whether any member has no sound directory, if that is allowed.
fn check_members(
    mut members: Vec<String>,
    disks: &[StoppedDisk],
    is_allowed: bool,
) -> Result<bool> {
    for disk in disks {
        members.retain(|name| *name != disk.identity.node_name);
        if disk.is_salvaged() || disk.has_unread_files() {
            members.push(format!("{} (damaged)", disk.identity.node_name));
        }
    }
    members.sort();
    let lacking = format!(
        "there is no whole directory of {}. Writes that only they have would be missed, and what those removed would be back",
        members.join(", ")
    );
    ensure!(
        is_allowed || members.is_empty(),
        "{lacking}. Give theirs too, or add --allow-unsettled"
    );
    if !members.is_empty() {
        warn(lacking);
    }
    Ok(!members.is_empty())
}

fn name_of(key: &Key) -> Name {
    match key.space() {
        Space::Cart => Name::Cart(Blob(key.name().into())),
        Space::Object => Name::Object(Blob(key.name().into())),
    }
}

/// A cart goes by way of the answer that a node would give, so that both kinds of export make the same of it.
fn contents_of(shown: Shown, now: Timestamp) -> Result<Contents> {
    match shown {
        Shown::Cart(row) => {
            let answer = serde_json::to_vec(&Cart::of_row(&row, now))?;
            serde_json::from_slice::<CartAnswer>(&answer)?.into_contents()
        }
        Shown::Object(versions) => Ok(object_with(versions)),
    }
}

fn object_with(mut versions: Vec<Bytes>) -> Contents {
    versions.sort_unstable();
    Contents {
        versions: versions.into_iter().map(|it| Blob(it.into())).collect(),
        ..Contents::default()
    }
}
