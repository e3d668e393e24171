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
