//! The hypervisor's generation counter, for which a file stands in.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::process::Command;

use anyhow::{Result, ensure};
use cartwheel_harness::{Cluster, Spec};
use serde_json::json;

use crate::spec;

fn vmclock_page(flags: u64) -> Vec<u8> {
    let mut page = vec![0; 4096];
    page[..4].copy_from_slice(b"VCLK");
    page[24..32].copy_from_slice(&flags.to_le_bytes());
    page
}

#[test]
fn nodes_catch_up_once_for_each_change_of_the_hypervisors_counter() -> Result<()> {
    let device = tempfile::NamedTempFile::new()?;
    fs::write(&device, vmclock_page(1 << 8))?;
    let mut cluster = Cluster::start(Spec {
        node_args: vec![format!("--vmclock={}", device.path().display())],
        ..spec(1)
    })?;
    let (mut east, page) = (
        cluster.client("east-1"),
        File::options().write(true).open(&device)?,
    );
    for generation in 1..=2_u64 {
        east.add("cart", "mug", 1)?.json()?;
        page.write_all_at(&generation.to_le_bytes(), 104)?;
        // The very next request finds the node aware.
        east.add("cart", "pen", 1)?.json()?;
        ensure!(east.status()?["backlog"]["catching_up"] != 0);
        cluster.settle()?;
    }
    assert_eq!(
        east.cart("cart?r=3&strict=true")?.json()?["items"],
        json!({"mug": 2, "pen": 2})
    );
    Ok(())
}

#[test]
fn a_node_does_not_start_on_a_named_device_that_has_no_counter() -> Result<()> {
    let cluster = Cluster::plan(spec(1))?;
    let (words, device) = (cluster.command("east-1"), cluster.dir().join("vmclock"));
    let cases = [
        (None, "No such file"),
        (Some(Vec::new()), "not a VMClock device"),
        (Some(vec![0; 4096]), "not a VMClock device"),
        (Some(vmclock_page(0)), "no generation counter"),
    ];
    for (contents, complaint) in cases {
        contents.map_or(Ok(()), |it| fs::write(&device, it))?;
        let output = Command::new(&words[0])
            .args(&words[1..])
            .arg("--vmclock")
            .arg(&device)
            .output()?;
        let said = String::from_utf8(output.stderr)?;
        assert!(
            !output.status.success() && said.contains("--vmclock") && said.contains(complaint),
            "{said}"
        );
    }
    Ok(())
}
