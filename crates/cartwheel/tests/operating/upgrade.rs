//! A rolling upgrade, and the way back. The next release is this build, pretending.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Result, ensure};
use cartwheel_checker::check;
use cartwheel_harness::{Cluster, Recorder, Spec, Workload};
use tempfile::TempDir;

use crate::{BINARY, Run, cartwheel, expect_in, spec};

#[derive(Clone, Copy, PartialEq)]
enum Build {
    Old,
    New,
}

struct Fleet {
    cluster: Cluster,
    /// A link to the build with which the next node starts.
    installed: PathBuf,
    _folder: TempDir,
}

impl Fleet {
    fn on_the_old_build() -> Result<Self> {
        let folder = tempfile::tempdir()?;
        let installed = folder.path().join("cartwheel");
        symlink(real_old_build().unwrap_or(BINARY.into()), &installed)?;
        let cluster = Cluster::start(Spec {
            binary: installed.clone(),
            ..spec(1)
        })?;
        Ok(Self {
            cluster,
            installed,
            _folder: folder,
        })
    }

    fn install(&mut self, name: &str, build: Build) -> Result<()> {
        let real = real_old_build();
        let pretends = build == Build::New && real.is_none();
        let variable = pretends.then(|| "CARTWHEEL_PRETEND_NEXT_RELEASE=true".into());
        self.cluster.set_environment(name, Vec::from_iter(variable));
        fs::remove_file(&self.installed)?;
        let binary = real.filter(|_| build == Build::Old);
        Ok(symlink(binary.unwrap_or(BINARY.into()), &self.installed)?)
    }

    fn start(&mut self, name: &str, build: Build) -> Result<()> {
        self.install(name, build)?;
        self.cluster.restart(name)?;
        cartwheel(&self.cluster, "status --wait").text().map(drop)
    }

    /// Repeats the command until it ends that way, since a starved node may miss a roll call.
    fn upgrade(
        &mut self,
        words: &str,
        ending: fn(&mut Command) -> Result<String>,
    ) -> Result<String> {
        let words = format!("upgrade {words}");
        (self.cluster).wait_for(&words, |cluster| ending(&mut cartwheel(cluster, &words)))
    }

    fn wait_for_level(&mut self, name: &str, wanted: f64) -> Result<()> {
        self.cluster.wait_for("the level to spread", |cluster| {
            ensure!(level(cluster, name)? == wanted);
            Ok(())
        })
    }
}

/// `scripts/upgrade` names one. This build is then the new one.
fn real_old_build() -> Option<PathBuf> {
    std::env::var_os("UPGRADE_FROM").map(PathBuf::from)
}

fn level(cluster: &Cluster, name: &str) -> Result<f64> {
    cluster.client(name).metric("cartwheel_level", &[])
}

#[test]
fn a_new_cluster_has_the_newest_level() -> Result<()> {
    let cluster = Cluster::start(spec(1))?;
    for name in cluster.names() {
        assert_eq!(
            level(&cluster, &name)?,
            f64::from(cartwheel_protocol::WIRE_VERSION)
        );
    }
    assert!(
        !cartwheel(&cluster, "status --wait")
            .text()?
            .contains("upgrade")
    );
    Ok(())
}

#[test]
fn a_wiped_node_that_founds_its_cluster_again_finishes_no_upgrade() -> Result<()> {
    let mut cluster = Cluster::start(Spec {
        datacenters: vec!["east".into()],
        ..spec(1)
    })?;
    let newest = level(&cluster, "east-1")?;
    cluster.kill("east-1")?;
    cluster.wipe("east-1")?;
    cluster.restart("east-1")?;
    cluster.settle()?;
    assert_eq!(level(&cluster, "east-1")?, newest - 1.0);
    Ok(())
}

#[test]
fn a_cluster_under_load_rolls_forward_and_back_and_forward_for_good() -> Result<()> {
    let mut fleet = Fleet::on_the_old_build()?;
    let old_level = level(&fleet.cluster, "east-1")?;
    // The recorder's mode `upgrade` has the heavy load. This shares its cores with other tests.
    let workload = Workload {
        rate: 300,
        ..Workload::default()
    };
    let recorder = Recorder::start(fleet.cluster.targets(), workload);
    let shop = |fleet: &mut Fleet| {
        let enough = recorder.progress().saved_writes + 50;
        fleet.cluster.wait_for("more writes", |_| {
            ensure!(recorder.progress().saved_writes >= enough);
            Ok(())
        })
    };
    for build in [Build::New, Build::Old, Build::New] {
        for name in ["east-1", "central-1", "west-1"] {
            match build {
                Build::New => ensure!(fleet.cluster.stop(name)?.success()),
                Build::Old => fleet.cluster.kill(name)?,
            }
            fleet.start(name, build)?;
            shop(&mut fleet)?;
            if name != "west-1" {
                expect_in(&fleet.upgrade("finish", Run::complaint)?, "these members");
            }
            assert_eq!(level(&fleet.cluster, name)?, old_level);
        }
    }
    expect_in(&fleet.upgrade("status", Run::text)?, "can still go back");
    expect_in(
        &cartwheel(&fleet.cluster, "status --wait").text()?,
        "upgrade finish",
    );

    // A member that misses the order learns of it from the others' messages.
    fleet.cluster.cut_off(&["west-1"])?;
    expect_in(&fleet.upgrade("finish", Run::complaint)?, "west-1");
    fleet.upgrade("finish --without west-1", Run::text)?;
    shop(&mut fleet)?;
    assert_eq!(level(&fleet.cluster, "west-1")?, old_level);
    fleet.cluster.heal()?;
    for name in fleet.cluster.names() {
        fleet.wait_for_level(&name, old_level + 1.0)?;
    }
    shop(&mut fleet)?;

    let verdict = check(&fleet.cluster.conclude(recorder.stop())?);
    println!("{verdict}");
    ensure!(verdict.passed(), "{verdict}");
    Ok(())
}

#[test]
fn a_node_that_cannot_relabel_its_disk_saves_writes_on_others_until_it_can() -> Result<()> {
    let mut fleet = Fleet::on_the_old_build()?;
    let new_level = level(&fleet.cluster, "east-1")? + 1.0;
    for name in fleet.cluster.names() {
        fleet.cluster.stop(&name)?;
        fleet.start(&name, Build::New)?;
    }
    let label = fleet.cluster.node("west-1").data_dir.join("identity");
    let (old_label, obstacle) = (fs::read(&label)?, label.with_extension("partial"));
    fs::create_dir(&obstacle)?;
    fleet.cluster.cut_off(&["west-1"])?;
    fleet.upgrade("finish --without west-1", Run::text)?;
    fleet.cluster.heal()?;
    fleet.wait_for_level("west-1", new_level)?;

    let mut west = fleet.cluster.client("west-1");
    (fleet.cluster).wait_for("an add", |_| west.add("ada", "mug", 1)?.json())?;
    assert_eq!(west.status()?["disk_works"], false);
    fs::remove_dir(obstacle)?;
    fleet.cluster.settle()?;
    assert_ne!(fs::read(label)?, old_label);
    Ok(())
}

#[test]
fn after_the_finish_the_old_build_refuses_the_disk_and_gets_no_link_on_an_empty_one() -> Result<()>
{
    let mut fleet = Fleet::on_the_old_build()?;
    let new_level = level(&fleet.cluster, "east-1")? + 1.0;
    for name in fleet.cluster.names() {
        fleet.cluster.stop(&name)?;
        fleet.start(&name, Build::New)?;
    }
    let said = fleet.upgrade("finish", Run::text)?;
    expect_in(&said, &format!("is at level {new_level}"));

    fleet.cluster.kill("west-1")?;
    fleet.install("west-1", Build::Old)?;
    let words = fleet.cluster.command("west-1");
    let refusal = Command::new(&words[0]).args(&words[1..]).complaint()?;
    expect_in(&refusal, "upgrade to a later release was finished");

    fleet.cluster.wipe("west-1")?;
    fleet.cluster.restart("west-1")?;
    fleet.cluster.wait_for("its log to say why", |cluster| {
        let log = fs::read_to_string(&cluster.node("west-1").log)?;
        ensure!(log.contains(&format!("needs at least {new_level}")));
        Ok(())
    })?;
    assert_eq!(fleet.cluster.client("west-1").status()?["founded"], false);

    fleet.cluster.stop("west-1")?;
    fleet.start("west-1", Build::New)?;
    fleet.wait_for_level("west-1", new_level)
}
