//! Refuses listen URLs that are ambiguous on some gateway, or that no client could match.

use std::mem::discriminant;

use splice_api::{ApiError, ErrorCode, ListenUrl, Scheme};
use splice_proto::id::ServiceId;

use crate::RouteMap;

impl RouteMap {
    /// Checks the `urls` of one service that are not in `previous`, each by itself and against the
    /// others. Release 0.1.0 accepted more, and a service may keep what it has.
    pub(super) fn validate_new_urls(
        &self,
        urls: &[ListenUrl],
        previous: &[ListenUrl],
    ) -> Result<(), ApiError> {
        let reject = |message| ApiError::new(ErrorCode::InvalidRequest, message);
        for url in urls.iter().filter(|url| !self.cluster.is_version_1() && !previous.contains(url))
        {
            url.validate().map_err(|error| reject(error.to_string()))?;
            if url.has_gateway_label() && self.cluster.is_version_3() {
                let reason = "--via-- in the first label is reserved for per-gateway host names";
                return Err(reject(format!("invalid listen URL \"{url}\": {reason}")));
            }
            if let Some(other) =
                urls.iter().find(|&other| other != url && url.conflicts_with(other))
            {
                return Err(reject(format!("listen URL {url} conflicts with {other}")));
            }
        }
        Ok(())
    }

    /// Returns a service other than `service_id` whose clients could not be told from `url`'s.
    pub(super) fn find_listen_conflict(
        &self,
        url: &ListenUrl,
        service_id: ServiceId,
    ) -> Option<ServiceId> {
        let owners = self.index.listen_urls.list_conflicts(url).into_iter().copied();
        let conflicts = owners.filter(|&owner| owner != service_id).flat_map(|owner| {
            let service = &self.services[&owner];
            // Two services that one restore adds may have coexisted under release 0.1.0.
            let is_lenient = self.cluster.is_version_1() || service.version == self.version();
            let is_conflict =
                if is_lenient { is_literal_conflict } else { ListenUrl::conflicts_with };
            let urls = service.spec.listen.iter().filter(move |other| is_conflict(url, other));
            urls.map(move |other| (get_handshake(other), owner))
        });
        conflicts.min().map(|(_, owner)| owner)
    }
}

/// What selects a service on a shared port. Its order decides which service an error names.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Handshake<'a> {
    None,
    Http { server_name: Option<&'a str> },
    Tls { server_name: Option<&'a str>, alpn: Option<&'a str> },
}

/// Returns whether two URLs conflict as they are spelled, which is all that release 0.1.0 refuses.
pub(super) fn is_literal_conflict(first: &ListenUrl, second: &ListenUrl) -> bool {
    let is_same_kind = discriminant(&get_handshake(first)) == discriminant(&get_handshake(second));
    first.conflicts_with(second)
        && first.address == second.address
        && (!is_same_kind || first.server_name == second.server_name)
}

fn get_handshake(url: &ListenUrl) -> Handshake<'_> {
    let default_alpn = (url.scheme == Scheme::WebTransport).then_some("h3");
    let server_name = url.server_name.as_deref();
    match url.scheme {
        Scheme::Tcp | Scheme::Udp => Handshake::None,
        Scheme::Ws => Handshake::Http { server_name },
        _ => Handshake::Tls { server_name, alpn: url.alpn.as_deref().or(default_alpn) },
    }
}
