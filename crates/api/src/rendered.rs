//! The replies that were made lately from large rows, so that a busy cart is rendered and signed once for each change.
//!
//! The node gives all reads of an unchanged row the same allocation, so that is what a reply is known by. It is kept only weakly.

use std::sync::{Arc, Mutex, Weak};

use bytes::Bytes;
use cartwheel_causal::{Row, Timestamp};
use cartwheel_commands::Protocol;
use cartwheel_protocol::Found;
use cartwheel_ring::Key;

/// How many replies are kept of up to so many bytes. Each kind takes at most 4 MiB. A cart whose owner is behind has long ones.
const SHELVES: [(usize, usize); 2] = [(512, 8 << 10), (16, 256 << 10)];
/// A smaller row is rendered about as quickly as its reply is kept.
const LEAST_RUNS: usize = 8;
const RUN_BYTES: usize = 32;

/// All that a reply depends on, beside the key and what its read found.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Form {
    Hash(Protocol),
    /// With the [generation](cartwheel_runtime::ContextKeys::generation) of the key that signs it.
    Contents {
        signer: u64,
        next_end: Option<Timestamp>,
    },
    Json {
        signer: u64,
        next_end: Option<Timestamp>,
        expires_at: Option<i64>,
        unheard: usize,
    },
}

pub struct Rendered([Box<[Mutex<Option<Entry>>]>; SHELVES.len()]);

struct Entry {
    row: Weak<Row>,
    key: Key,
    form: Form,
    degraded: bool,
    records: Bytes,
    spent: Option<Arc<Row>>,
    bytes: Vec<u8>,
}

impl Default for Rendered {
    fn default() -> Self {
        Self(SHELVES.map(|(places, _)| (0..places).map(|_| Mutex::default()).collect()))
    }
}

impl Rendered {
    /// Writes what `render` would.
    pub fn write<Out: AsMut<Vec<u8>>>(
        &self,
        (key, found, form): (&Key, &Found, Form),
        reply: &mut Out,
        render: impl FnOnce(&mut Out),
    ) {
        if found.decoded.run_count() < LEAST_RUNS {
            return render(reply);
        }
        let place_on = |shelf: usize| {
            let places = &self.0[shelf];
            (places[key.table_hash() as usize % places.len()].lock()).unwrap()
        };
        let is_its = |it: &&Entry| {
            it.row.as_ptr() == Arc::as_ptr(&found.decoded)
                && (it.form, it.degraded) == (form, found.degraded)
                && it.records.iter().eq(&found.records)
                && it.spent == found.spent
                && it.key == *key
        };
        for shelf in 0..SHELVES.len() {
            if let Some(entry) = place_on(shelf).as_ref().filter(is_its) {
                return reply.as_mut().extend_from_slice(&entry.bytes);
            }
        }
        let start = reply.as_mut().len();
        render(reply);
        let made = &reply.as_mut()[start..];
        let spent_runs = found.spent.as_ref().map_or(0, |it| it.run_count());
        let size = made.len() + found.records.len() + spent_runs * RUN_BYTES;
        if let Some(shelf) = SHELVES.iter().position(|(_, most)| size <= *most) {
            let mut place = place_on(shelf);
            let mut bytes = place.take().map(|it| it.bytes).unwrap_or_default();
            bytes.clear();
            bytes.reserve_exact(made.len().next_power_of_two());
            bytes.extend_from_slice(made);
            let (row, key) = (Arc::downgrade(&found.decoded), key.clone());
            *place = Some(Entry {
                row,
                key,
                form,
                degraded: found.degraded,
                records: found.records.clone(),
                spent: found.spent.clone(),
                bytes,
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use cartwheel_causal::{Lane, Span};
    use cartwheel_commands::Reply;
    use cartwheel_ring::Space;

    use super::*;
    use crate::own_writes::tests::degraded_read;

    const HASH: Form = Form::Hash(Protocol::Resp2);

    fn line(number: u64) -> Row {
        let (lane, start, end) = (Lane(1 << 40), number, number + 1);
        Row::live(&number.to_be_bytes(), Span { lane, start, end })
    }

    /// Whether it had to be rendered.
    fn renders(cache: &Rendered, name: &str, found: &Found, form: Form) -> bool {
        let key = Key::new(Space::Cart, name.as_bytes()).unwrap();
        let (mut reply, mut has_rendered) = (Reply::new(Protocol::Resp2), false);
        reply.status("earlier");
        cache.write((&key, found, form), &mut reply, |reply| {
            has_rendered = true;
            reply.status(name);
        });
        assert_eq!(reply.bytes, format!("+earlier\r\n+{name}\r\n").as_bytes());
        has_rendered
    }

    #[test]
    fn a_reply_is_used_again_only_if_nothing_that_it_depends_on_has_changed() {
        let row = Row::merge_all(&mut Vec::from_iter((0..LEAST_RUNS as u64).map(line)));
        let (cache, mut found) = (Rendered::default(), degraded_read());
        found.decoded = row.into();
        let changes: [fn(&mut Found); 6] = [
            |_| {},
            |it| Arc::make_mut(&mut it.decoded).merge_in(&line(99)),
            |it| it.degraded = !it.degraded,
            |it| it.records = "receipt".into(),
            |it| it.spent = Some(line(1).into()),
            |it| it.spent = Some(line(2).into()),
        ];
        for change in changes {
            change(&mut found);
            assert!(renders(&cache, "a", &found, HASH) && !renders(&cache, "a", &found, HASH));
        }
        for (signer, next_end) in [(0, None), (1, None), (1, Some(Timestamp(1)))] {
            assert!(renders(
                &cache,
                "a",
                &found,
                Form::Contents { signer, next_end }
            ));
        }
        let mut names = (0..2 * SHELVES[0].0).map(|it| it.to_string());
        assert!(names.all(|it| renders(&cache, &it, &found, HASH)));
    }

    #[test]
    fn a_long_reply_is_rendered_once_too() {
        let row = Row::merge_all(&mut Vec::from_iter((0..LEAST_RUNS as u64).map(line)));
        let (cache, mut found) = (Rendered::default(), degraded_read());
        found.decoded = row.into();
        let key = Key::new(Space::Cart, b"hot").unwrap();
        let renderings = |length: usize| {
            let (found, mut count) = (found.clone(), 0);
            let form = Form::Contents {
                signer: length as u64,
                next_end: None,
            };
            for _ in 0..3 {
                let mut reply = Vec::new();
                cache.write((&key, &found, form), &mut reply, |reply| {
                    count += 1;
                    reply.resize(length, 7);
                });
                assert_eq!(reply, vec![7; length]);
            }
            count
        };
        assert_eq!([100, 9000, 200_000, 300_000].map(renderings), [1, 1, 1, 3]);
    }
}
