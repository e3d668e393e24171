//! Every node is short of processor time, and no node or link fails.

use cartwheel_checker::{Read, Request};
use cartwheel_sim::{Cluster, Cpu, Shape, add, cart, millis, seconds};

#[test]
fn strict_reads_find_the_degraded_writes_of_an_overload() {
    let shape = Shape {
        nodes_per_dc: 10,
        partitions: 256,
        watches_disks: false,
        audit: false,
        ..Shape::default()
    };
    let mut cluster = Cluster::settled(shape, 0);
    cluster.run_for(seconds(30));
    let cpu = Cpu {
        per_event: millis(50),
        ..Cpu::default()
    };
    cluster.hosts().for_each(|host| cluster.starve(host, cpu));
    let keys = Vec::from_iter((0..3000).map(|number| cart(&number.to_string())));
    let writers = keys.iter().zip(cluster.hosts().cycle());
    let writes = Vec::from_iter(writers.map(|(key, host)| cluster.begin(host, key, add("mug", 1))));
    cluster.run_for(seconds(20));
    cluster.hosts().for_each(|host| cluster.mend_cpu(host));
    cluster.run_for(seconds(3));
    assert!(
        writes
            .iter()
            .all(|it| cluster.says(*it).starts_with("saved"))
    );
    assert!(
        writes
            .iter()
            .any(|it| cluster.says(*it) == "saved (degraded)")
    );

    let strict = Request::Read(Read {
        r: 2,
        strict: true,
        ..Read::default()
    });
    let readers = keys.iter().zip(cluster.hosts().cycle().step_by(7));
    let reads =
        Vec::from_iter(readers.map(|(key, host)| cluster.submit(host, key, strict.clone())));
    for read in reads {
        cluster.wait(read);
        assert_eq!(cluster.says(read), "1 mug");
    }
}
