//! Public routes: listen URLs, and the one matcher that control, gateways and instances share.
//!
//! A client reaches the most specific URL that matches it: by IP, then server name, then ALPN
//! identifier, then path. See `docs/routing.md`.

mod name;
mod path;
mod refusal;
mod table;
#[cfg(test)]
mod tests;
mod url;

pub use name::{HostName, embed_gateway_label, format_gateway_label, split_gateway_label};
pub use path::RoutePath;
pub use refusal::{Refusals, RouteStamp};
pub use table::{Dial, ListenTable, Negotiation};
pub use url::{ListenUrl, ParseListenUrlError, Preamble, to_wildcard};
