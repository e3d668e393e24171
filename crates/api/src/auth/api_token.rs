//! Who may do what. The tokens file has a role and a secret on each line:
//!
//! ```text
//! write 5f0c…   # the storefront
//! ```
//!
//! These are access tokens, and have nothing to do with the tokens that writes return.

use std::fs::OpenOptions;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use clap::ValueEnum;

use crate::auth::read_private;

const MIN_SECRET_BYTES: usize = 16;

/// Each role may also do what those before it may.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Role {
    /// Read carts, objects, metrics and the cluster's status
    Read,
    /// Also change carts and objects
    Write,
    /// Also change the cluster
    Admin,
}

impl Role {
    pub fn name(self) -> &'static str {
        match self {
            Self::Read => "read",
            Self::Write => "write",
            Self::Admin => "admin",
        }
    }
}

/// The hash of what a client presented. Comparing two takes the same time however much they share.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Proof(blake3::Hash);

impl Proof {
    pub fn of(secret: &[u8]) -> Self {
        Self(blake3::hash(secret))
    }
}

#[derive(PartialEq, Eq)]
pub struct ApiTokens(Vec<(Proof, Role)>);

impl ApiTokens {
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let bytes = read_private(path)?;
        let tokens = Self::parse(&String::from_utf8_lossy(&bytes));
        tokens.with_context(|| format!("the tokens file {} is wrong", path.display()))
    }

    pub fn role_of(&self, proof: Proof) -> Option<Role> {
        self.0.iter().find(|(known, _)| *known == proof).map(|(_, role)| *role)
    }

    /// Complaints never quote the file: any word in it may be a secret.
    fn parse(text: &str) -> anyhow::Result<Self> {
        let mut tokens = Vec::new();
        for (line, number) in text.lines().zip(1..) {
            let words: Vec<_> = line.split_whitespace().take_while(|word| !word.starts_with('#')).collect();
            let (role, secret) = match words[..] {
                [] => continue,
                [role, secret] => (Role::from_str(role, false), secret),
                _ => bail!("line {number} must have a role, then a secret"),
            };
            let Ok(role) = role else { bail!("line {number} must start with read, write or admin") };
            let is_long = secret.len() >= MIN_SECRET_BYTES;
            ensure!(is_long, "the secret on line {number} must have at least {MIN_SECRET_BYTES} characters");
            tokens.push((Proof::of(secret.as_bytes()), role));
        }
        ensure!(!tokens.is_empty(), "it has no tokens; add one with `cartwheel token`");
        Ok(Self(tokens))
    }
}

/// Adds a new token to a tokens file, which it creates if need be, and returns the secret.
pub fn add_token(path: &Path, role: Role, note: &str) -> anyhow::Result<String> {
    let old = if path.exists() { read_private(path)? } else { Vec::new() };
    let secret = format!("{:032x}", rand::random::<u128>());
    let separator = if old.last().is_some_and(|byte| *byte != b'\n') { "\n" } else { "" };
    let note = if note.is_empty() { String::new() } else { format!("  # {}", note.escape_debug()) };
    let line = format!("{separator}{} {secret}{note}\n", role.name());
    let file = OpenOptions::new().append(true).create(true).mode(0o600).open(path);
    let written = file.and_then(|mut file| file.write_all(line.as_bytes()).and_then(|()| file.sync_all()));
    written.with_context(|| format!("cannot write {}", path.display()))?;
    Ok(secret)
}

#[cfg(test)]
mod tests {
    use std::fs::{self, Permissions};
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn added_tokens_have_their_roles_and_their_file_must_stay_private() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("tokens");
        let reader = add_token(&path, Role::Read, "a note\nadmin 0123456789abcdef").unwrap();
        let admin = add_token(&path, Role::Admin, "").unwrap();
        let tokens = ApiTokens::load(&path).unwrap();
        let role_of = |secret: &str| tokens.role_of(Proof::of(secret.as_bytes()));
        assert_eq!(role_of(&reader), Some(Role::Read));
        assert_eq!(role_of(&admin), Some(Role::Admin));
        assert_eq!(role_of("0123456789abcdef"), None);

        fs::set_permissions(&path, Permissions::from_mode(0o644)).unwrap();
        assert!(ApiTokens::load(&path).err().unwrap().to_string().contains("chmod 600"));
    }

    #[test]
    fn mistakes_are_named_and_secrets_are_not() {
        for (text, complaint) in [
            ("# nothing", "no tokens"),
            ("\nhunter2hunter2hunter2", "line 2 must have a role"),
            ("hunter2hunter2hunter2 read", "must start with read"),
            ("read hunter2", "at least 16"),
        ] {
            let error = ApiTokens::parse(text).err().unwrap().to_string();
            assert!(error.contains(complaint) && !error.contains("hunter2"), "{error}");
        }
    }
}
