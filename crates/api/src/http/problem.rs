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
            detail: detail.to_string(),
        }
    }

    /// The failure of a request that counts once however often it is sent, which clients may therefore repeat unasked.
    pub(super) fn of_repeatable(failure: Failure) -> Self {
        let problem = Self::from(failure);
        match problem.status() {
            StatusCode::GATEWAY_TIMEOUT => {
                Self::new(StatusCode::SERVICE_UNAVAILABLE, problem.detail)
            }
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
        Self::new(StatusCode::SERVICE_UNAVAILABLE, stopped)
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
        Self::new(status, failure)
    }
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
