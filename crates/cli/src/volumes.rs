//! `cartwheel volumes give-up`.

use anyhow::{Result, ensure};
use cartwheel_admin::api::{Accepted, GivingUp};
use serde_json::json;

use crate::client::{Connection, JSON, fetch_overview};
use crate::members::confirms;

#[derive(clap::Args)]
pub struct Volumes {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    connection: Connection,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Take the old disks that `status` names for lost, so that expired carts are destroyed again
    GiveUp {
        // Gains a run with no terminal; there is nothing to measure. Off because a disk that was only left unmounted may have
        // a cart's only renewal. Turn it on in scripts. See journal/switches.md.
        /// Do not ask first
        #[arg(short, long)]
        yes: bool,
    },
}

impl Volumes {
    pub fn run(self) -> Result<()> {
        let (client, Action::GiveUp { yes }) = (self.connection.open()?, self.action);
        let overview = fetch_overview(&client)?;
        let (awaited, nodes) = (
            &overview.awaited_volumes,
            overview.awaited_nodes().join(", "),
        );
        if !awaited.is_empty() {
            eprintln!(
                "The old disks of {nodes} will be taken for lost. A cart whose renewal only they have is then destroyed by its \
                 old deadline, even if they come back."
            );
            ensure!(yes || confirms()?, "nothing was changed");
            let volumes = awaited.iter().map(|it| it.id.clone()).collect();
            let body = serde_json::to_vec(&GivingUp { volumes })?;
            let Accepted { .. } =
                client.send("POST", "/v1/admin/volumes/give-up", &[JSON], &body)?;
        }
        (self.connection).show(&json!({"given_up": awaited}), |_| {
            match awaited.is_empty() {
                true => say!("No disk is awaited."),
                false => say!("The old disks of {nodes} are given up."),
            }
        });
        Ok(())
    }
}
