//! How many of its clients' requests a node takes on.
//!
//! Overload is to wait at the door, in order, where it costs nothing and slows the senders down. A node sees overload in
//! two ways: it is behind with its own work, or its requests wait for the credit of peers that answer.
//!
//! How long requests take is no sign of it. Those that wait for a cut, a paused peer or a slow disk keep no others out,
//! until the node has no [room](cartwheel_protocol::Node::room).

/// With so many waiting for credit the door closes. One busy peer among hundreds gathers fewer before their clients give up.
const MOST_AWAITING_CREDIT: usize = 256;
/// A write makes about ten pieces of work, all nodes together. So nodes that admit one for so many still catch up, and one
/// that its peers keep busy still serves its own clients.
const WORK_FOR_EACH_REQUEST: usize = 16;

/// What came of a node's time for its peers' work.
#[derive(Clone, Copy)]
pub(crate) struct Worked {
    pub pieces: usize,
    pub is_behind: bool,
}

/// How many requests may come in before the node next works.
pub(crate) fn room(worked: Worked, awaiting_credit: usize) -> usize {
    let room = MOST_AWAITING_CREDIT.saturating_sub(awaiting_credit);
    match worked.is_behind {
        true => room.min(worked.pieces.div_ceil(WORK_FOR_EACH_REQUEST)),
        false => room,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A node with any number of writes at its door does 400 pieces of work in a turn, and its peers bring so many. Gives how
    /// many writes it admits in 1,000 turns, and its longest queue.
    fn overload(from_peers: usize) -> (usize, usize) {
        let (mut queue, mut admitted, mut longest) = (0, 0, 0);
        for _ in 0..1000 {
            queue += from_peers;
            let pieces = queue.min(400);
            queue -= pieces;
            let is_behind = queue > 0;
            let writes = room(Worked { pieces, is_behind }, 0);
            (queue, admitted) = (queue + 10 * writes, admitted + writes);
            longest = longest.max(queue);
        }
        (admitted, longest)
    }

    #[test]
    fn an_overloaded_node_stays_busy_and_its_queue_stays_short() {
        let (admitted, longest) = overload(0);
        assert!(admitted >= 38_000, "{admitted} of the 40,000 that fit");
        assert!(longest <= 7 * 400, "{longest}");
    }

    #[test]
    fn a_node_that_its_peers_keep_busy_still_serves_its_own_clients() {
        assert_eq!(overload(401).0, 25_000);
    }

    #[test]
    fn the_door_closes_as_requests_wait_for_credit() {
        let idle = Worked {
            pieces: 0,
            is_behind: false,
        };
        assert_eq!([0, 200, 9000].map(|it| room(idle, it)), [256, 56, 0]);
    }
}
