//! The certificates that a client trusts.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use ureq::tls::{Certificate, TlsConfig};

/// Root certificates, from which the TLS settings of either kind of client are made.
#[derive(Debug, Clone)]
pub struct Trust(Vec<CertificateDer<'static>>);

impl Trust {
    pub fn system() -> Self {
        Self(rustls_native_certs::load_native_certs().certs)
    }

    pub fn from_pem_file(path: &Path) -> Result<Self> {
        let pem = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let (pem, ..) = encoding_rs::UTF_8.decode(&pem);
        let roots: Vec<_> = CertificateDer::pem_slice_iter(pem.as_bytes())
            .flatten()
            .collect();
        ensure!(
            !roots.is_empty(),
            "{} must hold a certificate in PEM",
            path.display()
        );
        Ok(Self(roots))
    }

    /// For a [`Client`](crate::Client).
    pub fn for_http(&self) -> TlsConfig {
        let roots = self
            .0
            .iter()
            .map(|der| Certificate::from_der(der).to_owned());
        let builder =
            TlsConfig::builder().unversioned_rustls_crypto_provider(Arc::new(default_provider()));
        builder.root_certs(roots.into()).build()
    }

    /// For sockets that the caller drives itself.
    pub fn for_sockets(&self) -> Arc<ClientConfig> {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(self.0.iter().cloned());
        let builder = ClientConfig::builder_with_provider(Arc::new(default_provider()));
        let builder = builder
            .with_safe_default_protocol_versions()
            .expect("the provider has both versions");
        Arc::new(builder.with_root_certificates(roots).with_no_client_auth())
    }
}
