//! The parts of a request: its key, its query, its headers and its body.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::FromRequestParts;
use axum::http::HeaderMap;
use axum::http::request::Parts;
use bytes::Bytes;
use cartwheel_causal::PageCursor;
use cartwheel_protocol::Read;
use cartwheel_ring::{Key, Space};
use serde::de::DeserializeOwned;

use super::Problem;
use crate::check::{self, Checker, Wrong};
use crate::listener::Shared;

/// The last segment of the path. The framework's own extractor would refuse a key that is not UTF-8.
pub struct CartKey(pub Key);
pub struct ObjectKey(pub Key);
/// The cart in the segment before the last.
pub struct ParentKey(pub Key);

impl<S: Sync> FromRequestParts<S> for ParentKey {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        Ok(Self(key_in(
            Space::Cart,
            parts.uri.path().rsplit('/').nth(1).unwrap_or_default(),
        )?))
    }
}

impl<S: Sync> FromRequestParts<S> for CartKey {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        Ok(Self(key_in(Space::Cart, parts.uri.path())?))
    }
}

impl<S: Sync> FromRequestParts<S> for ObjectKey {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        Ok(Self(key_in(Space::Object, parts.uri.path())?))
    }
}

pub fn key_in(space: Space, path: &str) -> Result<Key, Wrong> {
    let encoded = path.rsplit_once('/').map_or(path, |(_, last)| last);
    let is_escape = |rest: &str| rest.bytes().take(2).filter(u8::is_ascii_hexdigit).count() == 2;
    if !encoded.split('%').skip(1).all(is_escape) {
        return Err(Wrong::Syntax(
            "the key is not percent-encoded; write a percent sign as %25".into(),
        ));
    }
    let name = std::borrow::Cow::from(percent_encoding::percent_decode_str(encoded));
    Ok(Key::new(space, &name)?)
}

/// One set of parameters for all requests, so that a client can add the same quorums to each.
#[derive(Clone, Default)]
pub struct Query {
    r: Option<usize>,
    pub w: Option<usize>,
    // Gains an error in place of an answer that may lack saved writes; how many more reads then fail was not measured.
    // Off because reads then fail in a data center that is cut off. Turn it on where a wrong cart costs more than none,
    // as at checkout. See journal/bugs/reads-miss-degraded-writes.md.
    pub strict: Option<bool>,
    pub after: Vec<String>,
    page: Option<PageCursor>,
}

impl Query {
    pub fn parse(checker: &Checker, text: &str) -> Result<Self, Wrong> {
        let mut query = Self::default();
        for (name, value) in form_urlencoded::parse(text.as_bytes()) {
            let is_repeated = match &*name {
                "r" => query
                    .r
                    .replace(checker.quorum('r', value.as_bytes())?)
                    .is_some(),
                "w" => query
                    .w
                    .replace(checker.quorum('w', value.as_bytes())?)
                    .is_some(),
                "page" if value.is_empty() => false,
                "page" => query
                    .page
                    .replace(check::decode_page(value.as_bytes())?)
                    .is_some(),
                "strict" => {
                    let strict = value.to_ascii_lowercase().parse();
                    let strict =
                        strict.map_err(|_| Wrong::Syntax("strict must be true or false".into()));
                    query.strict.replace(strict?).is_some()
                }
                "after" => {
                    query.after.push(value.into_owned());
                    false
                }
                // A misspelt `strict` must not pass in silence.
                _ => {
                    return Err(Wrong::Syntax(format!(
                        "{name:.40} is no parameter; use r, w, strict, after or page"
                    )));
                }
            };
            if is_repeated {
                return Err(Wrong::Syntax(format!("give {name} only once")));
            }
        }
        Ok(query)
    }

    pub fn read(self, checker: &Checker, key: Key) -> Result<Read, Wrong> {
        if self.page.is_some() && key.space() == Space::Cart {
            return Err(Wrong::Syntax("a cart has no pages; leave out page".into()));
        }
        let (after, page) = (
            checker.after(&key, &self.after)?,
            self.page.unwrap_or(PageCursor::FIRST),
        );
        Ok(Read {
            r: self.r,
            strict: self.strict == Some(true),
            after,
            page,
            ..Read::of(key)
        })
    }
}

impl FromRequestParts<Arc<Shared>> for Query {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, shared: &Arc<Shared>) -> Result<Self, Problem> {
        Ok(Self::parse(
            &shared.store.checker,
            parts.uri.query().unwrap_or_default(),
        )?)
    }
}

pub const IDEMPOTENCY_KEY: &str = "idempotency-key";

pub fn header<'a>(headers: &'a HeaderMap, name: &'static str) -> Result<Option<&'a [u8]>, Wrong> {
    let mut values = headers.get_all(name).iter();
    match (values.next(), values.next()) {
        (value, None) => Ok(value.map(|value| value.as_bytes())),
        _ => Err(Wrong::Syntax(format!("give the {name} header only once"))),
    }
}

/// The error shows the `example`.
pub fn json<T: DeserializeOwned>(body: &[u8], example: &str) -> Result<T, Wrong> {
    serde_json::from_slice(body).map_err(|error| {
        Wrong::Syntax(format!(
            "{:.300}; a body looks like {example}",
            error.to_string()
        ))
    })
}

/// `None` for no body, or `null`.
pub fn optional_json<T: DeserializeOwned>(body: &[u8], example: &str) -> Result<Option<T>, Wrong> {
    match body.trim_ascii() {
        [] => Ok(None),
        body => json(body, example),
    }
}

/// The body, whatever its Content-Type. By now it is in memory, and no larger than it may be.
pub async fn body(body: Body) -> Bytes {
    axum::body::to_bytes(body, usize::MAX)
        .await
        .expect("a body in memory cannot fail")
}
