//! Keeping a line's details readable by any JSON parser.
//!
//! They are stored as the client wrote them, and go into the answer as they are. JSON's grammar allows more than strict
//! parsers do, so one line could otherwise make its whole cart unreadable.

use std::borrow::Cow;

use serde::de::{self, DeserializeSeed};
use serde_json::json;
use serde_json::value::{RawValue, to_raw_value};

use crate::check::Wrong;

/// An answer puts details up to three levels down, and some parsers stop at 64.
const MAX_LEVELS: usize = 60;

pub fn check(json: &str) -> Result<(), Wrong> {
    let mut parser = serde_json::Deserializer::from_str(json);
    Levels(MAX_LEVELS).deserialize(&mut parser).map_err(|error| Wrong::Syntax(format!(
        "details may have no half of a surrogate pair, no number beyond a 64-bit float, and at most \
         {MAX_LEVELS} levels: {error}"
    )))
}

/// Earlier versions stored details without that check. Those that fail it are shown as text.
pub fn shown(stored: &[u8]) -> Option<Cow<'_, RawValue>> {
    let details: &RawValue = serde_json::from_slice(stored).ok()?;
    match check(details.get()) {
        Ok(()) => Some(Cow::Borrowed(details)),
        Err(_) => to_raw_value(&json!({"unparsable": details.get()}))
            .ok()
            .map(Cow::Owned),
    }
}

/// Reads any value that has at most so many levels, and keeps nothing of it.
#[derive(Clone, Copy)]
struct Levels(usize);

impl Levels {
    fn inner<E: de::Error>(self) -> Result<Self, E> {
        self.0
            .checked_sub(1)
            .map(Self)
            .ok_or_else(|| E::custom("too many levels"))
    }
}

impl<'de> DeserializeSeed<'de> for Levels {
    type Value = ();

    fn deserialize<D: de::Deserializer<'de>>(self, parser: D) -> Result<(), D::Error> {
        parser.deserialize_any(self)
    }
}

impl<'de> de::Visitor<'de> for Levels {
    type Value = ();

    fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("any value")
    }

    fn visit_unit<E>(self) -> Result<(), E> {
        Ok(())
    }

    fn visit_bool<E>(self, _: bool) -> Result<(), E> {
        Ok(())
    }

    fn visit_i64<E>(self, _: i64) -> Result<(), E> {
        Ok(())
    }

    fn visit_u64<E>(self, _: u64) -> Result<(), E> {
        Ok(())
    }

    fn visit_f64<E>(self, _: f64) -> Result<(), E> {
        Ok(())
    }

    fn visit_str<E>(self, _: &str) -> Result<(), E> {
        Ok(())
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, mut array: A) -> Result<(), A::Error> {
        let inner = self.inner()?;
        while array.next_element_seed(inner)?.is_some() {}
        Ok(())
    }

    fn visit_map<A: de::MapAccess<'de>>(self, mut object: A) -> Result<(), A::Error> {
        let inner = self.inner()?;
        while object.next_entry_seed(inner, inner)?.is_some() {}
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stored_details_that_a_strict_parser_refuses_are_shown_as_text() {
        let deep = format!(r#"{{"a":{}{}}}"#, "[".repeat(200), "]".repeat(200));
        for stored in [r#"{"note":"\ud83d"}"#, r#"{"cents":1e999}"#, &deep] {
            let shown = shown(stored.as_bytes()).unwrap();
            let parsed: serde_json::Value = serde_json::from_str(shown.get()).unwrap();
            assert_eq!(parsed, json!({"unparsable": stored}));
        }
        let ordinary = r#"{"cents": 8.990, "gift": [true, null, -1]}"#;
        assert_eq!(shown(ordinary.as_bytes()).unwrap().get(), ordinary);
    }
}
