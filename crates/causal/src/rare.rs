//! A part that most rows lack. It takes one word, which keeps a [`Row`](crate::Row) small enough to be moved without a call.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::Deref;

pub(crate) trait MostlyEmpty: Default + PartialEq + 'static {
    fn empty() -> &'static Self;
}

/// It has no box if it is empty.
#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct Rare<T>(Option<Box<T>>);

impl<T: MostlyEmpty> Rare<T> {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    pub fn take(&mut self) -> T {
        self.0.take().map_or_else(T::default, |it| *it)
    }
}

impl<T: MostlyEmpty> From<T> for Rare<T> {
    fn from(value: T) -> Self {
        Self((value != *T::empty()).then(|| value.into()))
    }
}

impl<T: MostlyEmpty> Deref for Rare<T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        self.0.as_deref().unwrap_or(T::empty())
    }
}

impl<T: MostlyEmpty + Hash> Hash for Rare<T> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (**self).hash(hasher);
    }
}

impl<T: MostlyEmpty + fmt::Debug> fmt::Debug for Rare<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        (**self).fmt(f)
    }
}
