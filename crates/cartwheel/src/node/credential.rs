//! Finds the key and the credential that a node shows its peers.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use cartwheel_runtime::{
    AdmissionKey, ClusterFile, FIRST_REMOVAL_NUMBER, NodeKey, Readmit, create_credential_file,
    load_credential_file, removal_number,
};

use super::Args;

/// Where a node keeps the credential file that it has issued to itself, within its data directory.
pub const KEPT_FILE: &str = "credential.toml";

/// Takes the file that `--credential` names, or else the one in the data directory. If that is missing or damaged, the
/// node admits itself with the admission key beside the cluster file. It never does so because a credential is revoked:
/// a removed node that its supervisor starts again must stay out. Call this with the data directory locked.
pub fn find(args: &Args, cluster: &ClusterFile) -> Result<NodeKey> {
    let (admission, name, dc) = (cluster.admission()?, &args.name, &args.dc);
    let load = |path: &Path| -> Result<NodeKey> {
        let key = load_credential_file(path)?;
        key.check(admission, name, dc)
            .with_context(|| format!("{} does not admit {name} in {dc}", path.display()))?;
        Ok(key)
    };
    if let Some(given) = &args.credential {
        return load(given);
    }
    let kept = args.data_dir.join(KEPT_FILE);
    let not_kept = match load(&kept) {
        Ok(key) => return Ok(key),
        Err(error) => format!("{error:#}"),
    };
    match cluster.admit(
        &cluster.admission_key_path(&args.cluster),
        name,
        dc,
        crate::admit::date(),
    ) {
        Ok(key) => {
            tracing::info!(
                "the node has admitted itself, with the admission key beside the cluster file"
            );
            _ = fs::remove_file(&kept);
            // A node starts even when its disk is full.
            if let Err(error) = create_credential_file(&kept, &key) {
                tracing::warn!(%error, "the node will need the admission key again at its next start");
            }
            Ok(key)
        }
        // It runs on, as a node with the wrong cluster file does, and it is its peers that keep it out.
        Err(not_admitted) => {
            tracing::error!(
                "this node has no credential, so every peer will refuse it: issue one with `cartwheel admit`, and \
                 start the node with --credential ({not_kept}; {not_admitted})"
            );
            Ok(AdmissionKey::generate().admit(name, dc, 0))
        }
    }
}

/// A credential readmits a name only if it was issued to follow the removal. A node that has the admission key can see
/// to that itself, and does if `key` is dated after the removal. Clocks may decide here: whoever has that key can join anyway.
pub fn readmit(args: &Args, cluster: &ClusterFile, key: &NodeKey) -> Readmit {
    let (cluster, credential) = (cluster.clone(), key.credential.clone());
    let key_path = cluster.admission_key_path(&args.cluster);
    Arc::new(move |removal| {
        let is_dated = credential.issued < FIRST_REMOVAL_NUMBER;
        let earlier_removals = FIRST_REMOVAL_NUMBER..removal_number(credential.issued);
        if !is_dated || !earlier_removals.contains(&removal) {
            return None;
        }
        let key = cluster.admit(&key_path, &credential.name, &credential.dc, removal + 1);
        key.ok().inspect(|_| {
            tracing::info!(
                "the node has readmitted itself, with the admission key beside the cluster file"
            )
        })
    })
}
