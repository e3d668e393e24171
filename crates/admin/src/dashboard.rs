//! The dashboard's files, built into the binary. They hold no data: the page asks for the overview.

use axum::Router;
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS,
};
use axum::routing::get;

const SCRIPT: &str = "text/javascript; charset=utf-8";
const FILES: [(&str, &str, &str); 7] = [
    (
        "/",
        "text/html; charset=utf-8",
        include_str!("../dashboard/index.html"),
    ),
    (
        "/dashboard/style.css",
        "text/css; charset=utf-8",
        include_str!("../dashboard/style.css"),
    ),
    (
        "/dashboard/wheel.svg",
        "image/svg+xml",
        include_str!("../dashboard/wheel.svg"),
    ),
    (
        "/dashboard/main.js",
        SCRIPT,
        include_str!("../dashboard/main.js"),
    ),
    (
        "/dashboard/charts.js",
        SCRIPT,
        include_str!("../dashboard/charts.js"),
    ),
    (
        "/dashboard/nodes.js",
        SCRIPT,
        include_str!("../dashboard/nodes.js"),
    ),
    (
        "/dashboard/text.js",
        SCRIPT,
        include_str!("../dashboard/text.js"),
    ),
];

/// The page shows keys that shoppers chose, and holds an operator's token.
const POLICY: &str =
    "default-src 'self'; frame-ancestors 'none'; form-action 'none'; base-uri 'none'";

pub(crate) fn router() -> Router {
    FILES
        .into_iter()
        .fold(Router::new(), |router, (path, kind, text)| {
            let headers = [
                (CONTENT_TYPE, kind),
                (CONTENT_SECURITY_POLICY, POLICY),
                (X_CONTENT_TYPE_OPTIONS, "nosniff"),
                (CACHE_CONTROL, "no-cache"),
            ];
            router.route(path, get((headers, text)))
        })
}
