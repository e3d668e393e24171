//! What one message costs in CPU, sender and receiver together, kernel included.
//!
//!     cargo run --release -p cartwheel-transport --example message_cost -- NODES MESSAGES_PER_TURN
//!
//! Each node is a thread that takes a turn every millisecond, and sends to peers drawn at random.

use std::future::poll_fn;
use std::net::SocketAddr;
use std::task::Poll;
use std::thread;
use std::time::Duration;

use cartwheel_transport::{AdmissionKey, Card, Peers, Settings, Sockets, To, Traffic};
use nix::time::ClockId;

const WARM_UP_TURNS: usize = 1000;
const TURNS: usize = 2000;

fn main() {
    let numbers: Vec<usize> = std::env::args()
        .skip(1)
        .filter_map(|arg| arg.parse().ok())
        .collect();
    let [nodes, per_turn] = numbers[..] else {
        return eprintln!("usage: message_cost NODES MESSAGES_PER_TURN");
    };
    for (carrier, traffic) in [
        ("datagram", Traffic::Request),
        ("stream", Traffic::Background),
    ] {
        let sockets: Vec<_> = (0..nodes)
            .map(|_| Sockets::bind(([127, 0, 0, 1], 0).into()).unwrap())
            .collect();
        let addrs: Vec<_> = sockets.iter().map(Sockets::addr).collect();
        let spawn = |(me, sockets)| {
            let addrs = addrs.clone();
            let runtime = tokio::runtime::Builder::new_current_thread()
                .enable_all()
                .build()
                .unwrap();
            thread::spawn(move || runtime.block_on(node(me, sockets, addrs, traffic, per_turn)))
        };
        let threads: Vec<_> = sockets.into_iter().enumerate().map(spawn).collect();
        let cpu: Duration = threads
            .into_iter()
            .map(|thread| thread.join().unwrap())
            .sum();
        print!(
            "{carrier}: {:.0} ns a message.  ",
            cpu.as_nanos() as f64 / (nodes * per_turn * TURNS) as f64
        );
    }
    println!();
}

async fn node(
    me: usize,
    sockets: Sockets,
    addrs: Vec<SocketAddr>,
    traffic: Traffic,
    per_turn: usize,
) -> Duration {
    let operator = AdmissionKey([2; 32]);
    let card = |index: usize| Card {
        name: (index + 1).to_string(),
        dc: String::new(),
        addr: addrs[index],
    };
    let settings = Settings {
        cluster_id: "shop".into(),
        wire: cartwheel_transport::WireVersion::only(1),
        secrets: vec![[1; 32]],
        admission: operator.public(),
        datacenters: Vec::new(),
        key: operator.admit(&card(me).name, "", 0),
        card: card(me),
        id_of: |name| name.parse().unwrap(),
    };
    let mut peers = Peers::start(sockets, settings).unwrap();
    (0..addrs.len()).for_each(|index| peers.introduce(index as u64 + 1, card(index)));
    let cpu = || Duration::from(ClockId::CLOCK_THREAD_CPUTIME_ID.now().unwrap());
    let mut start = cpu();
    for turn in 0..WARM_UP_TURNS + TURNS {
        if turn == WARM_UP_TURNS {
            start = cpu();
        }
        for _ in 0..per_turn {
            let peer = (me + rand::random_range(1..addrs.len())) % addrs.len();
            peers.send(
                To::Member(peer as u64 + 1),
                traffic,
                &[7; 200][..rand::random_range(30..200)],
            );
        }
        peers.flush();
        tokio::task::yield_now().await;
        thread::sleep(Duration::from_millis(1));
        tokio::task::yield_now().await;
        while poll_fn(|cx| Poll::Ready(peers.poll_receive(cx, |_| {})))
            .await
            .is_ready()
        {}
    }
    cpu() - start
}
