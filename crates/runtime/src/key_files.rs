//! The files that admit nodes to a cluster: the operator's admission key, and a node's credential file.

use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use base64::Engine;
use base64::prelude::BASE64_STANDARD as BASE64;
use cartwheel_transport::{AdmissionKey, AdmissionPublicKey, Credential, NodeKey};
use serde::Deserialize;

use crate::cluster_file::{ClusterFile, Secret};
use crate::files::{IfExists, text_of, write_durably};

#[derive(Debug, thiserror::Error)]
pub enum KeyFileError {
    #[error("cannot read {0} ({1})")]
    Read(PathBuf, io::Error),
    #[error("cannot write {0} ({1})")]
    Write(PathBuf, io::Error),
    #[error("{0} holds a private key and is open to every user; run `chmod 600 {0}`")]
    OpenToAll(PathBuf),
    #[error("{0} is not this cluster's admission key")]
    OtherAdmissionKey(PathBuf),
    #[error("{0} is no credential file, or is damaged: make another with `cartwheel admit`")]
    Damaged(PathBuf),
    #[error(
        "the cluster file has no admission_public_key, so it is from an earlier version: \
         run `cartwheel secret admission` on it once, and give every node the result"
    )]
    NoAdmissionKey,
}

/// A node's credential file holds its private key as well, so that one file is all that a node needs.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CredentialFile {
    name: String,
    dc: String,
    public_key: Secret,
    issued: u64,
    signature: String,
    private_key: Secret,
}

impl ClusterFile {
    pub fn admission(&self) -> Result<AdmissionPublicKey, KeyFileError> {
        self.admission_public_key
            .as_ref()
            .map(|key| AdmissionPublicKey(key.0))
            .ok_or(KeyFileError::NoAdmissionKey)
    }

    /// Where the admission key is first put: beside the cluster file, which is at `cluster_path`.
    pub fn admission_key_path(&self, cluster_path: &Path) -> PathBuf {
        cluster_path.with_file_name(format!("admission-{}.key", self.id))
    }

    /// Makes the cluster's admission key, and writes it beside `cluster_path`. This cluster file, which now has the
    /// public half, has yet to be written.
    pub fn create_admission_key(&mut self, cluster_path: &Path) -> Result<PathBuf, KeyFileError> {
        let (key, path) = (
            AdmissionKey::generate(),
            self.admission_key_path(cluster_path),
        );
        write(&path, &format!("{}\n", BASE64.encode(key.0)))?;
        self.admission_public_key = Some(Secret(key.public().0));
        Ok(path)
    }

    /// Issues a key pair and a credential, with the admission key that is at `key_path`. See
    /// [`Credential::issued`].
    pub fn admit(
        &self,
        key_path: &Path,
        name: &str,
        dc: &str,
        issued: u64,
    ) -> Result<NodeKey, KeyFileError> {
        let admission = self.admission()?;
        let key = load_admission_key(key_path)?;
        if key.public() != admission {
            return Err(KeyFileError::OtherAdmissionKey(key_path.into()));
        }
        Ok(key.admit(name, dc, issued))
    }
}

pub fn load_admission_key(path: &Path) -> Result<AdmissionKey, KeyFileError> {
    Secret::try_from(read(path)?.trim().to_owned())
        .map(|secret| AdmissionKey(secret.0))
        .map_err(|_| KeyFileError::OtherAdmissionKey(path.into()))
}

pub fn load_credential_file(path: &Path) -> Result<NodeKey, KeyFileError> {
    // The file's group may read it: that is how Kubernetes hands one to a container.
    if fs::metadata(path).is_ok_and(|it| it.is_file() && it.permissions().mode() & 0o007 != 0) {
        return Err(KeyFileError::OpenToAll(path.into()));
    }
    // The parser's own message would quote the file.
    let damaged = || KeyFileError::Damaged(path.into());
    let CredentialFile {
        name,
        dc,
        public_key,
        issued,
        signature,
        private_key,
    } = toml::from_str(&read(path)?).map_err(|_| damaged())?;
    let signature = BASE64.decode(signature).map_err(|_| damaged())?;
    let credential = Credential {
        name,
        dc,
        public_key: public_key.0,
        issued,
        signature,
    };
    Ok(NodeKey {
        private_key: private_key.0,
        credential,
    })
}

/// Writes a file that only its owner can read. It never replaces one.
pub fn create_credential_file(path: &Path, key: &NodeKey) -> Result<(), KeyFileError> {
    let Credential {
        name,
        dc,
        public_key,
        issued,
        signature,
    } = &key.credential;
    let [public_key, signature, private_key] =
        [&public_key[..], signature, &key.private_key].map(|bytes| BASE64.encode(bytes));
    let text = format!(
        "# Admits one node to a Cartwheel cluster. Give it to that node alone: it holds the node's private key.\n\
         name = {name:?}\n\
         dc = {dc:?}\n\
         public_key = {public_key:?}\n\
         issued = {issued}\n\
         signature = {signature:?}\n\
         private_key = {private_key:?}\n"
    );
    write(path, &text)
}

fn read(path: &Path) -> Result<String, KeyFileError> {
    fs::read(path)
        .map(|bytes| text_of(&bytes))
        .map_err(|error| KeyFileError::Read(path.into(), error))
}

fn write(path: &Path, text: &str) -> Result<(), KeyFileError> {
    write_durably(path, IfExists::Refuse, |file| {
        file.write_all(text.as_bytes())
    })
    .map_err(|error| KeyFileError::Write(path.into(), error))
}
