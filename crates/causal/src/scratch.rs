//! Room for the tables that a pass over a row needs. A `SmallVec` that is large enough would be copied as it is made.

const FEW: usize = 48;
const ON_THE_STACK: usize = 192;

/// Runs `work` with so many copies of a number.
#[inline(always)]
pub(crate) fn with_table<R>(length: usize, number: u32, work: impl FnOnce(&mut [u32]) -> R) -> R {
    let (mut few, mut short, mut long);
    work(match length {
        ..=FEW => {
            few = [number; FEW];
            &mut few[..length]
        }
        _ if length <= ON_THE_STACK => {
            short = [number; ON_THE_STACK];
            &mut short[..length]
        }
        _ => {
            long = vec![number; length];
            &mut long
        }
    })
}

/// Reads something from each cache line at the start of a list, and from its last.
#[inline(always)]
pub(crate) fn touch<T>(list: &[T], read: impl Fn(&T) -> u64) -> u64 {
    const LINE: usize = 64;
    const MOST_LINES: usize = 12;
    let step = (LINE / size_of::<T>()).max(1);
    let (mut sum, mut place) = (list.last().map_or(0, &read), 0);
    while place < list.len().min(MOST_LINES * step) {
        sum ^= read(&list[place]);
        place += step;
    }
    sum
}
