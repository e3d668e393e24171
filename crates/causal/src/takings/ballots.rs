//! How the attempts at one checkout agree on its lines. It is Paxos, with the cart's owners for acceptors and its records for their state.
//!
//! An attempt saves a **bid** on a majority and reads the cart back. If its bid leads, it saves a **verdict** under the same ballot, with
//! the lines of the leading verdict if there is one. A verdict **holds** once it is on a majority, and a later read shows that it still
//! leads. Every verdict that can outrank it then has the same lines, so a late write changes nothing.
//!
//! Bids and verdicts hide nothing, since either may yet lose. They **reserve** their lines, which merges and other checkouts then leave.
//!
//! No record replaces another. A clear could spread the end of the old one without the new one.

use super::{Comparison, HIDING_TAG, TWINS, Taking, encode, listing, until};
use crate::{Change, Dots, Row, Span, TAKINGS_FIELD, Timestamp};

const IS_VERDICT: u8 = 1;
const IS_IN_DOUBT: u8 = 2;

/// The rank of a bid or a verdict among those of its request.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ballot {
    pub round: u8,
    /// Each attempt draws its own.
    pub attempt: u64,
    pub is_verdict: bool,
    /// Another request may have one of the lines.
    pub is_in_doubt: bool,
}

impl Ballot {
    pub(super) fn encode(self, out: &mut Vec<u8>) {
        out.push(self.round);
        out.extend(self.attempt.to_be_bytes());
        out.push(u8::from(self.is_verdict) * IS_VERDICT + u8::from(self.is_in_doubt) * IS_IN_DOUBT);
    }

    pub(super) fn decode(stored: &[u8]) -> Option<(Self, &[u8])> {
        let (round, rest) = stored.split_first()?;
        let (attempt, rest) = rest.split_first_chunk()?;
        let (flags, rest) = rest.split_first()?;
        let ballot = Self {
            round: *round,
            attempt: u64::from_be_bytes(*attempt),
            is_verdict: flags & IS_VERDICT != 0,
            is_in_doubt: flags & IS_IN_DOUBT != 0,
        };
        Some((ballot, rest))
    }
}

/// How far the attempts at a request have got.
pub struct Standing {
    /// The lines that are the request's.
    pub lines: Row,
    /// The change that saves its records again.
    pub records: Change,
    /// The highest ballot.
    pub lead: Option<Ballot>,
    /// A client may have been given the lines.
    pub is_decided: bool,
    /// The dots of all its bids, as dead.
    pub bid_for: Row,
    /// A ballot says so, or two answers may have differed.
    pub is_in_doubt: bool,
    /// All its ballots are one attempt's.
    pub has_one_attempt: bool,
    pub has_verdict: bool,
    /// It reserves more than its leading verdict has, so a rival cannot go by that.
    pub has_open_bids: bool,
}

/// Another checkout of the same cart.
pub struct Rival<'a> {
    pub request: &'a [u8; 16],
    pub is_decided: bool,
    pub has_answer: bool,
    /// The dots that it hides or reserves, as dead.
    pub held: Row,
    /// Those that may be in one of its answers.
    pub answered: Row,
}

impl<'a> Taking<'a> {
    /// `cart` must be as it is stored, since hiding drops aliases.
    pub fn standing(cart: &'a Row, request: &[u8; 16]) -> Option<Standing> {
        let attempts = Vec::from_iter(Self::all_in(cart).filter(|it| it.request == request));
        attempts.first()?;
        let first = attempts
            .iter()
            .find_map(|it| it.ballot)
            .map(|it| it.attempt);
        let is_decided = Self::deciding(&attempts).next().is_some();
        let bid = attempts
            .iter()
            .max_by_key(|it| it.ballot)
            .filter(|_| !is_decided);
        let counted = Self::deciding(&attempts).chain(bid);
        let Comparison { all, doubtful } = Self::compare(counted, &attempts, &Self::twins_in(cart));
        let records = (cart.assignments(TAKINGS_FIELD))
            .filter(|(dots, _)| attempts.iter().any(|it| it.dots == *dots))
            .map(|(dots, stored)| Row::assigning(TAKINGS_FIELD, stored, dots));
        let ballots = || attempts.iter().map(|it| it.ballot);
        let reserved = Row::of_dead(&Self::reserved_by(&attempts).into_iter().collect());
        Some(Standing {
            lines: all.before(&doubtful).stamped_as_in(&all),
            records: Change::Graft(Row::merge_all(&mut Vec::from_iter(records)).into()),
            lead: Self::lead(cart, request),
            is_decided,
            bid_for: Row::of_dead(&attempts.iter().flat_map(Self::listed).collect()),
            is_in_doubt: !doubtful.is_empty() || ballots().flatten().any(|it| it.is_in_doubt),
            has_one_attempt: ballots().flatten().all(|it| Some(it.attempt) == first),
            has_verdict: ballots().flatten().any(|it| it.is_verdict),
            has_open_bids: !reserved.without(&all).is_empty(),
        })
    }

    /// The request's highest ballot.
    pub fn lead(cart: &'a Row, request: &[u8; 16]) -> Option<Ballot> {
        let attempts = Self::all_in(cart).filter(|it| it.request == request);
        attempts.filter_map(|it| it.ballot).max()
    }

    /// The change that adds a record to those that `cart` has of the request, unless it has one like it. Without a ballot it is an answer.
    pub fn adding(
        cart: &'a Row,
        request: &[u8; 16],
        ballot: Option<Ballot>,
        lines: &Row,
        now: Timestamp,
    ) -> Option<Change> {
        let listed = listing(lines);
        let is_alike = |it: &Self| it.request == request && it.hides && it.listed == listed;
        let alike = Vec::from_iter(Self::all_in(cart).filter(is_alike));
        let spelled_out = Some(lines).filter(|_| alike.iter().all(|it| it.lines.is_empty()));
        let value = encode(
            HIDING_TAG,
            until(now),
            request,
            ballot,
            &listed,
            spelled_out,
        );
        (alike.iter().all(|it| it.ballot != ballot)).then(|| Change::Set {
            field: TAKINGS_FIELD.into(),
            value: value.into(),
        })
    }

    /// The cart's checkouts but one.
    pub fn rivals(cart: &'a Row, own: &[u8; 16]) -> Vec<Rival<'a>> {
        let (all, twins) = (Self::sorted_in(cart), Self::twins_in(cart));
        let others = Self::by_request(&all).filter(|it| ![own, TWINS].contains(&it[0].request));
        Vec::from_iter(others.map(|attempts| {
            let mut answered = Vec::from_iter(Self::deciding(attempts).map(Self::taken));
            let (hidden, _) = Self::hidden_by(attempts, || &twins);
            Rival {
                request: attempts[0].request,
                is_decided: !answered.is_empty(),
                has_answer: Self::answers(attempts).next().is_some(),
                held: Row::of_dead(
                    &hidden
                        .into_iter()
                        .chain(Self::reserved_by(attempts))
                        .collect(),
                ),
                answered: Row::merge_all(&mut answered),
            }
        }))
    }

    /// Until a request has an answer, the dots of every verdict, and of every bid that may yet lead to one. A verdict that leads
    /// may be on too few owners, and a later attempt then takes up another.
    fn reserved_by(attempts: &[Self]) -> Vec<Span> {
        if Self::answers(attempts).next().is_some() {
            return Vec::new();
        }
        let ballots = || attempts.iter().filter_map(|it| it.ballot);
        let is_settled = |bid: Ballot| {
            let is_its = |it: Ballot| (it.round, it.attempt) == (bid.round, bid.attempt);
            !bid.is_verdict && ballots().any(|it| it.is_verdict && is_its(it))
        };
        let open = attempts
            .iter()
            .filter(|it| !it.ballot.is_some_and(is_settled));
        open.flat_map(Self::listed).collect()
    }

    /// Those of a request's records whose lines a client may have been given: every answer, and the leading verdict.
    pub(super) fn deciding(attempts: &[Self]) -> impl Iterator<Item = &Self> {
        let is_verdict = |it: &&Self| it.ballot.is_some_and(|it| it.is_verdict);
        let verdict = (attempts.iter().filter(is_verdict)).max_by_key(|it| it.ballot);
        Self::answers(attempts).chain(verdict)
    }
}

impl Row {
    /// The dots that checkouts under way have reserved, as dead.
    pub(crate) fn reserved_by_takings(&self) -> Self {
        let all = Taking::sorted_in(self);
        let reserved = Dots::from_iter(Taking::by_request(&all).flat_map(Taking::reserved_by));
        self.ending_of(&Self::of_dead(&reserved))
    }

    /// Whether this delta has only a checkout's bids and verdicts.
    pub(crate) fn has_only_ballots(&self) -> bool {
        self.has_line(TAKINGS_FIELD)
            && self.labels.iter().all(|it| it.field == TAKINGS_FIELD)
            && Taking::all_in(self).all(|it| it.ballot.is_some())
    }
}
