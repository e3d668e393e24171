//! Most peers only ever use the quick track, by datagram. So the others take no memory and no time until they are used.

use std::ops::{Index, IndexMut};

/// What is kept for a track or a way.
pub(crate) trait Blank: Clone + 'static {
    /// As it is before its first use.
    fn blank(index: usize) -> &'static Self;
}

/// An array by track or by way, which holds only the entries up to the last that has been changed.
#[derive(Clone)]
pub(crate) struct Sparse<T> {
    first: T,
    rest: Vec<T>,
}

impl<T> Sparse<T> {
    /// All that follow these are blank.
    pub fn used(&self) -> impl Iterator<Item = &T> {
        std::iter::once(&self.first).chain(&self.rest)
    }

    pub fn is_used(&self, index: usize) -> bool {
        index <= self.rest.len()
    }
}

impl<T: Blank> Default for Sparse<T> {
    fn default() -> Self {
        Self {
            first: T::blank(0).clone(),
            rest: Vec::new(),
        }
    }
}

impl<T: Blank> Index<usize> for Sparse<T> {
    type Output = T;

    fn index(&self, index: usize) -> &T {
        match index {
            0 => &self.first,
            _ => self.rest.get(index - 1).unwrap_or_else(|| T::blank(index)),
        }
    }
}

impl<T: Blank> IndexMut<usize> for Sparse<T> {
    fn index_mut(&mut self, index: usize) -> &mut T {
        if !self.is_used(index) {
            let blanks = (self.rest.len() + 1..index + 1).map(T::blank);
            self.rest.reserve_exact(blanks.len());
            self.rest.extend(blanks.cloned());
        }
        match index {
            0 => &mut self.first,
            _ => &mut self.rest[index - 1],
        }
    }
}
