//! The files that an operator's commands write.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown, symlink};
use std::path::Path;
use std::process::Command;

use anyhow::{Result, ensure};
use cartwheel_runtime::ClusterFile;

use crate::BINARY;

/// Says on standard error what is synced.
const TELL_SYNCS: &str = r#"
#include <stdio.h>
#include <sys/stat.h>
int fsync(int fd) {
    struct stat status;
    if (fstat(fd, &status)) return -1;
    fputs(S_ISDIR(status.st_mode) ? "directory\n" : "file\n", stderr);
    return 0;
}
"#;

/// Returns what the command wrote to standard error.
fn run_in(dir: &Path, command: &mut Command, words: &str) -> Result<String> {
    let output = command.current_dir(dir).args(words.split(' ')).output()?;
    let said = String::from_utf8(output.stderr)?;
    ensure!(output.status.success(), "`{words}` failed: {said}");
    Ok(said)
}

#[test]
fn each_file_is_synced_and_then_its_directory() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let dir = dir.path();
    fs::write(dir.join("tell.c"), TELL_SYNCS)?;
    run_in(
        dir,
        &mut Command::new("cc"),
        "-shared -fPIC -o tell.so tell.c",
    )?;
    for (words, files) in [
        ("init --datacenters east cluster.toml", 2),
        ("secret add cluster.toml", 1),
        ("admit --cluster cluster.toml --name a --dc east a.toml", 1),
        ("token --role read tokens", 1),
    ] {
        let mut command = Command::new(BINARY);
        let synced = run_in(dir, command.env("LD_PRELOAD", dir.join("tell.so")), words)?;
        assert_eq!(synced, "file\ndirectory\n".repeat(files), "{words}");
    }
    Ok(())
}

#[test]
fn a_rotation_keeps_the_cluster_files_owner_and_mode_and_a_link_to_it() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let run = |words| run_in(dir.path(), &mut Command::new(BINARY), words);
    run("init --datacenters east cluster.toml")?;
    let path = dir.path().join("cluster.toml");
    symlink(&path, dir.path().join("link.toml"))?;
    fs::set_permissions(&path, Permissions::from_mode(0o640))?;
    if nix::unistd::geteuid().is_root() {
        chown(&path, Some(1234), Some(5678))?;
    }
    let access = || fs::metadata(&path).map(|it| (it.uid(), it.gid(), it.mode()));
    let before = access()?;
    run("secret add cluster.toml")?;
    assert_eq!(access()?, before);
    run("secret use link.toml")?;
    assert!(ClusterFile::load(&path)?.old_secret.is_some());
    Ok(())
}
