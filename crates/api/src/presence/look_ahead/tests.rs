//! Each test is the client's kernel, the clock and the scheduler, so it says when bytes come and when the connection runs.

use std::future::poll_fn;
use std::io::{Read, Write};
use std::os::unix::net::UnixStream;

use socket2::SockRef;

use super::*;
use crate::limits::{accept, limits};

struct Connection<'a> {
    look_ahead: LookAhead<'a>,
    socket: tokio::net::UnixStream,
    far_end: UnixStream,
    began: Instant,
}

impl<'a> Connection<'a> {
    /// It has just started a command whose read takes long.
    fn new(client: &'a Arc<Client>, rest: Rest) -> Self {
        let (socket, far_end) = tokio::net::UnixStream::pair().unwrap();
        client.presence.attach(&socket);
        let mut look_ahead = LookAhead::new(client);
        look_ahead.end_round(rest, false);
        Self {
            began: look_ahead.now,
            look_ahead,
            socket,
            far_end: far_end.into_std().unwrap(),
        }
    }

    fn fill(&mut self) {
        self.far_end.write_all(&[0; 2 * BURST_BYTES]).unwrap();
    }

    /// Says whether it must look thoroughly before its commands go on.
    fn wake_at(&mut self, time: Duration) -> bool {
        self.look_ahead.notice_stall(self.began + time, false, 0);
        self.look_ahead.due == Some(Cause::Stall)
    }

    fn reply(&mut self) {
        let socket = SockRef::from(&self.socket);
        socket.send(b":").unwrap();
        self.look_ahead.end_round(Rest::NotReading, true);
        self.wake_at(STALL);
    }

    /// On this kind of socket, to read a byte is to acknowledge it.
    fn acknowledge(&mut self) {
        self.far_end.read_exact(&mut [0]).unwrap();
        self.wake_at(STALL);
    }

    async fn look(&mut self) {
        let look = poll_fn(|cx| self.look_ahead.poll_look(cx, &mut self.socket, &[]));
        look.await.unwrap();
    }

    /// Reads all that has come, and says whether that ended the look.
    async fn look_once(&mut self) -> bool {
        self.socket.readable().await.unwrap();
        poll_fn(|cx| {
            Poll::Ready(
                self.look_ahead
                    .poll_look(cx, &mut self.socket, &[])
                    .is_ready(),
            )
        })
        .await
    }
}

/// A stranger's look has no memory, and leaves the socket full. Another's empties it, and takes a lull for the end.
#[tokio::test]
async fn a_stall_is_counted_on_through_a_brief_look() {
    for is_stranger in [false, true] {
        let slot = accept(&limits(), is_stranger);
        let mut connection = Connection::new(&slot.client, Rest::NotReading);
        connection.fill();
        assert!(!connection.wake_at(STALL - BRIEF_STALL));
        assert!(connection.look_ahead.is_due());
        connection.look().await;
        assert!(connection.wake_at(STALL));
        connection.look().await;
        assert!(!connection.wake_at(STALL + BRIEF_STALL));
    }
}

#[tokio::test]
async fn a_brief_look_that_lasts_into_a_stall_becomes_thorough() {
    let slot = accept(&limits(), false);
    let mut connection = Connection::new(&slot.client, Rest::NotReading);
    connection.fill();
    assert!(!connection.wake_at(STALL - BRIEF_STALL));
    assert!(!connection.look_once().await);
    assert!(connection.wake_at(STALL));
}

#[tokio::test]
async fn being_woken_late_is_a_stall_only_with_commands_under_way() {
    for (rest, is_stall) in [(Rest::Reading, true), (Rest::InTouch, false)] {
        let slot = accept(&limits(), false);
        let mut connection = Connection::new(&slot.client, rest);
        connection.fill();
        assert_eq!(connection.wake_at(STALL), is_stall);
    }
}

#[tokio::test]
async fn a_reply_ends_a_stall() {
    let slot = accept(&limits(), false);
    let mut connection = Connection::new(&slot.client, Rest::NotReading);
    connection.fill();
    // A brief look ends only between two commands.
    connection.far_end.write_all(b"\n").unwrap();
    connection.wake_at(BRIEF_STALL);
    connection.look().await;
    connection.look_ahead.end_round(Rest::NotReading, true);
    assert!(!connection.wake_at(2 * STALL));
}

#[tokio::test]
async fn a_look_does_not_give_up_on_a_flow_that_the_node_itself_holds_up() {
    let slot = accept(&limits(), false);
    let mut connection = Connection::new(&slot.client, Rest::NotReading);
    for _ in 0..2 * MOST_ROUNDS {
        connection.fill();
        assert!(connection.wake_at(STALL));
        assert!(!connection.look_once().await);
        sleep(ROUND).await;
    }
    connection.look().await;
}

/// Says whether removals may go on once the client acknowledges a reply after a stall, if each round brings `piece` bytes of commands that have `length` each.
async fn is_trusted_with_a_flow(length: usize, piece: usize) -> bool {
    let slot = accept(&limits(), false);
    let mut connection = Connection::new(&slot.client, Rest::NotReading);
    let word = length - 14;
    let flow = format!("*1\r\n${word:05}\r\n{}\r\n", "x".repeat(word)).repeat(20);
    for piece in flow.as_bytes().chunks(piece) {
        connection.far_end.write_all(piece).unwrap();
        assert!(connection.wake_at(STALL));
        if connection.look_once().await {
            assert!(!slot.client.presence.is_certain());
            connection.reply();
            connection.acknowledge();
            return slot.client.presence.is_certain();
        }
        sleep(ROUND).await;
    }
    panic!("the look did not end");
}

#[tokio::test]
async fn a_backlog_that_trickles_in_may_hide_a_close() {
    for piece in [1448, 12 * 1448] {
        assert!(!is_trusted_with_a_flow(10_000, piece).await);
    }
}

#[tokio::test]
async fn a_client_that_goes_on_sending_whole_commands_is_not_refused() {
    for length in [2_000, 20_000] {
        assert!(is_trusted_with_a_flow(length, length).await);
    }
}

#[tokio::test]
async fn a_backlog_on_a_link_that_falls_silent_may_hide_a_close() {
    let slot = accept(&limits(), false);
    let presence = &slot.client.presence;
    let mut connection = Connection::new(&slot.client, Rest::NotReading);
    connection.fill();
    assert!(connection.wake_at(STALL));
    connection.look().await;
    assert!(!presence.is_certain(), "removals may go on");

    connection.wake_at(STALL);
    assert!(!presence.is_certain() && connection.look_ahead.needs_a_byte());
    connection.reply();
    assert!(!presence.is_certain() && !connection.look_ahead.needs_a_byte());
    connection.acknowledge();
    assert!(presence.is_certain());
}

/// A proxy acknowledges for a client that has gone, and only then learns of that.
#[tokio::test]
async fn a_look_with_no_memory_ends_only_with_an_acknowledgement_and_time_for_a_reset() {
    let slot = accept(&limits(), true);
    let presence = &slot.client.presence;
    let mut connection = Connection::new(&slot.client, Rest::NotReading);
    connection.fill();
    assert!(connection.wake_at(STALL));
    connection.look().await;
    assert!(!presence.is_certain() && connection.look_ahead.needs_a_byte());
    connection.began = Instant::now() - STALL;
    connection.reply();
    connection.acknowledge();
    assert!(!presence.is_certain());
    connection.began = Instant::now() - STALL + 2 * ROUND;
    connection.wake_at(STALL);
    assert!(connection.look_ahead.suspicion.is_none());
}

/// Says whether its writes are refused. No folder has been given for the file.
async fn gives_up_with_nowhere_to_read_to() -> bool {
    let slot = accept(&limits(), false);
    let mut others = ReadAhead::new(&slot.client);
    while others.has_memory(true) {
        others.push(&[0; 1 << 20]);
    }
    let mut connection = Connection::new(&slot.client, Rest::NotReading);
    connection.fill();
    assert!(connection.wake_at(STALL));
    connection.look().await;
    let suspicion = connection.look_ahead.suspicion.as_ref();
    suspicion.is_some_and(|it| it.finding == Finding::GaveUp && !it.needs_a_byte())
}

#[tokio::test]
async fn a_look_that_has_nowhere_to_read_to_gives_up() {
    assert!(gives_up_with_nowhere_to_read_to().await);
}

/// What a thorough look finds within twenty seconds, if each round brings one packet and no end of a command.
fn finding_of_a_trickle() -> Option<Finding> {
    let mut look = Look::new(ROUND, 0);
    look.began -= 40 * STALL;
    (0..200).find_map(|_| {
        look.note_read(&[0; 1448]);
        look.end_round(Cause::Stall, false)
    })
}

#[tokio::test]
async fn a_look_at_an_endless_trickle_ends_and_lets_no_removal_run() {
    assert!(finding_of_a_trickle() == Some(Finding::GaveUp));
}

mod known_issues {
    #[tokio::test]
    #[should_panic = "its writes are refused"]
    async fn an_open_connection_is_served_although_it_never_pauses() {
        let is_refused = super::finding_of_a_trickle() == Some(super::Finding::GaveUp);
        assert!(!is_refused, "its writes are refused");
    }

    #[tokio::test]
    #[should_panic = "its writes are refused"]
    async fn an_open_connection_is_served_although_its_backlog_has_no_room() {
        let is_refused = super::gives_up_with_nowhere_to_read_to().await;
        assert!(!is_refused, "its writes are refused");
    }
}
