//! `cartwheel replicas`.

use anyhow::Result;
use cartwheel_admin::api::{CartReplicas, ObjectReplicas, Owner, StoredVersion};

use crate::client::{Connection, encode};
use crate::data::{Contents, summarise_value};
use crate::text::{count, or_dash, table};

#[derive(clap::Args)]
#[command(after_help = "Looking merges nothing and repairs nothing.")]
pub struct Replicas {
    space: Space,
    key: String,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Clone, clap::ValueEnum)]
enum Space {
    Cart,
    Object,
}

impl Replicas {
    pub fn run(self) -> Result<()> {
        let (client, key) = (self.connection.open()?, encode(&self.key));
        let mut copies = Vec::new();
        match self.space {
            Space::Cart => {
                let found: CartReplicas = client.get(&format!("/v1/admin/replicas/carts/{key}"))?;
                for replica in &found.replicas {
                    let cart = (replica.cart.as_ref()).map(|cart| serde_json::from_str(cart.get()));
                    copies.push((&replica.owner, cart.transpose()?.map(Contents::summary)));
                }
                (self.connection).show(&found, |_| print(&copies, "ITEMS", found.agree));
            }
            Space::Object => {
                let found: ObjectReplicas =
                    client.get(&format!("/v1/admin/replicas/objects/{key}"))?;
                let list = |versions: &[StoredVersion]| {
                    versions
                        .iter()
                        .map(|it| summarise_value(&it.value))
                        .collect()
                };
                for replica in &found.replicas {
                    copies.push((&replica.owner, replica.versions.as_deref().map(list)));
                }
                (self.connection).show(&found, |_| print(&copies, "VERSIONS", found.agree));
            }
        }
        Ok(())
    }
}

fn print(copies: &[(&Owner, Option<Vec<String>>)], title: &str, agree: Option<bool>) {
    let rows = copies.iter().map(|(owner, copy)| {
        let state = owner.votes.map_or(
            "unreachable",
            |votes| if votes { "votes" } else { "catching up" },
        );
        let content = copy.as_ref().map(|list| {
            if list.is_empty() {
                "none".into()
            } else {
                list.join(", ")
            }
        });
        [
            owner.node.clone(),
            state.into(),
            or_dash(owner.bytes.map(count)),
            or_dash(content),
        ]
    });
    say!("{}\n", table(["OWNER", "STATE", ">BYTES", title], rows));
    let seen: Vec<_> = copies.iter().flat_map(|(_, copy)| copy).collect();
    match agree {
        None => say!("There are no two copies to compare."),
        Some(true) => say!("The {} reachable owners agree.", seen.len()),
        Some(false) if seen.windows(2).all(|pair| pair[0] == pair[1]) => say!(
            "The owners differ in which writes they have seen, though that does not show above. A read merges them, and repair will mend them."
        ),
        Some(false) => say!("The owners differ. A read merges them, and repair will mend them."),
    }
}
