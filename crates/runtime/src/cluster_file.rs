//! The cluster file: what every node of one cluster has in common.

use std::fs;
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use base64::Engine;
use base64::prelude::BASE64_STANDARD as BASE64;
use cartwheel_causal::Signer;
use cartwheel_protocol::{DEFAULT_MAX_CART_BYTES, HIGHEST_MAX_CART_BYTES, Reads, quorums};
use cartwheel_ring::{ClusterHasher, Domain, Layout, MAX_DATACENTERS, MAX_REPLICAS, SLOTS};
use cartwheel_storage::RESTORED_AS;
use serde::Deserialize;

use crate::files::{IfExists, text_of, write_durably};

const MAX_PARTITIONS: usize = SLOTS as usize;
const MAX_NAME_BYTES: usize = 63;
const NEW_FOR_SECONDS: u64 = 3600;
const FROM_FORMAT_1: &str = "it has no hash_key, so it is from Cartwheel 0.1, whose data directories and backups \
    (format version 1) no node runs on now. Found a new cluster with `cartwheel init` \
    and an empty --data-dir for each node, and copy the data over with `cartwheel export --from-backup`";

#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterFile {
    pub id: String,
    /// Set in a cluster that began as a copy of the one with this id, and is nothing to it.
    pub restored_as: Option<String>,
    /// In seconds since 1970.
    #[serde(default)]
    pub created: u64,
    /// What nodes check each other's credentials with. Only a file from an earlier version has none.
    pub admission_public_key: Option<Secret>,
    /// Whether that key has signed every leave and removal in the member list. Nodes then take no peer's word for one, so a
    /// removed machine cannot make one up. `init` turns it on. It is off in older files and after `secret admission`, since
    /// no node could then join a cluster that has unsigned ones. Turn it on once each of those names has been removed again.
    /// See journal/signed-orders.md.
    #[serde(default)]
    pub every_order_is_signed: bool,
    /// A node answers no handshake from anyone who lacks this.
    pub secret: Secret,
    /// During a rotation, these are accepted as well.
    pub next_secret: Option<Secret>,
    pub old_secret: Option<Secret>,
    /// Signs contexts and tokens. It rotates with the secret, but is not derived from it: a restored cluster has
    /// other secrets, and keeps its shoppers' contexts.
    pub context_key: Secret,
    /// During a rotation, what these have signed is accepted as well.
    pub next_context_key: Option<Secret>,
    pub old_context_key: Option<Secret>,
    /// Keys the hashes that place and compare rows. Stored data depends on it, so it is never rotated.
    pub hash_key: Secret,
    pub datacenters: Vec<String>,
    pub replicas_per_dc: usize,
    pub partitions: usize,
    pub r: usize,
    pub w: usize,
    /// Like `max_cart_bytes`, it can be changed one node at a time.
    #[serde(default)]
    pub reads: Reads,
    /// No part of the [identity](Self::identity), so that it can be changed one node at a time.
    #[serde(default = "default_max_cart_bytes")]
    pub max_cart_bytes: usize,
}

fn default_max_cart_bytes() -> usize {
    DEFAULT_MAX_CART_BYTES
}

#[derive(Debug, thiserror::Error)]
pub enum ClusterFileError {
    #[error(
        "cannot read the cluster file {0} ({1}): copy it from another node, or run `cartwheel init`"
    )]
    Read(PathBuf, io::Error),
    #[error("cannot write the cluster file {0} ({1})")]
    Write(PathBuf, io::Error),
    #[error("{0} already exists, and may be a cluster's only key: choose another path")]
    Exists(PathBuf),
    #[error(
        "other users can write the cluster file {0}, and so choose its keys: check it, then run `chmod 600 {0}`"
    )]
    Writable(PathBuf),
    #[error("the cluster file {0} is wrong: {1}")]
    Wrong(PathBuf, String),
}

fn unix_seconds() -> u64 {
    UNIX_EPOCH.elapsed().map_or(0, |age| age.as_secs())
}

impl ClusterFile {
    /// A new cluster with fresh keys, one replica in each data center, and R + W > N. It has yet to be given an
    /// admission key, by [`Self::create_admission_key`].
    pub fn generate(datacenters: Vec<String>) -> Self {
        let (r, w) = quorums(datacenters.len(), None, None);
        Self {
            id: format!("{:016x}", rand::random::<u64>()),
            restored_as: None,
            created: unix_seconds(),
            admission_public_key: None,
            every_order_is_signed: true,
            secret: Secret::generate(),
            next_secret: None,
            old_secret: None,
            context_key: Secret::generate(),
            next_context_key: None,
            old_context_key: None,
            hash_key: Secret::generate(),
            datacenters,
            replicas_per_dc: 1,
            partitions: MAX_PARTITIONS,
            r,
            w,
            reads: Reads::default(),
            max_cart_bytes: DEFAULT_MAX_CART_BYTES,
        }
    }

    /// The file of the cluster that was restored from this one's backup under `name`.
    ///
    /// Each machine works it out by itself, so its secrets are derived and not drawn. They tell nothing of the
    /// original's. The admission key stays, since it is the same operator's. The hash key stays because the data is laid out by it, and the context key so that shoppers'
    /// contexts outlive a disaster. Those stay exact, since neither cluster issues a dot that the other did.
    pub fn into_restored(self, name: &str) -> Self {
        if self.restored_as.as_deref() == Some(name) {
            return self;
        }
        let derive = |secret: &Secret| {
            let mut hasher = blake3::Hasher::new_derive_key("cartwheel 2027 restored cluster");
            Secret(
                hasher
                    .update(&secret.0)
                    .update(name.as_bytes())
                    .finalize()
                    .into(),
            )
        };
        Self {
            restored_as: Some(name.to_owned()),
            secret: derive(&self.secret),
            next_secret: self.next_secret.as_ref().map(derive),
            old_secret: self.old_secret.as_ref().map(derive),
            ..self
        }
    }

    pub fn load(path: &Path) -> Result<Self, ClusterFileError> {
        let read = || {
            let (mut file, mut bytes) = (fs::File::open(path)?, Vec::new());
            file.read_to_end(&mut bytes)?;
            Ok((file.metadata()?.permissions().mode(), text_of(&bytes)))
        };
        let (mode, text) = read().map_err(|error| ClusterFileError::Read(path.into(), error))?;
        if mode & 0o022 != 0 {
            return Err(ClusterFileError::Writable(path.into()));
        }
        // The file's group may read it: that is how Kubernetes hands one to a container.
        if mode & 0o004 != 0 {
            let path = path.display();
            tracing::warn!(
                "every user can read the cluster's keys: run `chmod 600 {path}`, then rotate them"
            );
        }
        Self::parse(&text).map_err(|reason| ClusterFileError::Wrong(path.into(), reason))
    }

    /// Writes a file that only its owner can read. It never replaces one.
    pub fn create(&self, path: &Path) -> Result<(), ClusterFileError> {
        self.write(path, IfExists::Refuse)
    }

    /// Replaces a file in one step, so that a node never reads half of it. Its owner and mode stay.
    pub fn replace(&self, path: &Path) -> Result<(), ClusterFileError> {
        self.write(path, IfExists::Replace)
    }

    fn write(&self, path: &Path, if_exists: IfExists) -> Result<(), ClusterFileError> {
        let text = self.render();
        let written = write_durably(path, if_exists, |file| file.write_all(text.as_bytes()));
        written.map_err(|error| match error.kind() {
            ErrorKind::AlreadyExists => ClusterFileError::Exists(path.into()),
            _ => ClusterFileError::Write(path.into(), error),
        })
    }

    /// Whether it is so old that nodes with empty disks are more likely wiped than new. A date far ahead proves nothing either.
    pub(crate) fn is_old(&self) -> bool {
        unix_seconds().abs_diff(self.created) > NEW_FOR_SECONDS
    }

    /// N.
    pub fn replicas(&self) -> usize {
        self.datacenters.len().saturating_mul(self.replicas_per_dc)
    }

    /// A warning, if a read and a write need have no owner in common.
    pub fn quorum_warning(&self) -> Option<String> {
        let (n, r, w) = (self.replicas(), self.r, self.w);
        (r + w <= n).then(|| {
            format!(
                "R={r} and W={w} come to no more than N={n}, so any read can miss a saved write without saying so, \
                 even a strict one: raise r or w in the cluster file"
            )
        })
    }

    pub fn layout(&self) -> Layout {
        let (datacenters, replicas_per_dc) = (self.datacenters.clone(), self.replicas_per_dc);
        Layout {
            datacenters,
            replicas_per_dc,
            partitions: self.partitions as u16,
            hasher: self.hasher(),
        }
    }

    fn hasher(&self) -> ClusterHasher {
        ClusterHasher::new(
            *self
                .hash_key
                .0
                .first_chunk()
                .expect("a secret is longer than SipHash's key"),
        )
    }

    /// Unlike the id, it tells a restored cluster from its original.
    pub fn full_name(&self) -> String {
        format!(
            "{}/{}",
            self.id,
            self.restored_as.as_deref().unwrap_or_default()
        )
    }

    /// What peers and data directories must match. The layout is part of it, because a node with an
    /// edited one would look for rows in the wrong places and find carts empty.
    pub fn identity(&self) -> String {
        let Self {
            id,
            datacenters,
            replicas_per_dc,
            partitions,
            ..
        } = self;
        let fingerprint = self.hasher().hash64(Domain::Fingerprint, [id.as_bytes()]);
        let restored = self
            .restored_as
            .as_ref()
            .map(|name| format!("{RESTORED_AS}{name}"))
            .unwrap_or_default();
        format!(
            "{id} with {partitions} partitions and {replicas_per_dc} replica(s) in each of {}, \
             and the hash key whose fingerprint is {fingerprint:016x}{restored}",
            datacenters.join("+")
        )
    }

    /// Every secret that is accepted, with the one to send with first.
    pub fn secrets(&self) -> Vec<[u8; 32]> {
        [&self.secret]
            .into_iter()
            .chain(&self.next_secret)
            .chain(&self.old_secret)
            .map(|it| it.0)
            .collect()
    }

    /// Signs with the context key, and accepts every one that is listed.
    pub fn signer(&self) -> Signer {
        let others = self.next_context_key.iter().chain(&self.old_context_key);
        Signer::new(self.context_key.0).also_accepting(others.map(|key| key.0))
    }

    /// Says what is wrong, if anything is.
    pub fn check(&self) -> Result<(), String> {
        let within = |what: &str, value: usize, most: usize| match (1..=most).contains(&value) {
            true => Ok(()),
            false => Err(format!("{what} must be from 1 to {most}, not {value}")),
        };
        check_name("id", &self.id)?;
        self.restored_as
            .iter()
            .try_for_each(|name| check_name("restored_as", name))?;
        within(
            "the number of data centers",
            self.datacenters.len(),
            MAX_DATACENTERS,
        )?;
        for (index, dc) in self.datacenters.iter().enumerate() {
            check_name("a data center's name", dc)?;
            if self.datacenters[..index].contains(dc) {
                return Err(format!("the data center {dc} is listed twice"));
            }
        }
        within(
            "replicas_per_dc",
            self.replicas_per_dc,
            MAX_REPLICAS / self.datacenters.len(),
        )?;
        within("r", self.r, self.replicas())?;
        within("w", self.w, self.replicas())?;
        within(
            "max_cart_bytes",
            self.max_cart_bytes,
            HIGHEST_MAX_CART_BYTES,
        )?;
        if !self.partitions.is_power_of_two() || self.partitions > MAX_PARTITIONS {
            let found = self.partitions;
            return Err(format!(
                "partitions must be a power of two up to {MAX_PARTITIONS}, not {found}"
            ));
        }
        Ok(())
    }

    fn parse(text: &str) -> Result<Self, String> {
        // The parser's own message quotes the line, or a value of the wrong type: either may be a secret.
        let file: Self = toml::from_str(text).map_err(|error| {
            if error.message() == "missing field `hash_key`" {
                return FROM_FORMAT_1.to_owned();
            }
            let before = error
                .span()
                .and_then(|span| text.get(..span.start))
                .unwrap_or_default();
            let message: Vec<_> = error.message().split('"').step_by(2).collect();
            format!(
                "line {}: {}",
                before.matches('\n').count() + 1,
                message.join("\"…\"")
            )
        })?;
        file.check()?;
        Ok(file)
    }

    fn render(&self) -> String {
        let Self {
            id,
            created,
            datacenters,
            replicas_per_dc,
            partitions,
            r,
            w,
            max_cart_bytes,
            ..
        } = self;
        let line = |name, secret: Option<&Secret>| {
            secret.map(|it| format!("{name} = {:?}\n", it.reveal()))
        };
        let secrets = [
            line("secret", Some(&self.secret)),
            line("next_secret", self.next_secret.as_ref()),
            line("old_secret", self.old_secret.as_ref()),
        ];
        let secrets: String = secrets.into_iter().flatten().collect();
        let restored_as = self
            .restored_as
            .as_ref()
            .map(|name| format!("restored_as = {name:?}\n"))
            .unwrap_or_default();
        let admission =
            line("admission_public_key", self.admission_public_key.as_ref()).unwrap_or_default();
        let every_order_is_signed = match self.every_order_is_signed {
            true => "# It has signed every leave and removal.\nevery_order_is_signed = true\n",
            false => "",
        };
        let reads = self.reads;
        let context_key = self.context_key.reveal();
        let hash_key = self.hash_key.reveal();
        let next_context_key =
            line("next_context_key", self.next_context_key.as_ref()).unwrap_or_default();
        let old_context_key =
            line("old_context_key", self.old_context_key.as_ref()).unwrap_or_default();
        format!(
            "# A Cartwheel cluster. Give every node a copy, and nobody else: it holds the keys.\n\
             id = {id:?}\n\
             {restored_as}\
             created = {created}\n\n\
             # A node answers no handshake from anyone who lacks this. Change it with `cartwheel secret`.\n\
             {secrets}\n\
             # A node must also show a credential that was signed by this key. See `cartwheel admit`.\n\
             {admission}\
             {every_order_is_signed}\n\
             # Signs contexts and tokens. Changing it voids those that clients hold.\n\
             context_key = {context_key:?}\n\
             {next_context_key}{old_context_key}\n\
             # Fixed once the cluster is founded: with others, this is another cluster.\n\
             hash_key = {hash_key:?}\n\
             datacenters = {datacenters:?}\n\
             replicas_per_dc = {replicas_per_dc}\n\
             partitions = {partitions}\n\n\
             # How many nodes a read and a write wait for, unless the request says otherwise.\n\
             # Unless they come to more than the number of replicas, any read can miss a saved write.\n\
             r = {r}\n\
             w = {w}\n\n\
             # \"quorum\": every read asks R owners.\n\
             # \"local\": an owner answers reads alone, under leases, and writes wait for every owner that holds one.\n\
             # That takes two machines in its data center. If both are suspended with their clocks, it reads stale data.\n\
             # To change it, edit every node's copy and restart them one at a time.\n\
             reads = \"{reads}\"\n\n\
             # No write may grow a cart beyond this: names, values and 24 bytes a line. At most {HIGHEST_MAX_CART_BYTES}.\n\
             # To change it, edit every node's copy and restart the nodes one at a time.\n\
             max_cart_bytes = {max_cart_bytes}\n"
        )
    }
}

/// Names end up in URLs, metric labels and Redis replies, so they are kept plain.
pub fn check_name(what: &str, name: &str) -> Result<(), String> {
    let is_plain = name
        .bytes()
        .all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
    if is_plain && (1..=MAX_NAME_BYTES).contains(&name.len()) {
        return Ok(());
    }
    Err(format!(
        "{what} must be 1 to {MAX_NAME_BYTES} letters, digits, '-', '_' or '.', not {name:?}"
    ))
}

/// A key that stays out of logs.
#[derive(Clone, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub struct Secret(pub [u8; 32]);

impl Secret {
    pub fn generate() -> Self {
        Self(rand::random())
    }

    fn reveal(&self) -> String {
        BASE64.encode(self.0)
    }
}

impl TryFrom<String> for Secret {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let bytes = BASE64
            .decode(text)
            .ok()
            .and_then(|bytes| bytes.try_into().ok());
        bytes
            .map(Self)
            .ok_or("a key must be 32 bytes in base64: copy the file from another node again")
    }
}

impl std::fmt::Debug for Secret {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Secret(..)")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn example() -> ClusterFile {
        ClusterFile::generate(["east", "central", "west"].map(String::from).into())
    }

    #[test]
    fn a_file_is_private_reads_back_and_is_never_overwritten() {
        let dir = tempfile::tempdir().unwrap();
        let (file, path) = (example(), dir.path().join("cluster.toml"));
        file.create(&path).unwrap();
        assert_eq!(
            fs::metadata(&path).unwrap().permissions().mode() & 0o777,
            0o600
        );
        assert!(matches!(
            example().create(&path),
            Err(ClusterFileError::Exists(_))
        ));
        assert_eq!(ClusterFile::load(&path).unwrap(), file);
    }

    #[test]
    fn a_file_that_others_can_write_is_refused() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("cluster.toml");
        example().create(&path).unwrap();
        for (mode, is_refused) in [
            (0o666, true),
            (0o620, true),
            (0o602, true),
            (0o640, false),
            (0o440, false),
        ] {
            fs::set_permissions(&path, fs::Permissions::from_mode(mode)).unwrap();
            let loaded = ClusterFile::load(&path);
            assert_eq!(
                matches!(loaded, Err(ClusterFileError::Writable(_))),
                is_refused,
                "{mode:o}"
            );
            assert_eq!(loaded.is_err(), is_refused, "{mode:o}");
        }
    }

    /// A node with another hash key would look for every row in the wrong place.
    #[test]
    fn the_hash_key_is_part_of_the_identity_and_the_other_keys_are_not() {
        let file = example();
        let rotated = ClusterFile {
            secret: Secret::generate(),
            context_key: Secret::generate(),
            ..file.clone()
        };
        assert_eq!(
            (rotated.identity(), rotated.layout()),
            (file.identity(), file.layout())
        );
        assert_ne!(
            ClusterFile {
                hash_key: Secret::generate(),
                ..file.clone()
            }
            .identity(),
            file.identity()
        );
    }

    #[test]
    fn the_limit_on_a_cart_has_a_default_and_is_no_part_of_the_identity() {
        let file = example();
        assert_eq!(
            ClusterFile::parse(&file.render().replace("max_cart_bytes =", "#")).unwrap(),
            file
        );
        assert_eq!(
            ClusterFile {
                max_cart_bytes: 2 << 20,
                ..file.clone()
            }
            .identity(),
            file.identity()
        );
    }

    #[test]
    fn mistakes_are_named_and_secrets_are_not() {
        let file = example();
        let secret = file.secret.reveal();
        let misplaced = format!("r = {secret:?}");
        for (right, wrong, complaint) in [
            ("w = 2", "w = 4", "w must be from 1 to 3, not 4"),
            ("r = 2", "r = 0", "r must be from 1 to 3"),
            ("r = 2", "quorum = 2", "unknown field `quorum`"),
            ("r = 2", "", "missing field `r`"),
            (
                "= 1048576",
                "= 8388609",
                "max_cart_bytes must be from 1 to 8388608",
            ),
            ("16384", "1000", "power of two"),
            ("\"west\"", "\"east\"", "east is listed twice"),
            ("\"west\"", "\"we st\"", "letters, digits"),
            (&secret, &secret[4..], "line 6: a key must be 32 bytes"),
            ("r = 2", &misplaced, "invalid type"),
        ] {
            let error = ClusterFile::parse(&file.render().replace(right, wrong)).unwrap_err();
            assert!(
                error.contains(complaint) && !error.contains(&secret),
                "{error}"
            );
        }
    }
}
