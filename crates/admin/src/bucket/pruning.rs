//! Deleting the chunks that none of a node's copies needs.
//!
//! A listing may lack the latest backups, so each node keeps a [`Record`] of its own in the bucket, and reads their manifests by
//! name. It also reads those that are listed, which an earlier release may have made, or an operator renamed.
//! Nothing is deleted unless all of those could be read.
//!
//! If the record is lost, or the store refuses to replace it, the node leaves a mark of *doubt* instead, named after the hour.
//! That stops pruning until listings have caught up.

use std::collections::{BTreeSet, HashSet};

use anyhow::{Context, Result, ensure};
use cartwheel_protocol::Timestamp;
use object_store::path::Path as Place;
use serde::{Deserialize, Serialize};

use super::store::is_kept_out;
use super::{Bucket, CHUNKS, Checked, Manifest, OnDamage};

const DOUBT: &str = "@doubt-";
/// No listing is later than this.
pub(super) const MOST_LAG_MILLIS: u64 = 3_600_000;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Record {
    /// The backups that may have a copy of this node. Each is added before its manifest is written.
    names: BTreeSet<String>,
    /// The folders that the node could not enter before it had any copy. Any other may be a backup that was renamed.
    strangers: BTreeSet<String>,
    /// None has been stored.
    #[serde(skip)]
    pub is_new: bool,
    /// It stands for one that could not be read, or for the latest backups of a release that kept none.
    #[serde(skip)]
    is_lost: bool,
}

impl Bucket {
    fn place_of_record(&self, Manifest { cluster, node, .. }: &Manifest) -> Place {
        self.place(&[CHUNKS, cluster, &format!("{node}@backups")])
    }

    async fn read_record(&self, copy: &Manifest) -> Result<Record> {
        let Some(stored) = self.store.get(&self.place_of_record(copy)).await? else {
            return Ok(Record {
                is_new: true,
                ..Record::default()
            });
        };
        let record: Checked<Record> = serde_json::from_slice(&stored)?;
        ensure!(record.is_sound(), "it is damaged");
        Ok(record.body)
    }

    /// It lies among the chunks, and so is pruned once it is old.
    fn place_of_doubt(&self, Manifest { cluster, node, .. }: &Manifest, time: u64) -> Place {
        let mark = format!("{DOUBT}{}", time / MOST_LAG_MILLIS);
        self.place(&[CHUNKS, cluster, node, &mark])
    }

    /// Makes sure that no later pruning overlooks the backup `name`.
    pub(super) async fn record(
        &self,
        name: &str,
        copy: &Manifest,
        mut record: Record,
        now: impl Fn() -> Timestamp,
    ) -> Result<()> {
        let doubt = async || {
            let place = self.place_of_doubt(copy, now().0);
            self.store.keep(&place, &"doubt".into()).await
        };
        if record.is_lost {
            doubt().await?;
        }
        record.names.insert(name.into());
        let place = self.place_of_record(copy);
        match self.store.keep(&place, &Checked::encode(record)?).await {
            Ok(()) => Ok(()),
            Err(error) => {
                tracing::warn!("cannot replace {place}: {error:#}");
                doubt().await
            }
        }
    }

    /// Spares the chunks of the `coming` copy too. Gives the node's record as it should now be, even if it fails.
    pub(super) async fn prune(&self, coming: &Manifest, now: Timestamp) -> (Record, Result<()>) {
        match self.read_record(coming).await {
            Ok(mut record) => {
                let pruned = self.prune_by(&mut record, coming, now).await;
                (record, pruned)
            }
            Err(error) => {
                let record = Record {
                    is_lost: true,
                    ..Record::default()
                };
                let place = self.place_of_record(coming);
                (record, Err(error.context(format!("cannot read {place}"))))
            }
        }
    }

    async fn prune_by(&self, record: &mut Record, coming: &Manifest, now: Timestamp) -> Result<()> {
        let place = self.place(&[CHUNKS, &coming.cluster, &coming.node]);
        let stored = self.store.objects_in(&place).await;
        let is_young = |(_, time): &(_, u64)| time + MOST_LAG_MILLIS > now.0;
        record.is_lost =
            record.is_new && (stored.as_ref().ok()).is_none_or(|it| it.iter().any(is_young));
        let mut surplus = HashSet::<String>::from_iter(stored?.into_iter().map(|(name, _)| name));
        let is_first = record.is_new && surplus.is_empty();
        let mut spare = |copy: &Manifest| {
            (copy.files.iter().flat_map(|it| &it.chunks)).for_each(|it| _ = surplus.remove(it));
        };
        spare(coming);
        let mut names = record.names.clone();
        names.extend(self.list_folders(&[]).await?);
        for name in names {
            match self
                .read_manifest(&name, &coming.node, OnDamage::Fail)
                .await
            {
                Ok(Some(copy)) => {
                    spare(&copy);
                    record.strangers.remove(&name);
                    record.names.insert(name);
                }
                Ok(None) => {
                    record.strangers.remove(&name);
                    record.names.remove(&name);
                }
                Err(error)
                    if is_kept_out(&error) && (is_first || record.strangers.contains(&name)) =>
                {
                    record.strangers.insert(name);
                }
                Err(error) => {
                    return Err(error).with_context(|| {
                        format!("it cannot tell what the backup {name} needs. Make that readable, or delete it")
                    });
                }
            }
        }
        if surplus.iter().all(|it| it.starts_with(DOUBT)) {
            return Ok(());
        }
        for time in [now.0, now.0.saturating_sub(MOST_LAG_MILLIS)] {
            ensure!(
                !record.is_lost
                    && (self.store.get(&self.place_of_doubt(coming, time)).await?).is_none(),
                "its list of its backups may lack one of the last two hours. A later backup will free them"
            );
        }
        let surplus = Vec::from_iter(surplus.iter().map(|it| place.clone().join(&**it)));
        self.store.delete(&surplus).await
    }
}
