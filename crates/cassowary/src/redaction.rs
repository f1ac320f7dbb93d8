//! Keeps the password and the path of a URL, either of which can be a secret, out of usage errors.

use clap::error::{ContextKind, ContextValue, ErrorKind};

const PLACEHOLDER: &str = "***";

/// Replaces each argument that `error` quotes and that can be a URL.
pub fn redact_urls(mut error: clap::Error) -> clap::Error {
    let get_text = |error: &clap::Error, kind| error.get(kind).map(ToString::to_string);
    let option = get_text(&error, ContextKind::InvalidArg).unwrap_or_default();
    let is_unexpected =
        matches!(error.kind(), ErrorKind::UnknownArgument | ErrorKind::InvalidSubcommand);
    for kind in [ContextKind::InvalidArg, ContextKind::InvalidValue, ContextKind::InvalidSubcommand]
    {
        let text = get_text(&error, kind).unwrap_or_default();
        // The scheme of a URL is optional. Other options keep their paths and multiaddrs.
        let is_url_expected =
            is_unexpected || (kind == ContextKind::InvalidValue && option.contains("<URL>"));
        if text.contains('@')
            || text.contains("://")
            || (is_url_expected && text.contains(['/', '?', '#']))
        {
            error.insert(kind, ContextValue::String(PLACEHOLDER.into()));
            error.remove(ContextKind::Suggested);
        }
    }
    error
}
