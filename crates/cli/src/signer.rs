//! Giving a node an order that the admission key has signed. The key stays on this machine.

use std::path::PathBuf;

use anyhow::Result;
use base64::Engine;
use base64::prelude::BASE64_STANDARD as BASE64;
use cartwheel_admin::api::{Accepted, Dismissal, Draft, SignedOrder};
use cartwheel_ring::Order;
use cartwheel_runtime::load_admission_key;
use serde::de::DeserializeOwned;

use crate::client::{Client, JSON, encode};

#[derive(clap::Args)]
pub struct Signer {
    /// The admission key, which signs the order [default: the node that is asked signs it, if it has the key, as in a trial]
    #[arg(long, env = "CARTWHEEL_ADMISSION_KEY", value_name = "FILE")]
    admission_key: Option<PathBuf>,
}

impl Signer {
    /// In base64, if there is a key.
    pub fn sign(&self, statement: &[u8]) -> Result<Option<String>> {
        let key = self.admission_key.as_deref().map(load_admission_key);
        Ok(key
            .transpose()?
            .map(|key| BASE64.encode(key.sign(statement))))
    }

    pub fn order_leave(&self, client: &Client, name: &str) -> Result<()> {
        let Accepted { .. } = self.order(client, name, "leave", |_| None)?;
        Ok(())
    }

    /// `number` is given the lowest number that a removal may have.
    pub fn order<T: DeserializeOwned>(
        &self,
        client: &Client,
        name: &str,
        verb: &str,
        number: fn(u64) -> Option<u64>,
    ) -> Result<T> {
        let mut body = Dismissal::default();
        if self.admission_key.is_some() {
            let draft = draft(client, name)?;
            let (generation, removal) = (draft.generation, number(draft.removal));
            let signature = self.sign(
                &Order {
                    generation,
                    removal,
                }
                .statement(name),
            )?;
            body.order = signature.map(|signature| SignedOrder {
                generation,
                removal,
                signature,
            });
        }
        let path = format!("/v1/admin/members/{}/{verb}", encode(name));
        client.send("POST", &path, &[JSON], &serde_json::to_vec(&body)?)
    }
}

pub fn draft(client: &Client, name: &str) -> Result<Draft> {
    client.get(&format!("/v1/admin/members/{}/order", encode(name)))
}
