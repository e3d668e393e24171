//! Measures a candidate for the link between nodes. The script `run` beside this crate builds the network.
//!
//!     cartwheel-link-trial CANDIDATE echo IP PEERS SECONDS
//!     cartwheel-link-trial CANDIDATE ask IP PEERS SECONDS REQUESTS_PER_SECOND STREAM_OR_DATAGRAM
//!     cartwheel-link-trial CANDIDATE bulk IP 1 SECONDS
//!
//! Like a busy node, each side takes a turn every millisecond.

mod noise;
mod quic;
mod udp;

use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use nix::time::ClockId;

const TURN: Duration = Duration::from_millis(1);
/// Both candidates shake hands again when a peer has left them unanswered for this long.
const SILENCE: Duration = Duration::from_secs(1);
/// A request that has no reply after this long is asked again, as a hedge would.
const HEDGE: Duration = Duration::from_millis(30);
const FULL_DATAGRAM: usize = 1150;

#[derive(Clone, Copy, PartialEq)]
enum Carrier {
    Datagram,
    Stream,
}

/// What the core would be built on.
trait Link {
    fn send(&mut self, to: SocketAddr, carrier: Carrier, message: &[u8]);
    /// What is waiting to be written to the peer's stream.
    fn queued(&self, to: SocketAddr) -> usize;
    fn flush(&mut self);
    fn receive(&mut self, each: &mut dyn FnMut(SocketAddr, Carrier, &[u8]));
    fn packets(&self) -> u64;
}

fn append(buffer: &mut Vec<u8>, message: &[u8]) {
    buffer.extend((message.len() as u16).to_le_bytes());
    buffer.extend(message);
}

/// Returns how many bytes the whole messages took.
fn split(bytes: &[u8], mut each: impl FnMut(&[u8])) -> usize {
    let mut rest = bytes;
    while let Some((length, after)) = rest.split_first_chunk()
        && let Some((message, after)) = after.split_at_checked(u16::from_le_bytes(*length).into())
    {
        each(message);
        rest = after;
    }
    bytes.len() - rest.len()
}

/// Adds a message to the last of a peer's datagrams, or to a new one.
fn pack(datagrams: &mut Vec<Vec<u8>>, message: &[u8]) {
    if datagrams.last().is_none_or(|last| last.len() + message.len() > FULL_DATAGRAM) {
        datagrams.push(Vec::with_capacity(FULL_DATAGRAM));
    }
    append(datagrams.last_mut().unwrap(), message);
}

fn cpu() -> Duration {
    ClockId::CLOCK_THREAD_CPUTIME_ID.now().unwrap().into()
}

fn resident_kib() -> f64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    status
        .lines()
        .find_map(|line| line.strip_prefix("RssAnon:"))
        .unwrap()
        .trim_end_matches("kB")
        .trim()
        .parse()
        .unwrap()
}

fn main() {
    let args: Vec<_> = std::env::args().skip(1).collect();
    let open = |addr| -> Box<dyn Link> {
        match args[0].as_str() {
            "noise" => Box::new(noise::Noise::new(addr)),
            flavour => Box::new(quic::Quic::new(addr, flavour)),
        }
    };
    let ip: IpAddr = args[2].parse().unwrap();
    let peers: Vec<_> = (0..args[3].parse().unwrap()).map(|n: u16| SocketAddr::new(ip, 7000 + n)).collect();
    let length = Duration::from_secs(args[4].parse().unwrap());
    let anywhere = "0.0.0.0:6999".parse().unwrap();
    match args[1].as_str() {
        "echo" => echo(peers.into_iter().map(open).collect(), length),
        "bulk" => bulk(open(anywhere), peers[0], length),
        _ => {
            let carrier = if args[6] == "stream" { Carrier::Stream } else { Carrier::Datagram };
            ask(open(anywhere), &peers, length, args[5].parse().unwrap(), carrier)
        }
    }
}

/// Answers each request with itself, and each large message with one byte.
fn echo(mut links: Vec<Box<dyn Link>>, length: Duration) {
    let began = Instant::now();
    while began.elapsed() < length {
        for link in &mut links {
            let mut replies = Vec::new();
            link.receive(&mut |from, carrier, message| {
                replies.push((from, carrier, if message.len() > 1000 { vec![0] } else { message.to_vec() }))
            });
            replies.iter().for_each(|(to, carrier, message)| link.send(*to, *carrier, message));
            link.flush();
        }
        std::thread::sleep(TURN);
    }
}

fn bulk(mut link: Box<dyn Link>, peer: SocketAddr, length: Duration) {
    let (began, mut confirmed) = (Instant::now(), 0);
    while began.elapsed() < length {
        link.receive(&mut |_, _, _| confirmed += 1);
        while link.queued(peer) < 1 << 20 {
            link.send(peer, Carrier::Stream, &[7; 16_000]);
        }
        link.flush();
        std::thread::sleep(TURN);
    }
    let megabytes = f64::from(confirmed) * 0.016;
    let (rate, cost) = (megabytes / length.as_secs_f64(), cpu().as_secs_f64() * 1e3 / megabytes);
    println!("{rate:.1} MB/s, {cost:.1} ms of CPU a MB");
}

fn ask(mut link: Box<dyn Link>, peers: &[SocketAddr], length: Duration, rate: f64, carrier: Carrier) {
    // First meet every peer, with no sleeping counted against the handshakes.
    link.receive(&mut |_, _, _| {});
    let (memory, mut handshaking, began) = (resident_kib(), Duration::ZERO, Instant::now());
    for turn in 0..peers.len() + 100 {
        let before = cpu();
        peers.get(turn).inspect(|peer| link.send(**peer, Carrier::Datagram, &[0xff; 4]));
        link.receive(&mut |_, _, _| {});
        link.flush();
        handshaking += cpu() - before;
        std::thread::sleep(5 * TURN);
    }
    _ = began;

    let (began, cpu_before, packets_before) = (Instant::now(), cpu(), link.packets());
    let (mut asked, mut latencies) =
        (Vec::<Option<(Duration, SocketAddr)>>::with_capacity(1 << 20), Vec::with_capacity(1 << 20));
    let (mut hedged, mut last_reply, mut longest_silence) = (0, Duration::ZERO, Duration::ZERO);
    let mut message = [7; 115];
    while began.elapsed() < length {
        let now = began.elapsed();
        link.receive(&mut |_, _, reply| {
            let number = u32::from_le_bytes(*reply.first_chunk().unwrap()) as usize;
            if let Some((at, _)) = asked.get_mut(number).and_then(Option::take) {
                latencies.push((now - at).as_secs_f32() * 1e3);
                longest_silence = longest_silence.max(now - std::mem::replace(&mut last_reply, now));
            }
        });
        while hedged < asked.len() && asked[hedged].is_none_or(|(at, _)| now - at > HEDGE) {
            if let (Some((_, peer)), Carrier::Datagram) = (asked[hedged], carrier) {
                message[..4].copy_from_slice(&(hedged as u32).to_le_bytes());
                link.send(peer, carrier, &message);
            }
            hedged += 1;
        }
        while (asked.len() as f64) < now.as_secs_f64() * rate {
            let peer = peers[rand::random_range(..peers.len())];
            message[..4].copy_from_slice(&(asked.len() as u32).to_le_bytes());
            link.send(peer, carrier, &message);
            asked.push(Some((now, peer)));
        }
        link.flush();
        std::thread::sleep(TURN);
    }
    let messages = (asked.len() + latencies.len()) as f64;
    let cost = (cpu() - cpu_before).as_nanos() as f64 / messages;
    let memory = (resident_kib() - memory - (asked.len() * 52) as f64 / 1024.0) / peers.len() as f64;
    latencies.sort_by(f32::total_cmp);
    let [p50, p99] =
        [50, 99].map(|percent| latencies.get(latencies.len() * percent / 100).copied().unwrap_or(0.0));
    println!(
        "{cost:.0} ns and {:.2} UDP packets a message, p50 {p50:.1} p99 {p99:.1} ms, answered {:.1}%, \
         longest silence {:.2} s, handshake {} us, {memory:.1} KiB a peer",
        (link.packets() - packets_before) as f64 / messages,
        100.0 * latencies.len() as f64 / asked.len() as f64,
        longest_silence.max(length.saturating_sub(last_reply)).as_secs_f64(),
        handshaking.as_micros() / peers.len() as u128,
    );
}
