//! A node that may have missed a holder's word asks for it, before it answers a read.

use cartwheel_checker::Request;
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, Kind, SlowLink, add, cart, millis, seconds};

use crate::holders::{heal, plainly, save_in_a_cut};
use crate::known_issues::{answer_to, cluster_of, read_strictly};
use crate::{neighbours, nine};

/// Two fallbacks, and a reader in another data center that is no owner.
fn fallbacks_and_reader(key: &Key) -> (Cluster, [Host; 2], Host) {
    let (cluster, [a, b, _]) = nine(key);
    let (fallbacks, [reader, _]) = (neighbours(&cluster, a), neighbours(&cluster, b));
    (cluster, fallbacks, reader)
}

/// The owners would answer a read several times over before the holders' word came.
fn delay_word(cluster: &mut Cluster, holders: &[Host], reader: Host) {
    let link = SlowLink {
        delay: millis(400),
        ..SlowLink::default()
    };
    cluster.slow_link(holders, &[reader], link);
}

#[test]
fn the_first_read_of_a_node_that_has_restarted_finds_a_degraded_write() {
    let key = cart("k");
    let (mut cluster, fallbacks, reader) = fallbacks_and_reader(&key);
    save_in_a_cut(&mut cluster, &fallbacks, &key);
    heal(&mut cluster);
    delay_word(&mut cluster, &fallbacks, reader);
    cluster.run_for(seconds(5));
    cluster.restart(reader);
    assert_eq!(read_strictly(&mut cluster, reader, &key, 2), "1 mug");
    cluster.finish();
}

/// The holders have found it silent, and passed it over.
#[test]
fn the_first_read_after_a_pause_finds_a_degraded_write_that_was_saved_meanwhile() {
    for pause in [millis(1950), seconds(5)] {
        let key = cart("k");
        let (mut cluster, fallbacks, reader) = fallbacks_and_reader(&key);
        delay_word(&mut cluster, &fallbacks, reader);
        let began = cluster.now();
        cluster.pause(reader);
        cluster.isolate(&fallbacks);
        let answer = answer_to(&mut cluster, fallbacks[0], &key, add("mug", 1));
        assert_eq!(answer, "saved (degraded)");
        cluster.hold_if_any(|item| item.may_bring_rows());
        cluster.run_for(pause.saturating_sub(cluster.now() - began));
        cluster.mend_all();
        let read = cluster.submit(reader, &key, Request::Read(plainly(2)));
        cluster.resume(reader);
        cluster.wait(read);
        assert_eq!(cluster.says(read), "1 mug", "{pause:?}");
    }
}

/// The holders told its last run, and may be silent as it starts. Their sessions then end before they have answered.
#[test]
fn a_holder_is_called_by_the_roll_until_it_has_answered() {
    [millis(0), seconds(5)]
        .into_iter()
        .for_each(lose_a_roll_call);
}

fn lose_a_roll_call(silence: std::time::Duration) {
    let key = cart("k");
    let (mut cluster, fallbacks, reader) = fallbacks_and_reader(&key);
    save_in_a_cut(&mut cluster, &fallbacks, &key);
    heal(&mut cluster);
    cluster.run_for(seconds(5));
    cluster.cut(&[reader], &fallbacks);
    cluster.restart(reader);
    cluster.run_for(silence);
    cluster.hold(|item| item.is(Kind::Roll) || item.perhaps().may_bring_rows());
    cluster.mend_all();
    cluster.run_for(seconds(2));
    cluster.take_held();
    cluster.hold_if_any(|item| item.may_bring_rows());
    cluster.run_for(seconds(2));
    assert_eq!(read_strictly(&mut cluster, reader, &key, 2), "1 mug");
}

/// The holders told its last run. Its disk does not list them, and it hears of them long after it has started.
#[test]
fn a_node_on_an_old_disk_finds_holders_that_have_joined_since() {
    let mut cluster = cluster_of(2);
    let (reader, old_disk) = (1, cluster.snapshot(1));
    let joiners = [0, 0].map(|dc| cluster.join(dc));
    cluster.settle();
    let suits =
        |key: &Key| (cluster.owners(key).iter()).all(|it| *it != reader && !joiners.contains(it));
    let key = (0..).map(|it| cart(&it.to_string())).find(suits).unwrap();
    save_in_a_cut(&mut cluster, &joiners, &key);
    heal(&mut cluster);
    cluster.run_for(seconds(5));
    cluster.isolate(&[reader]);
    cluster.roll_back(old_disk);
    cluster.start(reader);
    cluster.run_for(seconds(10));
    cluster.mend_all();
    cluster.run_for(seconds(5));
    assert_eq!(read_strictly(&mut cluster, reader, &key, 2), "1 mug");
}
