//! How the OpenAPI document describes what `extract` reads.
#![expect(dead_code, reason = "these are only ever described")]

use utoipa::IntoParams;

#[derive(IntoParams)]
#[into_params(parameter_in = Path)]
pub struct KeyPath {
    /// 1 to 1,024 bytes of any kind, percent-encoded.
    #[param(min_length = 1, max_length = 1024, example = "alice")]
    key: String,
}

#[derive(IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ReadQuery {
    /// How many owners must answer, at most N. The cluster's R if absent.
    #[param(minimum = 1)]
    r: Option<u32>,
    /// Answer 503 rather than give a degraded answer.
    strict: Option<bool>,
    /// Tokens of writes that the answer must include, or be degraded.
    #[param(max_items = 256)]
    after: Option<Vec<String>>,
}

#[derive(IntoParams)]
#[into_params(parameter_in = Query)]
pub struct WriteQuery {
    /// How many nodes must have the write on disk, at most N. The cluster's W if absent.
    #[param(minimum = 1)]
    w: Option<u32>,
}

#[derive(IntoParams)]
#[into_params(parameter_in = Header)]
pub struct WriteHeaders {
    /// A retry that repeats this within two minutes applies once.
    #[param(
        rename = "Idempotency-Key",
        min_length = 1,
        max_length = 255,
        nullable = false
    )]
    idempotency_key: Option<String>,
}
