//! A cluster under load, on one clock: the load runs on its own threads, the history checker's shoppers run
//! beside it, and the scenario's thread takes the metrics while it waits for its next move.

use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use cartwheel_bench::{Bench, Report, sleep_until};
use cartwheel_harness::{Cluster, Links, Plot, Recorder, Workload};

use crate::findings::Findings;
use crate::metrics::{Sample, Watch};
use crate::plot::add_latency_panel;
use crate::stage::Stage;

/// Seconds of load before the clock starts.
pub const WARM_UP: u64 = 3;
const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// What P5 allows.
const PATIENCE: Duration = Duration::from_secs(2 * 3600);

pub struct Show {
    pub cluster: Cluster,
    pub watch: Watch,
    start: Instant,
    recorder: Recorder,
    marks: Vec<(f64, String)>,
}

pub struct Running(JoinHandle<Bench>);

impl Running {
    pub fn finish(self) -> Result<Bench> {
        self.0
            .join()
            .map_err(|_| anyhow!("the load generator panicked"))
    }
}

impl Show {
    pub fn new(mut cluster: Cluster) -> Result<Self> {
        cluster.settle()?;
        let recorder = Recorder::start(
            cluster.targets(),
            Workload {
                rate: 200,
                ..Workload::default()
            },
        );
        let start = Instant::now() + Duration::from_secs(WARM_UP);
        Ok(Self {
            cluster,
            watch: Watch::default(),
            start,
            recorder,
            marks: Vec::new(),
        })
    }

    pub fn play(&self, mut bench: Bench) -> Running {
        let start = self.start;
        Running(thread::spawn(move || {
            bench.run(start);
            bench
        }))
    }

    pub fn seconds(&self) -> f64 {
        self.start.elapsed().as_secs_f64()
    }

    pub fn sample(&mut self) -> Sample {
        self.watch
            .sample(&self.cluster, self.start.elapsed().as_secs_f64())
    }

    /// Notes an event for the plot, and takes the metrics at that moment.
    pub fn mark(&mut self, event: &str) -> Sample {
        eprintln!("{:.0} s: {event}", self.seconds());
        self.marks.push((self.seconds(), event.into()));
        self.sample()
    }

    pub fn wait_until(&mut self, seconds: u64) -> Result<()> {
        let end = self.start + Duration::from_secs(seconds);
        while Instant::now() < end {
            sleep_until(end.min(self.start.max(Instant::now() + SAMPLE_INTERVAL)));
            self.cluster.check_alive()?;
            self.sample();
        }
        Ok(())
    }

    /// Samples often, so that a node that leaves takes few uncounted bytes with it.
    pub fn wait_for(
        &mut self,
        mut done: impl FnMut(&Cluster, &Sample) -> Result<()>,
    ) -> Result<Sample> {
        let began = Instant::now();
        loop {
            self.cluster.check_alive()?;
            let sample = self.sample();
            match done(&self.cluster, &sample) {
                Ok(()) => return Ok(sample),
                Err(error) if began.elapsed() > PATIENCE => return Err(error),
                Err(_) => {
                    thread::sleep((began.elapsed() / 50).clamp(POLL_INTERVAL, SAMPLE_INTERVAL))
                }
            }
        }
    }

    /// Call after the members change.
    pub fn retarget(&self) {
        self.recorder.retarget(self.cluster.targets());
    }

    /// A plot with this show's events, and the worst data center's p99 in each window of a load.
    pub fn plot(&self, report: &Report) -> Plot {
        let mut plot = Plot::default();
        for (seconds, event) in &self.marks {
            plot.event(*seconds..*seconds, event);
        }
        add_latency_panel(&mut plot, "p99 in the worst data center, ms", report);
        plot
    }

    /// Ends the history checker's shoppers, and has it judge their record.
    pub fn conclude(mut self, stage: &Stage, findings: &mut Findings) -> Result<()> {
        let operations = self.recorder.stop();
        // The final copies are fetched one after another.
        self.cluster.set_links(Links::default())?;
        let history = self.cluster.conclude(operations);
        if let Some(logs) = &stage.logs {
            self.cluster.save_logs(logs)?;
        }
        let history = history?;
        let verdict = cartwheel_checker::check(&history);
        let measured = format!(
            "{} in {} operations",
            verdict.anomalies.len(),
            history.operations.len()
        );
        findings.count(
            "Anomalies that the history checker found",
            measured,
            "0",
            verdict.passed(),
        );
        if !verdict.passed() {
            findings.quote(&verdict);
        }
        Ok(())
    }
}
