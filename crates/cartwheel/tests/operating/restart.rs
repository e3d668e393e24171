//! The runbook's rolling restart.

use anyhow::{Result, ensure};
use cartwheel_checker::{FaultKind, Operation, Outcome, Request, check};
use cartwheel_harness::{Cluster, Recorder, Workload};

use crate::{Run, cartwheel, spec};

#[test]
fn a_rolling_restart_under_load_refuses_no_write() -> Result<()> {
    let mut cluster = Cluster::start(spec(2))?;
    // Shoppers go on sending to a node as it stops: nothing drains it first.
    let recorder = Recorder::start(cluster.targets(), Workload { patient: true, ..Workload::default() });
    for name in cluster.names() {
        let exit = cluster.stop(&name)?;
        ensure!(exit.success(), "{name} stopped with {exit}");
        cluster.restart(&name)?;
        cartwheel(&cluster, &format!("status --wait --addr {}", cluster.node(&name).http_addr)).text()?;
    }
    let history = cluster.conclude(recorder.stop())?;

    let writes = history.operations.iter().filter(|operation| matches!(operation.request, Request::Write(_)));
    let refused: Vec<_> =
        writes.filter(|write| matches!(write.outcome, Outcome::Refused | Outcome::Rejected)).collect();
    ensure!(refused.is_empty(), "{refused:#?}");
    let verdict = check(&history);
    println!("{verdict}");
    ensure!(verdict.passed() && verdict.coverage.saved_writes > 500, "{verdict}");

    // Shoppers hang up on some of the writes that they will retry, but wait for all others. One of those
    // may go unanswered only by crossing with a stopping node's closing of an idle connection.
    let is_awaited =
        |op: &&Operation| matches!(&op.request, Request::Write(write) if write.idempotency_key.is_none());
    let unanswered: Vec<_> =
        history.operations.iter().filter(is_awaited).filter(|op| op.outcome == Outcome::Unanswered).collect();
    let met_a_stop = |op: &&Operation| {
        let mut stops =
            history.faults.iter().filter(|fault| fault.kind == FaultKind::Down(op.coordinator.clone()));
        stops.any(|stop| stop.start <= op.end && op.start <= stop.end)
    };
    println!("{} awaited writes crossed with a stop", unanswered.len());
    ensure!(
        unanswered.len() <= cluster.names().len() && unanswered.iter().all(met_a_stop),
        "{unanswered:#?}"
    );
    Ok(())
}
