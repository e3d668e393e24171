//! The replies that were made lately from large rows, so that a busy cart is rendered and signed once for each change.
//!
//! The node gives all reads of an unchanged row the same allocation, so that is what a reply is known by. It is kept only weakly.

use std::sync::{Arc, Mutex, Weak};

use bytes::Bytes;
use cartwheel_causal::{Row, Timestamp};
use cartwheel_commands::Protocol;
use cartwheel_protocol::Found;
use cartwheel_ring::Key;

/// Together these bound it to 4 MiB.
const PLACES: usize = 512;
const MOST_BYTES: usize = 8 << 10;
/// A smaller row is rendered about as quickly as its reply is kept.
const LEAST_RUNS: usize = 8;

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

pub struct Rendered(Box<[Mutex<Option<Entry>>]>);

struct Entry {
    row: Weak<Row>,
    key: Key,
    form: Form,
    degraded: bool,
    records: Bytes,
    bytes: Vec<u8>,
}

impl Default for Rendered {
    fn default() -> Self {
        Self((0..PLACES).map(|_| Mutex::default()).collect())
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
        if found.spent.is_some() || found.decoded.run_count() < LEAST_RUNS {
            return render(reply);
        }
        let mut place = self.0[key.table_hash() as usize % PLACES].lock().unwrap();
        let is_its = |it: &&Entry| {
            it.row.as_ptr() == Arc::as_ptr(&found.decoded)
                && (it.form, it.degraded) == (form, found.degraded)
                && it.records.iter().eq(&found.records)
                && it.key == *key
        };
        if let Some(entry) = place.as_ref().filter(is_its) {
            return reply.as_mut().extend_from_slice(&entry.bytes);
        }
        let start = reply.as_mut().len();
        render(reply);
        let made = &reply.as_mut()[start..];
        if made.len() + found.records.len() <= MOST_BYTES {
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
        let changes: [fn(&mut Found); 4] = [
            |_| {},
            |it| Arc::make_mut(&mut it.decoded).merge_in(&line(99)),
            |it| it.degraded = !it.degraded,
            |it| it.records = "receipt".into(),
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
        let mut names = (0..2 * PLACES).map(|it| it.to_string());
        assert!(names.all(|it| renders(&cache, &it, &found, HASH)));
    }
}
