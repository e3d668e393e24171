//! Who may do what. The tokens file has a role and the hash of a secret on each line:
//!
//! ```text
//! write blake3:5f0c…   # the storefront
//! read blake3:77d1… prefix=wishes: prefix=gift%20list:
//! ```
//!
//! So whoever takes the file from a machine has no token. A line may also have the secret itself in place of its hash.
//! One with prefixes, which are percent-encoded, is limited to those keys.
//!
//! API tokens have nothing to do with the session tokens that writes return.

use std::io::Write;
use std::path::Path;

use anyhow::{Context, anyhow, bail, ensure};
use cartwheel_runtime::files::{IfExists, text_of, write_durably};
use clap::ValueEnum;
use percent_encoding::{AsciiSet, CONTROLS, percent_decode_str, utf8_percent_encode};

use super::Scope;
use super::secret_file::{SecretFile, read_private};

const MIN_SECRET_BYTES: usize = 16;
const HASH_PREFIX: &str = "blake3:";
const LIMIT: &str = "prefix=";
const ESCAPED: &AsciiSet = &CONTROLS.add(b' ').add(b'%').add(b'#');

/// Each role may also do what those before it may.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Role {
    /// Read /metrics, which names no cart
    Metrics,
    /// Also see the dashboard and `cartwheel status`, without the hot keys
    Status,
    /// Also read carts, objects and the rest of the admin API
    Read,
    /// Also change carts and objects
    Write,
    /// Also change the cluster
    Admin,
}

impl Role {
    pub fn name(self) -> &'static str {
        match self {
            Self::Metrics => "metrics",
            Self::Status => "status",
            Self::Read => "read",
            Self::Write => "write",
            Self::Admin => "admin",
        }
    }
}

/// The hash of what a client presented. Comparing two takes the same time however much they share.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Proof(blake3::Hash);

impl Proof {
    pub fn of(secret: &[u8]) -> Self {
        Self(blake3::hash(secret))
    }

    /// Tells apart tokens that are known to work. It is too short to prove anything.
    pub fn fingerprint(self) -> u64 {
        u64::from_le_bytes(
            *self
                .0
                .as_bytes()
                .first_chunk()
                .expect("a hash has 32 bytes"),
        )
    }
}

/// What a token may do, and to which keys. A role below [`Role::Read`] has none.
#[derive(Clone, PartialEq, Eq)]
pub struct Access {
    pub role: Role,
    pub scope: Scope,
}

impl Access {
    pub(super) const OPERATOR: Self = Self {
        role: Role::Admin,
        scope: Scope::Everything,
    };

    fn new(role: Role, prefixes: Vec<Vec<u8>>) -> anyhow::Result<Self> {
        let scope = if prefixes.is_empty() && role >= Role::Read {
            Scope::Everything
        } else {
            ensure!(
                prefixes.is_empty() || matches!(role, Role::Read | Role::Write),
                "only a read or write token can be limited to prefixes"
            );
            ensure!(
                !prefixes.iter().any(Vec::is_empty),
                "an empty prefix would allow every key"
            );
            Scope::Prefixes(prefixes.into())
        };
        Ok(Self { role, scope })
    }

    fn includes(&self, other: &Self) -> bool {
        self.role >= other.role && self.scope.includes(&other.scope)
    }
}

/// One line of the file.
#[derive(Clone, PartialEq, Eq)]
struct Grant {
    proof: Proof,
    access: Access,
}

/// What the tokens file grants. A token that has no good line there does not work, whatever else is wrong.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct ApiTokens {
    grants: Vec<Grant>,
    /// Every user of the machine can read the file, or write it.
    is_exposed: bool,
    /// The first thing that is wrong. It never quotes the file: any word there may be a secret.
    pub fault: Option<String>,
}

impl ApiTokens {
    pub fn read(path: &Path) -> Self {
        let file = match SecretFile::read(path) {
            Ok(file) => file,
            Err(error) => {
                return Self {
                    fault: Some(format!("{error:#}")),
                    ..Self::default()
                };
            }
        };
        let tokens = Self::parse(&text_of(&file.bytes));
        let describe = |fault| format!("the tokens file {} is wrong: {fault}", path.display());
        let exposure = file
            .ensure_private(path)
            .err()
            .map(|error| error.to_string());
        Self {
            is_exposed: exposure.is_some(),
            fault: exposure.or(tokens.fault.map(describe)),
            ..tokens
        }
    }

    pub fn hung() -> Self {
        Self {
            fault: Some("cannot read the tokens file: its disk does not answer".into()),
            ..Self::default()
        }
    }

    /// The tokens in force once this file has taken the place of `previous`. Others may have read or written
    /// an exposed file, so it can take tokens away but cannot add any.
    pub fn after(mut self, previous: &Self) -> Self {
        if self.is_exposed {
            self.grants.retain(|grant| {
                (previous.access_of(grant.proof)).is_some_and(|it| it.includes(&grant.access))
            });
        }
        self
    }

    pub fn count(&self) -> usize {
        self.grants.len()
    }

    pub fn access_of(&self, proof: Proof) -> Option<&Access> {
        self.grants
            .iter()
            .find(|grant| grant.proof == proof)
            .map(|grant| &grant.access)
    }

    pub(super) fn parse(text: &str) -> Self {
        let mut tokens = Self::default();
        for (line, number) in text.lines().zip(1..) {
            match Grant::parse(line, number) {
                Ok(grant) => tokens.grants.extend(grant),
                Err(fault) => _ = tokens.fault.get_or_insert(fault.to_string()),
            }
        }
        if tokens.grants.is_empty() {
            tokens
                .fault
                .get_or_insert("it has no tokens; add one with `cartwheel token`".into());
        }
        tokens
    }
}

impl Grant {
    /// None for a blank line or a comment.
    fn parse(line: &str, number: usize) -> anyhow::Result<Option<Self>> {
        let words: Vec<_> = line
            .split_whitespace()
            .take_while(|word| !word.starts_with('#'))
            .collect();
        let (role, secret, limits) = match words[..] {
            [] => return Ok(None),
            [role, secret, ref limits @ ..] if !secret.starts_with(LIMIT) => {
                (Role::from_str(role, false), secret, limits)
            }
            _ => bail!("line {number} must have a role, then a secret"),
        };
        let Ok(role) = role else {
            bail!("line {number} must start with read, write, admin, status or metrics")
        };
        let prefix = |word: &&str| Some(percent_decode_str(word.strip_prefix(LIMIT)?).collect());
        let Some(prefixes) = limits.iter().map(prefix).collect() else {
            bail!("after its secret, line {number} may have only {LIMIT}PREFIX and a # comment")
        };
        let access =
            Access::new(role, prefixes).map_err(|why| anyhow!("on line {number}, {why}"))?;
        if let Some(digits) = secret.strip_prefix(HASH_PREFIX) {
            let Ok(proof) = blake3::Hash::from_hex(digits).map(Proof) else {
                bail!("the hash on line {number} must have 64 hexadecimal digits")
            };
            return Ok(Some(Self { proof, access }));
        }
        // In quotes or capitals, a hash would pass for a secret, which anyone who reads the file could present.
        ensure!(
            !secret.to_ascii_lowercase().contains(HASH_PREFIX),
            "the hash on line {number} must start with {HASH_PREFIX}"
        );
        let is_long = secret.len() >= MIN_SECRET_BYTES;
        ensure!(
            is_long,
            "the secret on line {number} must have at least {MIN_SECRET_BYTES} characters"
        );
        Ok(Some(Self {
            proof: Proof::of(secret.as_bytes()),
            access,
        }))
    }
}

/// Adds a new token to a tokens file, which it creates if need be, and returns the secret. The file gets only its hash.
pub fn add_token(
    path: &Path,
    role: Role,
    prefixes: &[String],
    note: &str,
) -> anyhow::Result<String> {
    Access::new(role, prefixes.iter().map(|it| it.clone().into()).collect())?;
    let old = if path.exists() {
        read_private(path)?
    } else {
        Vec::new()
    };
    ensure!(
        !old.contains(&0),
        "{} is not in UTF-8: save it as that, and try again",
        path.display()
    );
    let secret = format!("{:032x}", rand::random::<u128>());
    let separator = if old.last().is_some_and(|byte| *byte != b'\n') {
        "\n"
    } else {
        ""
    };
    let note = if note.is_empty() {
        String::new()
    } else {
        format!("  # {}", note.escape_debug())
    };
    let Proof(hash) = Proof::of(secret.as_bytes());
    let limit = |prefix: &String| format!(" {LIMIT}{}", utf8_percent_encode(prefix, ESCAPED));
    let limits: String = prefixes.iter().map(limit).collect();
    let line = format!(
        "{separator}{} {HASH_PREFIX}{hash}{limits}{note}\n",
        role.name()
    );
    let written = write_durably(path, IfExists::Append, |file| {
        file.write_all(line.as_bytes())
    });
    written.with_context(|| format!("cannot write {}", path.display()))?;
    Ok(secret)
}

#[cfg(test)]
mod tests {
    use std::fs::{self, Permissions};
    use std::os::unix::fs::PermissionsExt;

    use cartwheel_ring::{Key, Space};

    use super::*;

    impl ApiTokens {
        fn role_of(&self, proof: Proof) -> Option<Role> {
            self.access_of(proof).map(|access| access.role)
        }
    }

    #[test]
    fn a_prefix_means_the_same_when_it_is_read_back() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("tokens");
        let prefixes = ["gift list #", "50%41", "caf\u{e9}\u{a0}\n"].map(String::from);
        let secret = add_token(&path, Role::Write, &prefixes, "a note").unwrap();
        let tokens = ApiTokens::read(&path);
        let scope = &tokens
            .access_of(Proof::of(secret.as_bytes()))
            .unwrap()
            .scope;
        let has = |name: &str| scope.has(&Key::new(Space::Cart, name.as_bytes()).unwrap());
        assert!(prefixes.iter().all(|it| has(it) && has(&format!("{it}1"))));
        assert!(
            !["gift list", "50A", "caf\u{e9}", "x50%41"]
                .into_iter()
                .any(has)
        );
        assert!(add_token(&path, Role::Admin, &prefixes, "").is_err());
        assert!(add_token(&path, Role::Read, &[String::new()], "").is_err());
        assert!(ApiTokens::read(&path) == tokens);
    }

    #[test]
    fn an_exposed_file_can_narrow_a_token_and_not_widen_it() {
        let line = |limits| ApiTokens::parse(&format!("write {} {limits}", "s".repeat(16)));
        for (limits, is_kept) in [
            ("prefix=shop:", true),
            ("prefix=shop:a", true),
            ("prefix=shop", false),
            ("prefix=shop: prefix=other:", false),
            ("", false),
        ] {
            let exposed = ApiTokens {
                is_exposed: true,
                ..line(limits)
            };
            let count = exposed.after(&line("prefix=shop:")).count();
            assert_eq!(count == 1, is_kept, "{limits}");
        }
    }

    #[test]
    fn added_tokens_have_their_roles_and_their_file_must_stay_private() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("tokens");
        let reader = add_token(&path, Role::Read, &[], "a note\nadmin 0123456789abcdef").unwrap();
        let admin = add_token(&path, Role::Admin, &[], "").unwrap();
        let tokens = ApiTokens::read(&path);
        let role_of = |secret: &str| tokens.role_of(Proof::of(secret.as_bytes()));
        assert_eq!(role_of(&reader), Some(Role::Read));
        assert_eq!(role_of(&admin), Some(Role::Admin));
        assert_eq!(role_of("0123456789abcdef"), None);

        fs::set_permissions(&path, Permissions::from_mode(0o644)).unwrap();
        assert!(ApiTokens::read(&path).fault.unwrap().contains("chmod 600"));
    }

    #[test]
    fn nothing_in_the_file_is_a_token() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("tokens");
        let secret = add_token(&path, Role::Admin, &[], "").unwrap();
        let (text, tokens) = (fs::read_to_string(&path).unwrap(), ApiTokens::read(&path));
        assert!(!text.contains(&secret));
        for word in text.split_whitespace().chain(text.trim().split(':')) {
            assert_eq!(tokens.role_of(Proof::of(word.as_bytes())), None);
        }
    }

    #[test]
    fn a_file_grants_the_same_however_an_editor_has_saved_it() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("tokens");
        let (hashed, plain) = (
            add_token(&path, Role::Read, &[], "shop").unwrap(),
            "p".repeat(16),
        );
        let text = format!("{}admin {plain}\n", fs::read_to_string(&path).unwrap());
        let marked = format!("\u{feff}{text}");
        let wide = Vec::from_iter(marked.encode_utf16().flat_map(u16::to_le_bytes));
        let [cr, crlf] = ["\r", "\r\n"].map(|end| text.replace('\n', end).into_bytes());
        for bytes in [marked.as_bytes(), &cr, &crlf, &wide] {
            fs::write(&path, bytes).unwrap();
            let added = add_token(&path, Role::Write, &[], "");
            let tokens = ApiTokens::read(&path);
            let role_of = |secret: &str| tokens.role_of(Proof::of(secret.as_bytes()));
            assert_eq!(tokens.fault, None);
            assert_eq!(role_of(&hashed), Some(Role::Read));
            assert_eq!(role_of(&plain), Some(Role::Admin));
            match added {
                Ok(added) => assert_eq!(role_of(&added), Some(Role::Write)),
                Err(error) => assert!(bytes == wide && error.to_string().contains("UTF-8")),
            }
        }
    }

    #[test]
    fn a_faulty_file_revokes_what_it_lacks_and_an_exposed_one_adds_nothing() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("tokens");
        let [kept, revoked, new] = ["k", "r", "n"].map(|letter| letter.repeat(MIN_SECRET_BYTES));
        let before = ApiTokens::parse(&format!("read {kept}\nadmin {revoked}"));
        let roles = || {
            let tokens = ApiTokens::read(&path).after(&before);
            assert!(tokens.fault.is_some());
            [&kept, &revoked, &new].map(|secret| tokens.role_of(Proof::of(secret.as_bytes())))
        };
        assert_eq!(roles(), [None; 3], "there is no file");
        for (text, mode, expected) in [
            (String::new(), 0o600, [None; 3]),
            (
                format!("oops\nread {kept}\nwrite {new}"),
                0o600,
                [Some(Role::Read), None, Some(Role::Write)],
            ),
            (
                format!("read {kept}\nadmn {revoked}"),
                0o600,
                [Some(Role::Read), None, None],
            ),
            (
                format!("read {kept}\nwrite {new}"),
                0o644,
                [Some(Role::Read), None, None],
            ),
            (
                format!("admin {kept}\nread {kept}"),
                0o606,
                [Some(Role::Read), None, None],
            ),
        ] {
            fs::write(&path, &text).unwrap();
            fs::set_permissions(&path, Permissions::from_mode(mode)).unwrap();
            assert_eq!(roles(), expected, "{text}");
        }
    }

    #[test]
    fn mistakes_are_named_and_secrets_are_not() {
        for (text, complaint) in [
            ("# nothing", "no tokens"),
            ("\nhunter2hunter2hunter2", "line 2 must have a role"),
            ("hunter2hunter2hunter2 read", "must start with read"),
            ("read hunter2", "at least 16"),
            (
                "read prefix=hunter2hunter2hunter2",
                "must have a role, then a secret",
            ),
            ("read hunter2hunter2hunter2 cart:", "may have only prefix="),
            (
                "read hunter2hunter2hunter2 prefix=",
                "line 1, an empty prefix",
            ),
            (
                "admin hunter2hunter2hunter2 prefix=a",
                "only a read or write",
            ),
            ("read blake3:hunter2hunter2", "64 hexadecimal digits"),
            ("read 'blake3:hunter2hunter2'", "must start with blake3:"),
        ] {
            let error = ApiTokens::parse(text).fault.unwrap();
            assert!(
                error.contains(complaint) && !error.contains("hunter2"),
                "{error}"
            );
        }
    }
}
