//! `cartwheel replicas`.

use anyhow::Result;
use cartwheel_admin::api::{CartReplicas, ObjectReplicas, Owner};

use crate::client::{Connection, encode};
use crate::data::summarise_value;
use crate::text::{count, harmless, or_dash, table};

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
        match self.space {
            Space::Cart => {
                let found: CartReplicas = client.get(&format!("/v1/admin/replicas/carts/{key}"))?;
                let line =
                    |(item, quantity): (&String, &u64)| format!("{} × {quantity}", harmless(item));
                let copies = found
                    .replicas
                    .iter()
                    .map(|replica| (&replica.owner, replica.items.as_ref()));
                self.connection.show(&found, |_| {
                    print(copies, "ITEMS", |items| items.iter().map(line).collect())
                });
            }
            Space::Object => {
                let found: ObjectReplicas =
                    client.get(&format!("/v1/admin/replicas/objects/{key}"))?;
                let copies = found
                    .replicas
                    .iter()
                    .map(|replica| (&replica.owner, replica.versions.as_ref()));
                self.connection.show(&found, |_| {
                    print(copies, "VERSIONS", |all| {
                        all.iter()
                            .map(|version| summarise_value(&version.value))
                            .collect()
                    })
                });
            }
        }
        Ok(())
    }
}

fn print<'a, T: PartialEq + 'a>(
    copies: impl Iterator<Item = (&'a Owner, Option<&'a T>)> + Clone,
    title: &str,
    list: impl Fn(&T) -> Vec<String>,
) {
    let rows = copies.clone().map(|(owner, copy)| {
        let state = owner.votes.map_or(
            "unreachable",
            |votes| if votes { "votes" } else { "catching up" },
        );
        let content = copy.map(&list).map(|list| {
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
    let seen: Vec<_> = copies.filter_map(|(_, copy)| copy).collect();
    match seen.windows(2).all(|pair| pair[0] == pair[1]) {
        _ if seen.len() < 2 => {}
        true => say!("The {} reachable owners agree.", seen.len()),
        false => say!("The owners differ. A read merges them, and repair will mend them."),
    }
}
