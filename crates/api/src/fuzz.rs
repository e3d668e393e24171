//! The decoders with no node behind them, for fuzzers. None may panic, whatever it is given.

use cartwheel_causal::Signer;
use cartwheel_ring::{Key, Space};
use cartwheel_runtime::ContextKeys;

use crate::check::Checker;
use crate::{http, redis};

pub(crate) fn checker() -> Checker {
    Checker {
        keys: ContextKeys::new(Signer::new([7; 32])),
        replicas: std::sync::Arc::new(3.into()),
    }
}

/// Takes `bytes` for a whole request, for a query, for a path and for the body of a cart write. Says whether
/// the body was right.
pub fn http_request(bytes: &[u8]) -> bool {
    let (checker, text) = (checker(), String::from_utf8_lossy(bytes));
    let key = Key::new(Space::Cart, b"alice").expect("it is short");
    let _ = http::Plain::parse(bytes).map(|plain| plain.request(&checker));
    let _ = http::key_in(Space::Cart, &text);
    let _ = http::Query::parse(&checker, &text).and_then(|query| query.read(&checker, key.clone()));
    http::decode_write(&checker, key, bytes, None, None).is_ok()
}

/// Takes `bytes` for all that a Redis connection sent. Says how many right commands it began with.
pub fn redis_stream(mut bytes: &[u8]) -> usize {
    let (checker, mut right) = (checker(), 0);
    while let Ok(frame) = redis::Frame::parse(bytes, redis::Limits::AUTHENTICATED) {
        bytes = &bytes[frame.length..];
        let spec = frame.words.first().and_then(|name| redis::Spec::find(name));
        right +=
            usize::from(spec.is_some_and(|spec| spec.parse(&checker, &frame.words[1..]).is_ok()));
    }
    right
}
