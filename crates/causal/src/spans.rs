//! Lists that give dots a value, as a row's runs and its stamps do. The spans are in order, and two that touch have different values.
//!
//! Looking up or changing a few dots costs the logarithm of the list's length, and at most a move of its tail.

use smallvec::SmallVec;

use crate::{Dot, Span};

/// So many edits are sooner made one by one than by copying the list.
const FEW_EDITS: usize = 6;

/// Dots with one value.
pub(crate) trait Entry: Copy {
    type Value: Copy + PartialEq;

    fn of(span: Span, value: Self::Value) -> Self;
    fn span(&self) -> Span;
    fn value(&self) -> &Self::Value;
}

/// New values for some dots, in their order. `None` takes them out of the list.
pub(crate) type Edits<T> = SmallVec<[(Span, Option<<T as Entry>::Value>); 4]>;

/// Looks up spans that come in order.
pub(crate) struct Cursor<'a, T>(pub &'a [T]);

impl<'a, T: Entry> Cursor<'a, T> {
    /// Takes off the front of `rest` the dots that have the value of its first.
    #[inline(always)]
    pub fn split_off(&mut self, rest: &mut Span) -> Option<(Span, Option<&'a T::Value>)> {
        if rest.start == rest.end {
            return None;
        }
        self.skip_to(rest.first());
        let (end, value) = match self.0.first().filter(|it| it.span().lane == rest.lane) {
            Some(next) if next.span().start <= rest.start => (next.span().end, Some(next.value())),
            Some(next) => (next.span().start, None),
            None => (rest.end, None),
        };
        let end = end.min(rest.end);
        let part = Span { end, ..*rest };
        rest.start = end;
        Some((part, value))
    }

    /// The next span is mostly in the first entry or the second.
    #[inline(always)]
    fn skip_to(&mut self, dot: Dot) {
        let is_before = |it: &T| it.span().bound() <= dot;
        if self.0.first().is_some_and(is_before) {
            self.0 = &self.0[1..];
            if self.0.first().is_some_and(is_before) {
                self.0 = &self.0[self.0.partition_point(is_before)..];
            }
        }
    }
}

/// Appends dots that come after all of a list's.
#[inline(always)]
pub(crate) fn push<T: Entry>(list: &mut Vec<T>, span: Span, value: T::Value) {
    match list.last_mut() {
        Some(last) if last.span().bound() == span.first() && *last.value() == value => {
            let start = last.span().start;
            *last = T::of(Span { start, ..span }, value);
        }
        _ => list.push(T::of(span, value)),
    }
}

pub(crate) fn edit<T: Entry>(list: &mut Vec<T>, edits: &[(Span, Option<T::Value>)]) {
    if edits.len() <= FEW_EDITS {
        // An allocator takes longer to move a block than to give one and take another back.
        if !edits.is_empty()
            && list.len() == list.capacity()
            && edits.iter().any(|it| it.1.is_some())
        {
            *list = with_room(list, list.len() / 2 + 2);
        }
        return (edits.iter().rev()).for_each(|(span, value)| set(list, *span, *value));
    }
    let mut edited = Vec::with_capacity(list.len() + edits.len());
    let (mut rest, mut from) = (&list[..], Dot::FIRST);
    for edit in edits.iter().map(Some).chain([None]) {
        let until = edit.map(|it| it.0.first());
        while let Some(next) = rest.first() {
            if let Some(kept) = next.span().within(from, until) {
                push(&mut edited, kept, *next.value());
            }
            if until.is_some_and(|until| until < next.span().bound()) {
                break;
            }
            rest = &rest[1..];
        }
        if let Some((span, value)) = edit {
            value.iter().for_each(|it| push(&mut edited, *span, *it));
            from = span.bound();
        }
    }
    *list = edited;
}

fn set<T: Entry>(list: &mut Vec<T>, mut span: Span, value: Option<T::Value>) {
    let from = list.partition_point(|it| it.span().bound() < span.first());
    let touched = (list[from..].iter()).take_while(|it| it.span().first() <= span.bound());
    let (mut next, until) = (from, from + touched.count());
    let old = &list[from..until];
    let mut before = old.first().filter(|it| it.span().start < span.start);
    let mut after = old.last().filter(|it| span.end < it.span().end);
    let is_joined = |it: &mut &T| value.as_ref() == Some(it.value());
    (span.start, span.end) = (
        (before.take_if(is_joined)).map_or(span.start, |it| it.span().start),
        (after.take_if(is_joined)).map_or(span.end, |it| it.span().end),
    );
    let part = |it: &T, start, end| T::of(Span { start, end, ..span }, *it.value());
    let before = before.map(|it| part(it, it.span().start, span.start));
    let after = after.map(|it| part(it, span.end, it.span().end));
    let mut put = |new: T| {
        match next < until {
            true => list[next] = new,
            false => list.insert(next, new),
        }
        next += 1;
    };
    before.into_iter().for_each(&mut put);
    value.into_iter().for_each(|it| put(T::of(span, it)));
    after.into_iter().for_each(&mut put);
    if next < until {
        list.drain(next..until);
    }
}

/// A copy with room for so many more.
pub(crate) fn with_room<T: Entry>(list: &[T], more: usize) -> Vec<T> {
    let mut copy = Vec::with_capacity(list.len() + more);
    copy.extend_from_slice(list);
    copy
}
