//! Errors, as RFC 9457 problem documents.

use std::collections::BTreeMap;

use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE, RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use cartwheel_protocol::Refusal;
use cartwheel_runtime::Stopped;
use serde::Serialize;
use utoipa::openapi::{self, Content, Ref, RefOr, ResponseBuilder};
use utoipa::{IntoResponses, ToSchema};

use crate::check::Wrong;
use crate::merge::Inexact;
use crate::store::Failure;

pub const MEDIA_TYPE: &str = "application/problem+json";

/// An RFC 9457 problem document.
#[derive(Debug, Serialize, ToSchema)]
pub struct Problem {
    r#type: &'static str,
    title: &'static str,
    status: u16,
    /// A word for the cause, which keeps its meaning in later releases. They may add others.
    code: &'static str,
    /// What went wrong, and what to do about it.
    detail: String,
}

impl Problem {
    pub fn new(status: StatusCode, detail: impl ToString) -> Self {
        let title = status.canonical_reason().unwrap_or("Error");
        Self {
            r#type: "about:blank",
            title,
            status: status.as_u16(),
            code: code_of_status(status),
            detail: detail.to_string(),
        }
    }

    /// The failure of a request that counts once however often it is sent, which clients may therefore repeat unasked.
    pub(super) fn of_repeatable(failure: Failure) -> Self {
        let problem = Self::from(failure);
        match problem.status() {
            StatusCode::GATEWAY_TIMEOUT => Self {
                code: problem.code,
                ..Self::new(StatusCode::SERVICE_UNAVAILABLE, problem.detail)
            },
            _ => problem,
        }
    }

    pub(super) fn status(&self) -> StatusCode {
        StatusCode::from_u16(self.status).expect("it was made from one")
    }

    pub(super) fn to_json(&self) -> String {
        serde_json::to_string(self).expect("a problem is plain data")
    }
}

impl From<Wrong> for Problem {
    fn from(wrong: Wrong) -> Self {
        Failure::from(wrong).into()
    }
}

impl From<Stopped> for Problem {
    fn from(stopped: Stopped) -> Self {
        Self {
            code: "stopping",
            ..Self::new(StatusCode::SERVICE_UNAVAILABLE, stopped)
        }
    }
}

impl From<Failure> for Problem {
    fn from(failure: Failure) -> Self {
        let status = match failure {
            Failure::Wrong(Wrong::LargeValue) | Failure::Refused(Refusal::CartFull { .. }) => {
                StatusCode::PAYLOAD_TOO_LARGE
            }
            Failure::Wrong(_) | Failure::Abandoned | Failure::ReadsTooMuch => {
                StatusCode::BAD_REQUEST
            }
            Failure::Refused(Refusal::IdempotencyKeyReused) => StatusCode::UNPROCESSABLE_ENTITY,
            Failure::Inexact(Inexact::Contested) | Failure::WatchedKeyChanged => {
                StatusCode::CONFLICT
            }
            // Stock clients take a 503 to mean that nothing was done, and send the request again.
            Failure::Refused(Refusal::Unconfirmed { .. })
            | Failure::Inexact(Inexact::HalfDone)
            | Failure::WriteStopped
            | Failure::PartlyApplied
            | Failure::RenewedLate => StatusCode::GATEWAY_TIMEOUT,
            Failure::Refused(_)
            | Failure::Inexact(_)
            | Failure::CannotList
            | Failure::MayBeStale
            | Failure::Backlogged
            | Failure::MayLackOwnWrite
            | Failure::Overtaken
            | Failure::TurnedAway
            | Failure::AmidUnsavedWrites
            | Failure::ReadStopped => StatusCode::SERVICE_UNAVAILABLE,
        };
        Self {
            code: code_of_failure(&failure).unwrap_or(code_of_status(status)),
            ..Self::new(status, failure)
        }
    }
}

fn code_of_status(status: StatusCode) -> &'static str {
    match status.as_u16() {
        401 => "unauthenticated",
        403 => "forbidden",
        404 => "not_found",
        405 => "method_not_allowed",
        408 => "request_timeout",
        409 => "conflict",
        410 => "cursor_too_old",
        413 => "too_large",
        415 => "unsupported_encoding",
        421 => "wrong_cluster",
        422 => "idempotency_key_reused",
        504 => "unconfirmed",
        500.. => "unavailable",
        _ => "bad_request",
    }
}

/// `None` if its status says as much.
fn code_of_failure(failure: &Failure) -> Option<&'static str> {
    Some(match failure {
        Failure::Wrong(Wrong::NoContext) => "context_required",
        Failure::Wrong(Wrong::Context(_)) => "invalid_context",
        Failure::Wrong(Wrong::Token(_)) => "invalid_token",
        Failure::Wrong(Wrong::Quantity { .. }) => "invalid_quantity",
        Failure::Wrong(Wrong::NeedsUpgrade(_)) => "upgrade_unfinished",
        Failure::Refused(Refusal::CartFull { .. }) => "cart_full",
        Failure::Refused(Refusal::OnlyAString | Refusal::NotANumber) => "wrong_type",
        Failure::Refused(Refusal::OnlyDegraded)
        | Failure::Inexact(
            Inexact::OwnerMissing
            | Inexact::ShopperUnread
            | Inexact::SharedLineInDoubt
            | Inexact::BeingMerged,
        )
        | Failure::CannotList => "would_be_degraded",
        Failure::Inexact(Inexact::Contested) => "merge_in_progress",
        Failure::Inexact(Inexact::KeptChanging | Inexact::Overtaken) => "contended",
        Failure::RenewedLate => "renewed_late",
        Failure::ReadStopped | Failure::TurnedAway => "stopping",
        _ => return None,
    })
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let status = self.status();
        let advice = match status {
            StatusCode::UNAUTHORIZED => Some([(WWW_AUTHENTICATE, "Bearer")]),
            StatusCode::SERVICE_UNAVAILABLE => Some([(RETRY_AFTER, "1")]),
            _ => None,
        };
        (status, [(CONTENT_TYPE, MEDIA_TYPE)], advice, self.to_json()).into_response()
    }
}

impl IntoResponses for Problem {
    fn responses() -> BTreeMap<String, RefOr<openapi::Response>> {
        let describe = |(status, meaning): (&str, &str)| {
            let content = Content::new(Some(Ref::from_schema_name("Problem")));
            (
                status.to_owned(),
                ResponseBuilder::new()
                    .description(meaning)
                    .content(MEDIA_TYPE, content)
                    .into(),
            )
        };
        let meanings = [
            (
                "4XX",
                "The request is wrong or not allowed, and nothing was written",
            ),
            (
                "503",
                "Too few nodes answered. A write may still appear, but the request is safe to repeat",
            ),
            (
                "504",
                "Too few nodes confirmed a write. It may still appear, and a repeat could count twice",
            ),
        ];
        meanings.map(describe).into()
    }
}

/// Turns the plain-text errors of the framework's own extractors into problem documents.
pub async fn ensure(response: Response) -> Response {
    let is_error = response.status().is_client_error() || response.status().is_server_error();
    if !is_error
        || response
            .headers()
            .get(CONTENT_TYPE)
            .is_some_and(|kind| kind == MEDIA_TYPE)
    {
        return response;
    }
    let (mut head, body) = response.into_parts();
    let detail = axum::body::to_bytes(body, 4096).await.unwrap_or_default();
    head.headers.remove(CONTENT_LENGTH);
    head.headers
        .insert(CONTENT_TYPE, HeaderValue::from_static(MEDIA_TYPE));
    let problem = Problem::new(head.status, String::from_utf8_lossy(&detail));
    Response::from_parts(head, problem.to_json().into())
}
