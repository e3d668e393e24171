//! Keeping an import within the memory that its Redis can spare.
//!
//! Requests and replies count toward `maxmemory` while they wait in Redis, which evicts keys to make room for them. So they go
//! in **rounds**, each of which is answered before the next is sent, and holds few bytes or a single question.

use anyhow::{Context, Result, ensure};
use redis::{ConnectionLike, InfoDict, Pipeline, Value};

use super::redis_connection::TimedConnection;
use crate::text::{bytes, count};

/// A round has at most this many bytes, and fewer as Redis's room runs out. Redis gets through it in about a millisecond.
const LARGEST_ROUND: usize = 256 << 10;
/// This much fits in the buffers that every connection has.
const SMALLEST_ROUND: usize = 8 << 10;
/// Redis rounds its buffers up, and copies one as it grows.
const MEMORY_FOR_A_BYTE: usize = 2;
/// Left free for the connection's buffers, and for the answers that nothing foretells, such as a list of names.
const RESERVE: usize = 256 << 10;

/// Commands that go in one round.
pub struct Question {
    pub commands: Pipeline,
    /// The most that their replies take, or that Redis goes through to make them.
    pub reply_bytes: usize,
}

/// What Redis last said of its memory.
pub struct Memory {
    /// How far it is from its limit. `None` if it has none.
    room: Option<usize>,
    evicts_when_full: bool,
    evicted_keys: u64,
}

impl Memory {
    /// Fails if Redis is so full that any question could make it evict.
    pub fn of(connection: &mut TimedConnection) -> Result<Self> {
        let memory = Self::ask_about(connection)?;
        memory.ensure_room_for(SMALLEST_ROUND)?;
        Ok(memory)
    }

    fn ask_about(connection: &mut TimedConnection) -> Result<Self> {
        let mut sections = redis::pipe();
        sections.cmd("INFO").arg("memory").cmd("INFO").arg("stats");
        let (memory, stats): (InfoDict, InfoDict) = (sections.query(connection))
            .context("Redis would not say how full it is; allow this user INFO")?;
        let figure = |name| memory.get::<usize>(name).unwrap_or(0);
        let used = figure("used_memory").saturating_sub(figure("mem_not_counted_for_evict"));
        let limit = Some(figure("maxmemory")).filter(|limit| *limit > 0);
        let policy = memory.get::<String>("maxmemory_policy");
        Ok(Self {
            room: limit.map(|limit| limit.saturating_sub(used)),
            evicts_when_full: policy.as_deref() != Some("noeviction"),
            evicted_keys: stats.get("evicted_keys").unwrap_or(0),
        })
    }

    /// Asks again, and fails if Redis has evicted a key meanwhile, whoever made it do so.
    pub fn check(&mut self, connection: &mut TimedConnection) -> Result<()> {
        let before = std::mem::replace(self, Self::ask_about(connection)?).evicted_keys;
        // The count starts again when the statistics are reset.
        let evicted = (self.evicted_keys.checked_sub(before)).unwrap_or(self.evicted_keys);
        ensure!(
            evicted == 0,
            "Redis has evicted {} of its keys during the import, and they may be lost; raise its maxmemory, or set its \
             maxmemory-policy to noeviction",
            count(evicted)
        );
        Ok(())
    }

    pub fn round_bytes(&self) -> usize {
        let spare = self.room.map(|room| room.saturating_sub(RESERVE));
        let fitting = spare.map_or(LARGEST_ROUND, |spare| spare / MEMORY_FOR_A_BYTE);
        fitting.clamp(SMALLEST_ROUND, LARGEST_ROUND)
    }

    pub fn ensure_room_for(&self, round_bytes: usize) -> Result<()> {
        let needed = RESERVE + MEMORY_FOR_A_BYTE * round_bytes;
        let room = (self.room.filter(|_| self.evicts_when_full)).unwrap_or(needed);
        ensure!(
            room >= needed,
            "Redis has {} of memory free and the import needs {}, so it would evict keys; raise its maxmemory, or set its \
             maxmemory-policy to noeviction",
            bytes(room as u64),
            bytes(needed as u64)
        );
        Ok(())
    }

    /// The replies to each question. An error is a reply like any other.
    pub fn ask_in_rounds(
        &mut self,
        connection: &mut TimedConnection,
        questions: impl IntoIterator<Item = Question>,
    ) -> Result<Vec<Vec<Value>>> {
        let packed = questions.into_iter().map(|it| {
            let request = it.commands.get_packed_pipeline();
            (request.len() + it.reply_bytes, request, it.commands.len())
        });
        let (mut packed, mut answers) = (packed.peekable(), Vec::new());
        while let Some((mut size, mut requests, first)) = packed.next() {
            if size > self.round_bytes() {
                self.check(connection)?;
            }
            let mut counts = vec![first];
            while let Some((more, request, count)) =
                packed.next_if(|(more, ..)| size + more <= self.round_bytes())
            {
                size += more;
                requests.extend(request);
                counts.push(count);
            }
            self.ensure_room_for(size)?;
            let replies = connection.req_packed_commands(&requests, 0, counts.iter().sum())?;
            let mut replies = replies.into_iter();
            for count in counts {
                answers.push(replies.by_ref().take(count).collect());
            }
        }
        Ok(answers)
    }
}
