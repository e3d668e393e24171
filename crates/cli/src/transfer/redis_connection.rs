//! A connection to Redis whose timeout survives a pause of this process.
//!
//! On Linux, stopping and continuing a process fails its read from a socket that has a timeout, and the library then discards
//! the reply. So the socket has none. Each call runs on a thread of its own, and the caller stops waiting for that.

use std::io;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use redis::{Connection, ConnectionLike, RedisResult, Value};

pub const TIMEOUT: Duration = Duration::from_secs(60);

/// It is empty once a call has timed out.
pub struct TimedConnection(Option<Connection>);

impl TimedConnection {
    pub fn new(connection: Connection) -> Self {
        Self(Some(connection))
    }

    fn call<T: Send + 'static>(
        &mut self,
        call: impl FnOnce(&mut Connection) -> RedisResult<T> + Send + 'static,
    ) -> RedisResult<T> {
        let timed_out = || io::Error::from(io::ErrorKind::TimedOut);
        let mut connection = self.0.take().ok_or_else(timed_out)?;
        let (sender, receiver) = mpsc::channel();
        thread::spawn(move || _ = sender.send((call(&mut connection), connection)));
        // A pause of any length counts as one second.
        let (reply, connection) = (0..TIMEOUT.as_secs())
            .find_map(|_| receiver.recv_timeout(Duration::from_secs(1)).ok())
            .ok_or_else(timed_out)?;
        self.0 = Some(connection);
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
        self.0.as_ref().map_or(0, Connection::get_db)
    }

    fn check_connection(&mut self) -> bool {
        self.call(|it| Ok(it.check_connection())).unwrap_or(false)
    }

    fn is_open(&self) -> bool {
        self.0.as_ref().is_some_and(Connection::is_open)
    }
}
