//! The API tokens and the certificate, kept in step with their files so that either can be rotated while
//! the node runs. Each file is read on a thread of its own, since a disk may hang.
//!
//! The two fail in opposite ways. A bad certificate leaves the last good one in force, which lets nobody in.
//! A bad tokens file must not, because the edit that broke it may have been a revocation.

mod api_token;
mod certificate;
mod reader;
mod scope;
mod secret_file;

use std::path::PathBuf;
use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::bail;
use tokio::sync::watch;
use tokio_rustls::TlsAcceptor;

use self::api_token::ApiTokens;
pub use self::api_token::{Access, Proof, Role, add_token};
use self::certificate::Certificate;
use self::reader::Reader;
pub use self::scope::Scope;
use crate::Options;

const RELOAD_INTERVAL: Duration = Duration::from_millis(500);
/// A tokens file that takes longer to read counts as unreadable, since a token may have been deleted from it.
const READ_PATIENCE: Duration = Duration::from_secs(30);
/// A tokens file that has changed is read so many times more, so far apart, before it is believed.
const SETTLING_READS: usize = 20;
const SETTLING_INTERVAL: Duration = Duration::from_millis(25);

/// The tokens and the certificate that are in force. Cheap to clone.
#[derive(Clone)]
pub struct Credentials {
    tokens: Option<watch::Receiver<ApiTokens>>,
    certificate: Option<watch::Receiver<Certificate>>,
}

impl Credentials {
    pub fn load(options: &Options) -> anyhow::Result<Self> {
        let tokens = (options.tokens_file.clone())
            .map(|path| follow_tokens(READ_PATIENCE, move || ApiTokens::read(&path)));
        let paths = options.tls_cert.clone().zip(options.tls_key.clone());
        let certificate = paths.map(|(chain, key)| follow_certificate(chain, key));
        Ok(Self {
            tokens: tokens.transpose()?,
            certificate: certificate.transpose()?,
        })
    }

    /// Whether tokens are required. That is settled at the start, so no state of the file can open a node.
    pub fn has_tokens(&self) -> bool {
        self.tokens.is_some()
    }

    /// Asked at every request, so that taking a token away also stops the connections that used it.
    pub fn access_of(&self, proof: Option<Proof>) -> Option<Access> {
        match &self.tokens {
            Some(tokens) => tokens.borrow().access_of(proof?).cloned(),
            None => Some(Access::OPERATOR),
        }
    }

    pub fn role_of(&self, proof: Option<Proof>) -> Option<Role> {
        self.access_of(proof).map(|access| access.role)
    }

    /// What is wrong with the tokens file just now.
    pub fn tokens_file_fault(&self) -> Option<String> {
        self.tokens.as_ref()?.borrow().fault.clone()
    }

    pub fn tls(&self) -> Option<TlsAcceptor> {
        self.certificate
            .as_ref()
            .map(|certificate| certificate.borrow().acceptor.clone())
    }
}

fn follow_tokens(
    patience: Duration,
    mut read: impl FnMut() -> ApiTokens + Send + 'static,
) -> anyhow::Result<watch::Receiver<ApiTokens>> {
    let mut file = read();
    if let Some(fault) = file.fault {
        bail!(fault);
    }
    let mut reader = Reader::start(patience, read)?;
    let mut read = move || reader.read().unwrap_or_else(ApiTokens::hung);
    follow("tokens", file.clone(), move |in_force| {
        if read() == file {
            return None;
        }
        file = read_settled(&mut read);
        let next = Some(file.clone().after(in_force)).filter(|next| next != in_force)?;
        match &next.fault {
            Some(fault) => tracing::error!(tokens_that_still_work = next.count(), "{fault}"),
            None => tracing::info!(tokens = next.count(), "reloaded the tokens"),
        }
        Some(next)
    })
}

/// Many editors empty or remove a file before they write it. A reading that catches one at it has fewer tokens
/// than a reading of the whole file, so the fullest of several counts, and the latest of those.
fn read_settled(mut read: impl FnMut() -> ApiTokens) -> ApiTokens {
    let read = |_| {
        sleep(SETTLING_INTERVAL);
        read()
    };
    (0..SETTLING_READS)
        .map(read)
        .max_by_key(ApiTokens::count)
        .unwrap_or_default()
}

fn follow_certificate(
    chain: PathBuf,
    key: PathBuf,
) -> anyhow::Result<watch::Receiver<Certificate>> {
    let mut has_complained = false;
    follow(
        "certificate",
        Certificate::load(&chain, &key)?,
        move |in_force| {
            let loaded = Certificate::load(&chain, &key);
            match &loaded {
                Ok(next) if next != in_force => tracing::info!("reloaded the certificate"),
                Err(error) if !has_complained => {
                    tracing::warn!("keeping the old certificate: {error:#}")
                }
                _ => {}
            }
            has_complained = loaded.is_err();
            loaded.ok().filter(|next| next != in_force)
        },
    )
}

/// Calls `reload` with the value in force, on a thread of its own, for as long as anyone wants the value.
fn follow<T: Send + Sync + 'static>(
    name: &str,
    first: T,
    mut reload: impl FnMut(&T) -> Option<T> + Send + 'static,
) -> anyhow::Result<watch::Receiver<T>> {
    let (in_force, receiver) = watch::channel(first);
    thread::Builder::new().name(name.into()).spawn(move || {
        while !in_force.is_closed() {
            sleep(RELOAD_INTERVAL);
            // Readers do not wait for each other, and this thread is the only writer.
            let next = reload(&in_force.borrow());
            if let Some(next) = next {
                in_force.send_replace(next);
            }
        }
    })?;
    Ok(receiver)
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, Mutex};

    use super::*;

    #[test]
    fn no_token_works_while_their_file_hangs() {
        let disk = Arc::new(Mutex::new(format!("read {}", "s".repeat(40))));
        let file = disk.clone();
        let read = move || ApiTokens::parse(&file.lock().unwrap());
        let tokens = follow_tokens(Duration::from_millis(300), read).unwrap();
        let comes_to = |count| {
            (0..600).any(|_| {
                sleep(Duration::from_millis(50));
                tokens.borrow().count() == count
            })
        };
        let hang = disk.lock().unwrap();
        assert!(comes_to(0) && tokens.borrow().fault.is_some());
        drop(hang);
        assert!(comes_to(1));
    }
}
