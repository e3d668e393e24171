//! The writes that wait for [room](super::large_rows).

use super::Unwanted;
use super::large_rows::{LargeRows, Room};
use super::looking::{Looks, Waiting};
use super::writers::{Destination, WriteConvoys, Writer};
use crate::local::Local;
use crate::serve::Errand;
use crate::timing::write::REFUSE_AFTER;
use crate::{Refusal, Reply, Time};

/// What has met a large row.
pub(super) enum TurnedBack {
    Look(Box<Waiting>),
    /// With when its first writer asked.
    Convoy(Destination, Time, Vec<Writer>),
}

/// A write that has no dots, and of which nothing is stored.
struct Waiter {
    write: TurnedBack,
    bytes: usize,
    joined: Time,
}

#[derive(Default)]
pub(super) struct LargeWrites {
    line: LargeRows<Waiter>,
    /// Those that have too few nodes in reach. With room they would only keep others waiting until they are refused.
    stranded: Vec<Waiter>,
    writers: usize,
}

impl TurnedBack {
    fn parts(&self) -> (&Destination, Time, &[Writer]) {
        match self {
            Self::Look(it) => (&it.destination, it.since, std::slice::from_ref(&it.writer)),
            Self::Convoy(destination, since, writers) => (destination, *since, writers),
        }
    }
}

impl LargeWrites {
    pub fn wait(&mut self, local: &mut Local, bytes: usize, write: TurnedBack) {
        let (writers, joined) = (write.parts().2.len(), local.now);
        local.counters.large_rows_met += writers as u64;
        self.writers += writers;
        self.place(
            local,
            Waiter {
                write,
                bytes,
                joined,
            },
        );
    }

    fn place(&mut self, local: &Local, waiter: Waiter) {
        let (to, since, _) = waiter.write.parts();
        match to.is_in_reach(local, since) {
            true => self.line.wait(to.key.clone(), waiter.bytes, waiter),
            false => self.stranded.push(waiter),
        }
    }

    pub fn share(&mut self, local: &Local, to: &Destination, since: Time) -> Option<Room> {
        (self.line.share(&to.key)).filter(|_| to.is_in_reach(local, since))
    }

    /// Sends those on their way for which there is room.
    pub fn admit(&mut self, local: &Local, looks: &mut Looks, convoys: &mut WriteConvoys) {
        while let Some((waiter, room)) = self.line.admit() {
            let (to, since, writers) = waiter.write.parts();
            if !to.is_in_reach(local, since) {
                self.stranded.push(waiter);
                continue;
            }
            self.writers -= writers.len();
            let waited = local.now - waiter.joined;
            match waiter.write {
                TurnedBack::Look(waiting) => looks.arriving.push(waiting.with_room(room, waited)),
                TurnedBack::Convoy(destination, since, mut writers) => {
                    (writers.iter_mut()).for_each(|it| it.room = Some(room.clone()));
                    convoys.send_again(local.now, &destination, since + waited, writers);
                }
            }
        }
    }

    /// Refuses the stranded writes when any other would be, unless their nodes have come back.
    pub fn review(&mut self, local: &mut Local) {
        for waiter in std::mem::take(&mut self.stranded) {
            let (to, since, writers) = waiter.write.parts();
            if local.now - since < REFUSE_AFTER || to.is_in_reach(local, since) {
                Errand::prepare(&mut local.turn(), &to.key, to.w, since);
                self.place(local, waiter);
                continue;
            }
            self.writers -= writers.len();
            let (confirmed, w) = (0, to.w);
            for writer in writers {
                local.counters.refused_writes += 1;
                local.reply(
                    writer.ticket,
                    Reply::Refused(Refusal::Unconfirmed { confirmed, w }),
                );
            }
        }
    }

    /// Drops those whose clients have all gone.
    pub fn abandon(&mut self, local: &mut Local, unwanted: Unwanted) {
        self.line.retain(|waiter| {
            let (.., writers) = waiter.write.parts();
            let is_wanted = writers.iter().any(|it| !unwanted.includes(Some(it.ticket)));
            if !is_wanted {
                self.writers -= writers.len();
                writers.iter().for_each(|it| local.abandon(it.ticket));
            }
            is_wanted
        });
    }

    pub fn waiting_writers(&self) -> usize {
        self.writers
    }

    pub fn stranded(&self) -> usize {
        self.stranded.len()
    }
}

impl Destination {
    /// Whether enough nodes may yet store a write that began `since` then.
    pub fn is_in_reach(&self, local: &Local, since: Time) -> bool {
        let members = local.view.present().iter();
        let in_reach = members.filter(|it| local.peers.may_yet_store(**it, since));
        in_reach.take(self.w).count() == self.w
    }
}
