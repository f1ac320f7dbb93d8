//! The status page, from files that are embedded in the binary.

use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS,
};
use axum::response::IntoResponse;

use crate::error::{ApiError, ApiResult};
use crate::parameters::PathText;

/// Allows only the node's own files and routes, and no script that parses a string as HTML.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; \
    img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'";
const JAVASCRIPT: &str = "text/javascript; charset=utf-8";

fn build_response(media_type: &'static str, contents: &'static str) -> impl IntoResponse {
    let headers = [
        (CONTENT_TYPE, media_type),
        (CONTENT_SECURITY_POLICY, POLICY),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (CACHE_CONTROL, "no-cache"),
    ];
    (headers, contents)
}

pub async fn get_page() -> impl IntoResponse {
    build_response("text/html; charset=utf-8", include_str!("../../assets/index.html"))
}

pub async fn get_asset(PathText(name): PathText) -> ApiResult<impl IntoResponse> {
    let (media_type, contents) = match name.as_str() {
        "style.css" => ("text/css; charset=utf-8", include_str!("../../assets/style.css")),
        "api.js" => (JAVASCRIPT, include_str!("../../assets/api.js")),
        "dom.js" => (JAVASCRIPT, include_str!("../../assets/dom.js")),
        "main.js" => (JAVASCRIPT, include_str!("../../assets/main.js")),
        "panels.js" => (JAVASCRIPT, include_str!("../../assets/panels.js")),
        "summary.js" => (JAVASCRIPT, include_str!("../../assets/summary.js")),
        "tree.js" => (JAVASCRIPT, include_str!("../../assets/tree.js")),
        "validators.js" => (JAVASCRIPT, include_str!("../../assets/validators.js")),
        _ => return Err(ApiError::NotFound("no such asset".into())),
    };
    Ok(build_response(media_type, contents))
}
