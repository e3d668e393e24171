//! The standard headers that change what a write means.
//!
//! Cartwheel honours none of them. To ignore one would store something else than the client asked for, so a write that
//! has one is refused.

use axum::http::{Request, StatusCode};

use super::Problem;

/// Why a write cannot have this header, if it cannot.
pub fn objection(name: &str, value: &[u8]) -> Option<Problem> {
    let is = |known: &str| name.eq_ignore_ascii_case(known);
    let (status, advice) = match () {
        // Not 412, which would say that the condition was tested, and so that the key exists or has changed.
        () if is("if-match") || is("if-none-match") || is("if-unmodified-since") => (
            StatusCode::BAD_REQUEST,
            "there are no conditional writes, but a write replaces only what its context saw",
        ),
        () if is("content-range") => (StatusCode::BAD_REQUEST, "send the whole value"),
        () if is("content-encoding") && !value.eq_ignore_ascii_case(b"identity") => (
            StatusCode::UNSUPPORTED_MEDIA_TYPE,
            "send the body as it is to be stored",
        ),
        () if is("transfer-encoding") && !value.eq_ignore_ascii_case(b"chunked") => (
            StatusCode::BAD_REQUEST,
            "send the body plain, or only chunked",
        ),
        () => return None,
    };
    let detail = format!("a write cannot have this {name} header; {advice}");
    Some(Problem::new(status, detail))
}

pub fn check<B>(request: &Request<B>) -> Result<(), Problem> {
    if request.method().is_safe() {
        return Ok(());
    }
    (request.headers().iter())
        .find_map(|(name, value)| objection(name.as_str(), value.as_bytes()))
        .map_or(Ok(()), Err)
}
