//! A connection to Redis whose timeout survives a pause of this process, and which is read even while nobody uses it.
//!
//! On Linux, stopping and continuing a process fails its read from a socket that has a timeout, and the library then discards
//! the reply. So the socket has none. Calls run on a thread of their own, and the caller stops waiting for that.

use std::io;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use redis::{Connection, ConnectionLike, RedisResult, Value};

pub const TIMEOUT: Duration = Duration::from_secs(60);
/// What Redis sends unasked waits in its memory once the socket is full. So it is fetched at least this often.
const LONGEST_SILENCE: Duration = Duration::from_millis(50);

type Call = Box<dyn FnOnce(&mut Connection) + Send>;

pub struct TimedConnection {
    /// `None` once a call has timed out.
    calls: Option<mpsc::Sender<Call>>,
    db: i64,
}

impl TimedConnection {
    /// `take_pushes` is called whenever the connection has been read for no caller.
    pub fn new(mut connection: Connection, take_pushes: impl Fn() + Send + 'static) -> Self {
        let ((calls, asked), db) = (mpsc::channel::<Call>(), connection.get_db());
        thread::spawn(move || {
            loop {
                match asked.recv_timeout(LONGEST_SILENCE) {
                    Ok(call) => call(&mut connection),
                    Err(RecvTimeoutError::Timeout) => {
                        // If the connection has broken, the next call says so.
                        _ = redis::cmd("TIME").exec(&mut connection);
                        take_pushes();
                    }
                    Err(RecvTimeoutError::Disconnected) => return,
                }
            }
        });
        let calls = Some(calls);
        Self { calls, db }
    }

    fn call<T: Send + 'static>(
        &mut self,
        call: impl FnOnce(&mut Connection) -> RedisResult<T> + Send + 'static,
    ) -> RedisResult<T> {
        let timed_out = || io::Error::from(io::ErrorKind::TimedOut);
        let calls = self.calls.take().ok_or_else(timed_out)?;
        let (sender, receiver) = mpsc::channel();
        _ = calls.send(Box::new(move |it| _ = sender.send(call(it))));
        // A pause of any length counts as one second.
        let reply = (0..TIMEOUT.as_secs())
            .find_map(|_| receiver.recv_timeout(Duration::from_secs(1)).ok())
            .ok_or_else(timed_out)?;
        self.calls = Some(calls);
        reply
    }
}

impl ConnectionLike for TimedConnection {
    fn req_packed_command(&mut self, command: &[u8]) -> RedisResult<Value> {
        let command = command.to_vec();
        self.call(move |it| it.req_packed_command(&command))
    }

    fn req_packed_commands(
        &mut self,
        commands: &[u8],
        offset: usize,
        count: usize,
    ) -> RedisResult<Vec<Value>> {
        let commands = commands.to_vec();
        self.call(move |it| it.req_packed_commands(&commands, offset, count))
    }

    fn get_db(&self) -> i64 {
        self.db
    }

    fn check_connection(&mut self) -> bool {
        self.call(|it| Ok(it.check_connection())).unwrap_or(false)
    }

    fn is_open(&self) -> bool {
        self.calls.is_some()
    }
}
