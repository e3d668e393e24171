//! The certificate that the listeners show to clients.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, anyhow, ensure};
use cartwheel_runtime::files::text_of;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};

use super::secret_file::read_private;

/// A certificate chain with its key, ready to serve.
pub struct Certificate {
    chain: Vec<CertificateDer<'static>>,
    pub acceptor: TlsAcceptor,
}

impl Certificate {
    pub fn load(chain_path: &Path, key_path: &Path) -> anyhow::Result<Self> {
        let (chain_name, key_name) = (chain_path.display(), key_path.display());
        let pem = fs::read(chain_path).with_context(|| format!("cannot read {chain_name}"))?;
        let chain: Vec<_> = CertificateDer::pem_slice_iter(text_of(&pem).as_bytes())
            .collect::<Result<_, _>>()
            .unwrap_or_default();
        ensure!(
            !chain.is_empty(),
            "{chain_name} must hold a certificate chain in PEM"
        );
        let key = text_of(&read_private(key_path)?);
        // The parser's own complaint may quote the key.
        let key = PrivateKeyDer::from_pem_slice(key.as_bytes()).map_err(|_| {
            anyhow!("{key_name} must hold a private key in PEM, with no passphrase")
        })?;
        let config = ServerConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain.clone(), key)
            .with_context(|| {
                format!("{key_name} must be the key of the first certificate in {chain_name}")
            })?;
        Ok(Self {
            chain,
            acceptor: Arc::new(config).into(),
        })
    }
}

impl PartialEq for Certificate {
    fn eq(&self, other: &Self) -> bool {
        self.chain == other.chain
    }
}
