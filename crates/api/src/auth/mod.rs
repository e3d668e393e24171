//! The tokens and the certificate, kept in step with their files so that either can be rotated while
//! the node runs.

mod api_token;

use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use tokio::sync::watch;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};

use self::api_token::ApiTokens;
pub use self::api_token::{Proof, Role, add_token};
use crate::Options;

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

pub struct Credentials {
    tokens: Option<watch::Receiver<ApiTokens>>,
    certificate: Option<watch::Receiver<Certificate>>,
}

impl Credentials {
    pub fn load(options: &Options) -> anyhow::Result<Self> {
        let tokens = options.tokens_file.clone().map(|path| follow("tokens", move || ApiTokens::load(&path)));
        let paths = options.tls_cert.clone().zip(options.tls_key.clone());
        let certificate =
            paths.map(|(chain, key)| follow("certificate", move || Certificate::load(&chain, &key)));
        Ok(Self { tokens: tokens.transpose()?, certificate: certificate.transpose()? })
    }

    pub fn has_tokens(&self) -> bool {
        self.tokens.is_some()
    }

    /// Asked at every request, so that taking a token away also stops the connections that used it.
    pub fn role_of(&self, proof: Option<Proof>) -> Option<Role> {
        match &self.tokens {
            Some(tokens) => tokens.borrow().role_of(proof?),
            None => Some(Role::Admin),
        }
    }

    pub fn tls(&self) -> Option<TlsAcceptor> {
        self.certificate.as_ref().map(|certificate| certificate.borrow().acceptor.clone())
    }
}

/// Loads a value now, and again on a thread of its own for as long as anyone wants it. A file that is
/// wrong, perhaps because it is half written, leaves the last good value in force.
fn follow<T: PartialEq + Send + Sync + 'static>(
    what: &'static str,
    load: impl Fn() -> anyhow::Result<T> + Send + 'static,
) -> anyhow::Result<watch::Receiver<T>> {
    let (current, receiver) = watch::channel(load()?);
    std::thread::Builder::new().name(what.into()).spawn(move || {
        let mut has_complained = false;
        while !current.is_closed() {
            std::thread::sleep(RELOAD_INTERVAL);
            let loaded = load();
            let had_complained = std::mem::replace(&mut has_complained, loaded.is_err());
            match loaded {
                Ok(new) if new != *current.borrow() => {
                    current.send_replace(new);
                    tracing::info!("reloaded the {what}");
                }
                Err(error) if !had_complained => tracing::warn!("keeping the old {what}: {error:#}"),
                _ => {}
            }
        }
    })?;
    Ok(receiver)
}

struct Certificate {
    chain: Vec<CertificateDer<'static>>,
    acceptor: TlsAcceptor,
}

impl Certificate {
    fn load(chain_path: &Path, key_path: &Path) -> anyhow::Result<Self> {
        let (chain_name, key_name) = (chain_path.display(), key_path.display());
        let pem = fs::read(chain_path).with_context(|| format!("cannot read {chain_name}"))?;
        let chain: Vec<_> =
            CertificateDer::pem_slice_iter(&pem).collect::<Result<_, _>>().unwrap_or_default();
        ensure!(!chain.is_empty(), "{chain_name} must hold a certificate chain in PEM");
        // The parser's own complaint may quote the key.
        let key = PrivateKeyDer::from_pem_slice(&read_private(key_path)?)
            .map_err(|_| anyhow!("{key_name} must hold a private key in PEM, with no passphrase"))?;
        let config = ServerConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain.clone(), key)
            .with_context(|| {
                format!("{key_name} must be the key of the first certificate in {chain_name}")
            })?;
        Ok(Self { chain, acceptor: Arc::new(config).into() })
    }
}

impl PartialEq for Certificate {
    fn eq(&self, other: &Self) -> bool {
        self.chain == other.chain
    }
}

/// Reads a file of secrets. Its group may read it too: that is how Kubernetes hands one to a container.
pub fn read_private(path: &Path) -> anyhow::Result<Vec<u8>> {
    let name = path.display();
    let mut file = File::open(path).with_context(|| format!("cannot read {name}"))?;
    let is_private = file.metadata()?.permissions().mode() & 0o007 == 0;
    ensure!(is_private, "{name} holds secrets and is open to every user; run `chmod 600 {name}`");
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes).with_context(|| format!("cannot read {name}"))?;
    Ok(bytes)
}
