//! The writes that wait for [room](super::large_rows).

use super::Unwanted;
use super::large_rows::{LargeRows, Room};
use super::looking::{Looks, Waiting};
use super::writers::{Destination, WriteConvoys, Writer};
use crate::Time;
use crate::local::Local;

/// What has met a large row.
pub(super) enum TurnedBack {
    Look(Box<Waiting>),
    /// With when its first writer asked.
    Convoy(Destination, Time, Vec<Writer>),
}

#[derive(Default)]
pub(super) struct LargeWrites {
    /// Each with when it joined.
    line: LargeRows<(Time, TurnedBack)>,
    writers: usize,
}

impl TurnedBack {
    fn parts(&self) -> (&Destination, &[Writer]) {
        match self {
            Self::Look(it) => (&it.destination, std::slice::from_ref(&it.writer)),
            Self::Convoy(destination, _, writers) => (destination, writers),
        }
    }
}

impl LargeWrites {
    pub fn wait(&mut self, local: &mut Local, bytes: usize, write: TurnedBack) {
        let (destination, writers) = write.parts();
        local.counters.large_rows_met += writers.len() as u64;
        self.writers += writers.len();
        (self.line).wait(destination.key.clone(), bytes, (local.now, write));
    }

    pub fn share(&mut self, to: &Destination) -> Option<Room> {
        self.line.share(&to.key)
    }

    /// Sends those on their way for which there is room.
    pub fn admit(&mut self, now: Time, looks: &mut Looks, convoys: &mut WriteConvoys) {
        while let Some(((joined, write), room)) = self.line.admit() {
            self.writers -= write.parts().1.len();
            match write {
                TurnedBack::Look(waiting) => {
                    looks.arriving.push(waiting.with_room(room, now - joined))
                }
                TurnedBack::Convoy(destination, since, mut writers) => {
                    (writers.iter_mut()).for_each(|it| it.room = Some(room.clone()));
                    convoys.send_again(now, &destination, since + (now - joined), writers);
                }
            }
        }
    }

    /// Drops those whose clients have all gone. They have no dots, and nothing of them is stored.
    pub fn abandon(&mut self, local: &mut Local, unwanted: Unwanted) {
        self.line.retain(|(_, write)| {
            let (_, writers) = write.parts();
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
}
