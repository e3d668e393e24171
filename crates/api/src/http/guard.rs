//! Who gets past the HTTP door.
//!
//! A node with no tokens trusts whoever can connect, and that includes any web page open in a browser on
//! the same machine. Such a page has two ways in. It can post to another origin, which the browser
//! then names in `Origin`. Or it can point its own DNS name at the node, which shows in `Host`.

use std::net::{IpAddr, SocketAddr};

use axum::http::header::{AUTHORIZATION, HOST, ORIGIN};
use axum::http::uri::Authority;
use axum::http::{HeaderValue, Method, Request, StatusCode, Version};
use cartwheel_ring::Space;

use super::{Problem, QUORUM_PATH, READS_PATH, READY_PATH, STOPPABLE_PATH, batch, key_in};
use crate::Options;
use crate::auth::{Access, Proof, Role, Scope};
use crate::limits::Rejection;
use crate::listener::Shared;
use crate::options::split;

/// Names the cluster that a request is meant for. A node of any other refuses it.
pub const CLUSTER_HEADER: &str = "cartwheel-cluster";

/// The parts of a request that say who wants what.
pub struct Caller<'a> {
    pub method: Method,
    pub path: &'a str,
    pub host: Option<&'a [u8]>,
    pub origin: Option<&'a [u8]>,
    pub authorization: Option<&'a [u8]>,
    pub cluster: Option<&'a [u8]>,
}

impl<'a> Caller<'a> {
    pub fn of<B>(request: &'a Request<B>) -> Self {
        let [host, origin, authorization] = [HOST, ORIGIN, AUTHORIZATION]
            .map(|name| request.headers().get(name).map(HeaderValue::as_bytes));
        Self {
            method: request.method().clone(),
            path: request.uri().path(),
            host,
            origin,
            authorization,
            cluster: (request.headers().get(CLUSTER_HEADER)).map(HeaderValue::as_bytes),
        }
    }

    pub fn proof(&self) -> Option<Proof> {
        let (scheme, secret) = text(self.authorization?).split_once(' ')?;
        scheme
            .eq_ignore_ascii_case("bearer")
            .then(|| Proof::of(secret.trim().as_bytes()))
    }

    pub fn admit(
        &self,
        shared: &Shared,
        access: Option<&Access>,
    ) -> Result<(), (Rejection, Problem)> {
        let Some(needed) = role_for(&self.method, self.path) else {
            return Ok(());
        };
        let reject =
            |rejection, status, detail: &str| Err((rejection, Problem::new(status, detail)));

        let ours = shared.store.handle.cluster();
        // Earlier releases report only the id.
        if (self.cluster.map(text)).is_some_and(|it| it != ours.id && it != ours.full_name()) {
            let detail = "this address now answers for another cluster";
            return reject(
                Rejection::Forbidden,
                StatusCode::MISDIRECTED_REQUEST,
                detail,
            );
        }

        let host = self.host.map(text);
        let is_foreign = |origin: &str| {
            origin
                .split_once("://")
                .is_none_or(|(_, authority)| Some(authority) != host)
        };
        if self.origin.map(text).is_some_and(is_foreign) {
            let detail =
                "a web page on another origin may not use this API; call it from your server";
            return reject(Rejection::ForeignOrigin, StatusCode::FORBIDDEN, detail);
        }
        if !shared.credentials.has_tokens()
            && host.is_some_and(|host| !is_ours(host, &shared.options))
        {
            let detail = "a node with no tokens does not answer to this host name; use its IP address, \
                          or start it with --allowed-host";
            return reject(Rejection::ForeignOrigin, StatusCode::FORBIDDEN, detail);
        }

        match access {
            Some(Access { role, scope }) if *role >= needed => confine(self.path, scope)
                .or_else(|why| reject(Rejection::Forbidden, StatusCode::FORBIDDEN, why)),
            Some(Access { role, .. }) => {
                let detail = format!(
                    "this needs the {} role, and the token has {}",
                    needed.name(),
                    role.name()
                );
                reject(Rejection::Forbidden, StatusCode::FORBIDDEN, &detail)
            }
            None => {
                let detail =
                    "send one of this node's tokens in the header `Authorization: Bearer TOKEN`";
                reject(Rejection::Unauthenticated, StatusCode::UNAUTHORIZED, detail)
            }
        }
    }
}

/// A proxy in front may go by another `Host` than [`Caller`] would. HTTP/1.0 had none.
pub fn check_host<B>(request: &Request<B>) -> Result<(), Problem> {
    match request.headers().get_all(HOST).iter().count() {
        1 => Ok(()),
        0 if request.version() < Version::HTTP_11 => Ok(()),
        _ => Err(Problem::new(
            StatusCode::BAD_REQUEST,
            "a request must have exactly one Host header",
        )),
    }
}

fn text(value: &[u8]) -> &str {
    str::from_utf8(value)
        .ok()
        .filter(|text| text.is_ascii())
        .unwrap_or_default()
}

/// Whatever is not known to be harmless needs a role, so that a new route cannot be left open by mistake.
fn role_for(method: &Method, path: &str) -> Option<Role> {
    let is_open = matches!(
        path,
        "/" | READY_PATH
            | QUORUM_PATH
            | READS_PATH
            | STOPPABLE_PATH
            | "/openapi.json"
            | "/favicon.ico"
    ) || path.starts_with("/dashboard/");
    match *method {
        Method::GET | Method::HEAD if is_open => None,
        Method::GET | Method::HEAD if path == "/metrics" => Some(Role::Metrics),
        Method::GET | Method::HEAD
            if matches!(path, "/v1/admin/overview" | "/v1/admin/history") =>
        {
            Some(Role::Status)
        }
        Method::GET | Method::HEAD => Some(Role::Read),
        Method::POST if path == batch::PATH => Some(Role::Read),
        _ if path.starts_with("/v1/carts/") || path.starts_with("/v1/objects/") => {
            Some(Role::Write)
        }
        _ => Some(Role::Admin),
    }
}

/// A limited token may use only the paths that are named here, so a new route is closed to it.
fn confine(path: &str, scope: &Scope) -> Result<(), &'static str> {
    if !scope.is_limited() {
        return Ok(());
    }
    let has = |name| key_in(Space::Cart, name).is_ok_and(|key| scope.has(&key));
    let is_allowed = match Vec::from_iter(path.splitn(7, '/'))[..] {
        ["", "v1", "carts" | "objects", key]
        | ["", "v1", "carts", key, "deadline" | "lines" | "take"] => has(key),
        ["", "v1", "carts", key, "merge-from", guest] => has(key) && has(guest),
        // These name no key, or their handlers keep to the scope.
        ["", "v1", "carts" | "objects" | "changes" | "ring"]
        | ["", "v1", "batch", "read"]
        | ["", "v1", "admin", "overview" | "history" | "settling"]
        | ["", "metrics"] => true,
        _ => return Err(Scope::EVERY_KEY),
    };
    is_allowed.then_some(()).ok_or(Scope::OTHER_KEY)
}

/// Whether no stranger can own this name: an address, `localhost`, or one that we were told. A name with no domain
/// is not safe, since a neighbour can answer for it by LLMNR or through a search domain.
fn is_ours(host: &str, options: &Options) -> bool {
    if host.parse::<SocketAddr>().is_ok() {
        return true;
    }
    let Ok(authority) = host.parse::<Authority>() else {
        return false;
    };
    let host = authority.host();
    let advertised = options
        .advertise_http
        .as_deref()
        .and_then(split)
        .map(|(host, _)| host);
    let mut allowed = options
        .allowed_host
        .iter()
        .map(String::as_str)
        .chain(advertised);
    host.eq_ignore_ascii_case("localhost")
        || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
        || allowed.any(|name| name.eq_ignore_ascii_case(host))
}
