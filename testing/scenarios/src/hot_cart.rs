//! One cart is written through every node, through a split and the death of an issuer, beside other shoppers.

use anyhow::{Context, Result};
use cartwheel_bench::{Bench, CartId, Load};
use cartwheel_harness::{Cluster, Points};

use crate::copies;
use crate::findings::Findings;
use crate::plot::{add_latency_panel, by_window};
use crate::show::{Show, WARM_UP};
use crate::stage::{Stage, addresses};

#[derive(clap::Args)]
#[group(id = "hot-cart")]
pub struct Args {
    // Gains a test of what removed lines leave behind (journal/results/hot-cart-new-items.md). Off because the standard
    // case has twenty items. Turn it on after a change to a cart's metadata. See journal/hot-carts.md.
    /// Add ever-new items and remove the old ones, instead of keeping to twenty
    #[arg(long)]
    new_items: bool,
    // Gains one exact number to check for each line. Off because keys cost throughput, 36% on the holiday workload.
    // Turn it on after a change to retries. See journal/load-generator.md.
    /// Give its writes idempotency keys, so that those sent again must count once
    #[arg(long)]
    idempotency_keys: bool,
    /// Writes a second to the hot cart
    #[arg(long, default_value_t = 5_000)]
    writes: u64,
    /// Reads a second of it
    #[arg(long, default_value_t = 5_000)]
    reads: u64,
    /// Operations a second of the holiday workload beside it
    #[arg(long, default_value_t = 20_000)]
    others: u64,
    /// The split lasts from 30% to 45% of this, and the issuer is dead from 60% to 70%
    #[arg(long, default_value_t = 600)]
    seconds: u64,
    /// The limit on its context, and on the metadata of each copy
    #[arg(long, default_value_t = 4_096)]
    most_bytes: u32,
    #[command(flatten)]
    pub stage: Stage,
}

/// The largest causal metadata in any copy of the cart, over time.
#[derive(Default)]
struct Metadata {
    owners: Points,
    fallbacks: Points,
}

pub fn run(args: &Args) -> Result<Findings> {
    let &Args {
        writes,
        reads,
        others,
        seconds,
        ..
    } = args;
    let timing = format!(
        "--warm-up {WARM_UP} --seconds {seconds} --window {}",
        (seconds / 10).clamp(1, 10)
    );
    let hot = Load::from_flags(&format!(
        "{timing} --workload {} --rate {} --reads-per-write {} --threads 1 {}",
        if args.new_items {
            "hot-cart-new-items"
        } else {
            "hot-cart"
        },
        writes + reads,
        reads as f64 / writes as f64,
        if args.idempotency_keys {
            "--idempotency-keys"
        } else {
            ""
        }
    ))?;
    let beside = Load::from_flags(&format!(
        "{timing} --rate {others} --carts {} --threads 1",
        5 * others
    ))?;
    let cluster = args.stage.start(10, 0)?;
    let cart = CartId::new(hot.seed, 0);
    let owners = cluster.owners(&format!("carts/{cart}"))?;
    let issuer = owners
        .iter()
        .find(|owner| cluster.node(owner).dc == "east")
        .context("no owner in the east")?;
    let benches = [
        Bench::preload(&addresses(&cluster), &hot)?,
        Bench::preload(&addresses(&cluster), &beside)?,
    ];
    let (nodes, west) = (cluster.names().len(), cluster.names_in("west"));
    let mut show = Show::new(cluster)?;
    let [hot, beside] = benches.map(|bench| show.play(bench));

    let mut metadata = Metadata::default();
    let mut watch_until = |show: &mut Show, percent: u64| {
        for second in show.seconds() as u64 + 1..=seconds * percent / 100 {
            show.wait_until(second)?;
            metadata.measure(&show.cluster, cart, &owners, show.seconds())?;
        }
        anyhow::Ok(())
    };
    watch_until(&mut show, 30)?;
    show.mark("west is cut off");
    show.cluster.cut_off(&west)?;
    watch_until(&mut show, 45)?;
    show.mark("healed");
    show.cluster.heal()?;
    watch_until(&mut show, 60)?;
    show.mark("east's issuer is killed");
    show.cluster.kill(issuer)?;
    watch_until(&mut show, 70)?;
    show.mark("restarted");
    show.cluster.restart(issuer)?;
    watch_until(&mut show, 100)?;

    let (hot, beside) = (hot.finish()?, beside.finish()?);
    show.cluster.settle()?;
    let agree = copies::differing(&show.cluster, &[cart])?.is_empty();
    let bounds = hot.hottest_bounds();
    let (hot, beside) = (hot.audit()?, beside.audit()?);

    let items = if args.new_items {
        "ever-new items"
    } else {
        "20 items"
    };
    let mut findings = Findings::new(format!(
        "A hot cart: {items}, {nodes} coordinators, {seconds} s"
    ));
    let rate = hot.tally.counts.writes as f64 / (WARM_UP + seconds) as f64;
    findings.time(
        "Writes a second",
        format!("{rate:.0}"),
        "5,000",
        rate > 4_950.0,
    );
    findings.answers("The hot cart", &hot);
    findings.note(
        "Its requests that were sent again when the issuer died",
        hot.tally.failed_over.count().to_string(),
    );
    if !args.new_items {
        let only_added_to = bounds[bounds.len() / 2..].iter();
        let (least, most) = only_added_to.fold((0, 0), |sum, line| {
            (sum.0 + line.start(), sum.1 + line.end())
        });
        let what = "Units the audit accepted in the ten lines that are only added to";
        let accepted = format!("{least} to {most}");
        match args.idempotency_keys {
            true => findings.count(what, accepted, "one number", least == most),
            false => findings.note(
                &format!("{what} (a resent add with no key may double)"),
                accepted,
            ),
        }
    }
    findings.count(
        "Its owners hold the same at the end",
        agree.to_string(),
        "true",
        agree,
    );
    findings.latency("of the hot cart", &hot, 0..seconds);
    findings.answers("Other carts", &beside);
    findings.latency("of other carts", &beside, 0..seconds);

    let context = by_window(&hot, |window| window.largest_context_bytes as f64);
    let largest = |points: &Points, from: f64, to: f64| {
        let within = points
            .iter()
            .filter(|point| (from..=to).contains(&(point.0 / seconds as f64)));
        within.map(|point| point.1).fold(f64::NAN, f64::max)
    };
    let lines = vec![
        ("context", context),
        ("on owners", metadata.owners),
        ("on fallbacks", metadata.fallbacks),
    ];
    for ((_, points), what) in
        lines
            .iter()
            .zip(["context", "metadata on an owner", "metadata on a fallback"])
    {
        let bytes = largest(points, 0.0, 1.0);
        findings.count(
            &format!("Largest {what}"),
            format!("{bytes} bytes"),
            &args.most_bytes.to_string(),
            bytes < f64::from(args.most_bytes),
        );
        // Writes in flight leave gaps, so these depend on the machine's speed too.
        let (early, late) = (largest(points, 0.1, 0.2), largest(points, 0.9, 1.0));
        let measured = format!("{early} and {late} bytes");
        findings.time(
            "... in the second tenth of the run, and in the last",
            measured,
            "no larger",
            late <= early,
        );
    }

    let mut plot = show.plot(&hot);
    add_latency_panel(&mut plot, "The same for other carts", &beside);
    plot.panel(
        "Largest context and metadata, bytes",
        lines,
        &[f64::from(args.most_bytes)],
    );
    findings.plot = Some(plot);
    show.conclude(&args.stage, &mut findings)?;
    Ok(findings)
}

impl Metadata {
    fn measure(
        &mut self,
        cluster: &Cluster,
        cart: CartId,
        owners: &[String],
        seconds: f64,
    ) -> Result<()> {
        let (mut on_owners, mut on_fallbacks) = (0f64, 0f64);
        for node in cluster.nodes().filter(|node| node.is_running()) {
            let path = format!("/v1/admin/replicas/carts/{cart}?local=true");
            let copy = cluster
                .client(&node.name)
                .get(&path)
                .with_context(|| format!("{} is stuck", node.name))?
                .json()?;
            let bytes = copy["replicas"][0]["context_bytes"]
                .as_f64()
                .context("a copy has no size")?;
            let largest = if owners.contains(&node.name) {
                &mut on_owners
            } else {
                &mut on_fallbacks
            };
            *largest = largest.max(bytes);
        }
        self.owners.push((seconds, on_owners));
        self.fallbacks.push((seconds, on_fallbacks));
        Ok(())
    }
}
