//! The read-only status page. Its files are public; the data that it fetches needs a token.

use axum::{Router, http::header, routing::get};

const HTML: &str = "text/html; charset=utf-8";
const JAVASCRIPT: &str = "text/javascript; charset=utf-8";

/// Each entry is a path, a content type and the content.
const FILES: [(&str, &str, &str); 7] = [
    ("/", HTML, include_str!("index.html")),
    ("/status", HTML, include_str!("index.html")),
    ("/status/style.css", "text/css; charset=utf-8", include_str!("style.css")),
    ("/status/main.js", JAVASCRIPT, include_str!("main.js")),
    ("/status/api.js", JAVASCRIPT, include_str!("api.js")),
    ("/status/format.js", JAVASCRIPT, include_str!("format.js")),
    ("/status/layer-map.js", JAVASCRIPT, include_str!("layer-map.js")),
];

const CONTENT_SECURITY_POLICY: &str =
    "default-src 'self'; img-src data:; form-action 'none'; frame-ancestors 'none'";

pub(crate) fn create_router() -> Router {
    FILES.into_iter().fold(Router::new(), |router, (path, content_type, content)| {
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get((headers, content)))
    })
}
