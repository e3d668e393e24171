//! `cartwheel bench --workload shop` passes real nodes that keep the promises, and catches those that do not.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use cartwheel_bench::{Bench, Load, Report};
use cartwheel_harness::{Cluster, Links, Spec};

const CARTS: u64 = 200;

fn six_nodes(links: Links, read_quorum: usize) -> Result<Cluster> {
    Cluster::start(Spec {
        nodes_per_dc: 2,
        read_quorum,
        links,
        init_args: vec!["--partitions=64".into()],
        ..Spec::new(env!("CARGO_BIN_EXE_cartwheel"))
    })
}

fn shop(cluster: &Cluster, flags: &str) -> Result<Bench> {
    let common = "--workload shop --rate 500 --warm-up 0 --seconds 5";
    let load = Load::from_flags(&format!("{common} --carts {CARTS} {flags}"))?;
    Bench::preload(&[cluster.node("east-1").http_addr], &load)
}

fn run(mut bench: Bench) -> Result<Report> {
    bench.run(Instant::now());
    bench.audit()
}

/// Leaves out what the audit found.
fn wrong_as_it_ran(report: &Report) -> u64 {
    report
        .tally
        .counts
        .wrong
        .saturating_sub(CARTS - report.tally.counts.audited_carts)
}

#[test]
fn over_one_slow_link_both_drivers_get_right_answers() -> Result<()> {
    let cluster = six_nodes(Links::ONE_SLOW, 2)?;
    for driver in ["pipelined", "unpipelined"] {
        let report = run(shop(&cluster, &format!("--driver {driver}"))?)?;
        let counts = report.tally.counts;
        assert_eq!(
            counts.wrong + counts.refused + counts.unanswered,
            0,
            "{report}"
        );
        assert!(counts.exact_reads > 500 && counts.expires > 500, "{report}");
        assert!(counts.measured <= counts.reads + counts.writes, "{report}");
    }
    Ok(())
}

/// Writes so starved that they cross the slow link before they are answered leave nothing stale to read. The next test needs no speed.
#[test]
fn over_one_slow_link_the_stale_reads_of_r_1_are_caught() -> Result<()> {
    let cluster = six_nodes(Links::ONE_SLOW, 1)?;
    let report = run(shop(
        &cluster,
        "--driver unpipelined --rate 1000 --seconds 15",
    )?)?;
    let crossing_ms = Links::ONE_SLOW.round_trips_ms[2] as f64 / 2.0;
    let were_writes_starved = report.dcs.iter().all(|it| it.writes.p50 > crossing_ms);
    assert!(
        wrong_as_it_ran(&report) > 0 || were_writes_starved,
        "{report}"
    );
    Ok(())
}

/// The west gets the east's writes only by repair, which a starved machine makes later still.
#[test]
fn across_a_cut_link_the_stale_reads_of_r_1_are_caught() -> Result<()> {
    let mut cluster = six_nodes(Links::REGIONAL, 1)?;
    let mut bench = shop(&cluster, "--driver unpipelined --seconds 15")?;
    let (east, west) = (cluster.names_in("east"), cluster.names_in("west"));
    cluster.cut_one_way(&east, &west)?;
    cluster.cut_one_way(&west, &east)?;
    bench.run(Instant::now());
    cluster.heal()?;
    cluster.settle()?;
    let report = bench.audit()?;
    assert!(wrong_as_it_ran(&report) > 0, "{report}");
    Ok(())
}

/// Shops through a cut, and again once the news of the heal is due.
fn shop_after_a_heal(before_the_heal: fn(&mut Cluster) -> Result<()>) -> Result<Report> {
    let mut cluster = six_nodes(Links::REGIONAL, 2)?;
    let mut bench = shop(&cluster, "--audit-patience 0")?;
    cluster.cut_off(&cluster.names_in("central"))?;
    bench.run(Instant::now());
    before_the_heal(&mut cluster)?;
    cluster.heal()?;
    cluster.settle()?;
    sleep(Duration::from_secs(2));
    run(bench)
}

#[test]
fn after_a_heal_reads_show_what_the_cut_off_side_saved() -> Result<()> {
    let report = shop_after_a_heal(|_| Ok(()))?;
    assert_eq!(report.tally.counts.wrong, 0, "{report}");
    assert!(
        report.tally.counts.reads_owed_degraded_writes > 0,
        "{report}"
    );
    Ok(())
}

#[test]
fn after_a_heal_a_read_that_misses_what_the_cut_off_side_saved_is_caught() -> Result<()> {
    let report = shop_after_a_heal(|cluster| {
        let central = cluster.names_in("central");
        cluster.kill_all(&central)?;
        central.iter().try_for_each(|name| cluster.wipe(name))?;
        cluster.restart_all(&central)
    })?;
    assert!(wrong_as_it_ran(&report) > 0, "{report}");
    Ok(())
}

#[test]
fn flags_that_hash_commands_have_no_place_for_are_refused() -> Result<()> {
    for flag in ["--driver http", "--after", "--idempotency-keys"] {
        let refusal = Load::from_flags(&format!("--workload shop {flag}"))?.validate();
        let name = flag.split(' ').next().unwrap();
        assert!(refusal.unwrap_err().to_string().contains(name));
    }
    Ok(())
}

#[test]
fn shards_that_are_told_different_owners_share_no_cart() -> Result<()> {
    let mut cluster = six_nodes(Links::REGIONAL, 2)?;
    let shard = |cluster: &Cluster, index: u64| {
        let flags = format!("--by-owner --seed 7 --carts 2000 --threads 1 --shard {index}/3");
        let load = Load::from_flags(&format!("{flags} --rate 300 --warm-up 0 --seconds 1"))?;
        Bench::preload(&[cluster.node("east-1").http_addr], &load)
    };
    let first = shard(&cluster, 0)?;
    cluster.join("central")?;
    cluster.settle()?;
    let mut audited = 0;
    for bench in [first, shard(&cluster, 1)?, shard(&cluster, 2)?] {
        let counts = run(bench)?.tally.counts;
        assert_eq!(counts.wrong, 0);
        audited += counts.audited_carts;
    }
    assert_eq!(audited, 2000);
    Ok(())
}
