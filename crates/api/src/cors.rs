//! Access from web pages of other origins.

use std::str::FromStr;
use std::time::Duration;

use axum::Router;
use axum::http::header::{RETRY_AFTER, VARY};
use axum::http::{HeaderMap, HeaderValue, Method};
use axum::middleware::map_response;
use axum::response::Response;
use tower_http::cors::{AllowHeaders, AllowOrigin, CorsLayer};

use crate::encoding::VERSION_HEADER;

const PREFLIGHT_CACHE_TIME: Duration = Duration::from_secs(3600);

/// An origin in the form that browsers send, or `*`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AllowedOrigin(HeaderValue);

#[derive(Debug, thiserror::Error)]
#[error("expected * or an origin without a path or wildcard, such as https://wallet.example")]
pub struct ParseOriginError;

impl FromStr for AllowedOrigin {
    type Err = ParseOriginError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if text == "*" {
            return Ok(Self(HeaderValue::from_static("*")));
        }
        let url = reqwest::Url::parse(text).map_err(|_| ParseOriginError)?;
        let origin = format!("{}://{}", url.scheme(), url.authority());
        if url.as_str().trim_end_matches('/') != origin || origin.contains(['*', '@']) {
            return Err(ParseOriginError);
        }
        origin.parse().map(Self).map_err(|_| ParseOriginError)
    }
}

pub(crate) fn allow_origins(router: Router, origins: Vec<AllowedOrigin>) -> Router {
    if origins.is_empty() {
        return router;
    }
    let origins = match origins.iter().any(|origin| origin.0 == "*") {
        true => AllowOrigin::any(),
        false => AllowOrigin::list(origins.into_iter().map(|origin| origin.0)),
    };
    router
        .layer(
            CorsLayer::new()
                .allow_origin(origins)
                .allow_methods([Method::GET, Method::HEAD, Method::POST])
                .allow_headers(AllowHeaders::mirror_request())
                .expose_headers([VERSION_HEADER, RETRY_AFTER])
                .max_age(PREFLIGHT_CACHE_TIME),
        )
        .layer(map_response(join_vary_headers))
}

/// The CORS layer adds a `Vary` line of its own, and the cache of nginx 1.22 heeds only the last.
async fn join_vary_headers(mut response: Response) -> Response {
    let values = Vec::from_iter(response.headers().get_all(VARY).iter().map(HeaderValue::as_bytes));
    if values.len() > 1
        && let Ok(value) = HeaderValue::from_bytes(&values.join(&b", "[..]))
    {
        response.headers_mut().insert(VARY, value);
    }
    response
}

/// Returns the headers that an error needs if it replaces a response with `headers`.
pub(crate) fn copy_cors_headers(headers: &HeaderMap) -> HeaderMap {
    let headers = headers.iter().filter(|(name, _)| name.as_str().starts_with("access-control-"));
    headers.map(|(name, value)| (name.clone(), value.clone())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn origins_are_normalized_or_refused() {
        for (text, expected) in [
            ("HTTPS://Wallet.example:443/", Some("https://wallet.example")),
            ("http://[::1]:8080", Some("http://[::1]:8080")),
            ("chrome-extension://abc", Some("chrome-extension://abc")),
            ("wallet.example", None),
            ("localhost:8080", None),
            ("https://wallet.example/app", None),
            ("https://*.example", None),
            ("null", None),
        ] {
            let origin = text.parse::<AllowedOrigin>().ok().map(|origin| origin.0);
            assert_eq!(origin, expected.map(HeaderValue::from_static), "{text}");
        }
    }
}
