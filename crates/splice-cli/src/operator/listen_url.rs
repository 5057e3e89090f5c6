//! Warns of the parameters that a listen URL loses when it is parsed.

use splice_api::{ListenUrl, ParseListenUrlError};

pub fn parse_listen_url(text: &str) -> Result<ListenUrl, ParseListenUrlError> {
    warn_of_ignored_parameters(text);
    text.parse()
}

/// Prints a warning for each parameter that the scheme of `text` ignores. It may be a template's URL.
pub fn warn_of_ignored_parameters(text: &str) {
    let example = text.replace("{name}", "name").replace("{port}", "1");
    let Ok(url) = example.parse::<ListenUrl>() else { return };
    for (key, value) in [("server_name", &url.server_name), ("alpn", &url.alpn)] {
        if value.is_none() && text.contains(&format!("{key}=")) {
            let scheme = url.scheme.as_str();
            eprintln!("warning: {key} is ignored in {text}, because {scheme} clients send none");
        }
    }
}
