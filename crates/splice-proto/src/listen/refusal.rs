//! The new streams that an instance refuses, because a stale map sent them to its service.

use serde::{Deserialize, Serialize};

use super::{HostName, ListenUrl, RoutePath, to_wildcard};
use crate::{
    frame::{ConnectionInfo, LinkMessage, Message},
    id::{Incarnation, MapVersion, ServiceId},
    version::INITIAL_WIRE_VERSION,
};

/// Limit on the URLs in [`Refusals`]. With it they fit in one link message.
const MAX_URL_COUNT: usize = 64;

/// How a gateway routed a connection. It is the payload of the connection's `Open` frame.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RouteStamp {
    pub service_id: ServiceId,
    /// The version of the map in which the service owned what the client dialled.
    pub map_version: MapVersion,
    pub name: HostName,
    /// `None` if the gateway read no request.
    pub path: Option<RoutePath>,
    /// The TLS server name, if the request has another `name`. In the payload it follows the rest,
    /// where earlier releases ignore it.
    #[serde(skip)]
    pub tls_name: Option<HostName>,
}

impl RouteStamp {
    pub(crate) fn decode_payload(payload: &[u8]) -> Option<Self> {
        let (stamp, rest) = postcard::take_from_bytes::<Self>(payload).ok()?;
        Some(Self { tls_name: postcard::take_from_bytes(rest).ok().map(|(name, _)| name), ..stamp })
    }
}

/// The clients that one service has lost, and when. A later value includes every earlier one.
///
/// It may refuse more than was lost, but only streams that were routed by an outdated map.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Refusals {
    /// The version of the last loss.
    pub version: MapVersion,
    /// Every gateway has applied the losses up to this version.
    pub propagated_version: MapVersion,
    /// Every stream that an earlier version routed is refused.
    min_map_version: MapVersion,
    /// In ascending order of version.
    entries: Vec<Refusal>,
    pub is_service_deleted: bool,
}

/// Refuses the clients of `url` that a map before `version` routed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
struct Refusal {
    version: MapVersion,
    /// `None` stands for every client.
    url: Option<ListenUrl>,
    /// The more specific URLs that the service keeps.
    exceptions: Vec<ListenUrl>,
}

/// What an instance knows of what a client dialled. `None` is unknown.
struct Client<'a> {
    info: &'a ConnectionInfo,
    name: &'a HostName,
    path: Option<&'a RoutePath>,
}

impl Refusals {
    /// Records that from `version` on, `url` takes its clients from the service that has
    /// `own_urls`. Without `url`, the service loses every client that `own_urls` do not match.
    pub fn add_loss(
        &mut self,
        version: MapVersion,
        url: Option<&ListenUrl>,
        own_urls: &[ListenUrl],
    ) {
        let is_exception =
            |own: &&ListenUrl| url.is_none_or(|url| own.shadows(url) && !url.shadows(own));
        let exceptions = own_urls.iter().filter(is_exception).cloned().collect();
        self.version = version;
        self.entries.push(Refusal { version, url: url.cloned(), exceptions });
        while self.entries.iter().map(Refusal::count_urls).sum::<usize>() > MAX_URL_COUNT {
            self.merge_oldest_entry();
        }
    }

    /// Removes what release 0.4.0 cannot parse. Its instances get no UDP flow.
    pub fn remove_udp_urls(&mut self) {
        let is_udp = |url: &ListenUrl| url.scheme == crate::protocol::Protocol::Udp;
        self.entries.retain(|entry| !entry.url.as_ref().is_some_and(is_udp));
        self.entries.iter_mut().for_each(|entry| entry.exceptions.retain(|url| !is_udp(url)));
    }

    pub fn add_deletion(&mut self, version: MapVersion) {
        (self.version, self.min_map_version, self.is_service_deleted) = (version, version, true);
        self.entries.clear();
    }

    /// Returns all that `gateway` sends on a new link to relay the refusals to an instance.
    pub fn encode_relay(
        &self,
        gateway: Incarnation,
        replica_drop: Option<crate::replica_drop::ReplicaDrop>,
    ) -> Vec<u8> {
        let mut payload = Vec::new();
        replica_drop.inspect(|it| crate::frame::append_encoded(it, &mut payload));
        let (mut output, refusals) = (Vec::new(), Box::new(self.clone()));
        Message::Link(LinkMessage::Version(INITIAL_WIRE_VERSION)).encode(&[], &mut output);
        Message::Link(LinkMessage::Refusals { gateway, refusals }).encode(&payload, &mut output);
        output
    }

    pub fn is_newer_than(&self, other: &Self) -> bool {
        (self.version, self.propagated_version) > (other.version, other.propagated_version)
    }

    /// Returns whether the service must not see a connection.
    pub fn is_refused(&self, info: &ConnectionInfo, stamp: &RouteStamp) -> bool {
        let map_version = stamp.map_version;
        if map_version >= self.version {
            return false;
        }
        let client = Client { info, name: &stamp.name, path: stamp.path.as_ref() };
        // The TLS server name selects the scheme and ALPN identifier, of a URL that has no path.
        let handshake = stamp.tls_name.as_ref().map(|name| Client { info, name, path: None });
        let is_covered = |entry: &Refusal| {
            let is_root = entry.url.as_ref().is_some_and(|url| url.path.is_root());
            entry.covers(&client)
                || handshake.as_ref().is_some_and(|it| is_root && entry.covers(it))
        };
        map_version < self.min_map_version
            || self.entries.iter().any(|entry| map_version < entry.version && is_covered(entry))
    }

    /// Replaces the oldest entry by something that refuses at least as much.
    fn merge_oldest_entry(&mut self) {
        let oldest = self.entries.remove(0);
        if oldest.version > self.propagated_version
            && let Some(next) = self.entries.first_mut()
            && let Some(url) = oldest.url.zip(next.url.clone()).and_then(generalize_urls)
        {
            (next.url, next.exceptions) = (Some(url), Vec::new());
        } else {
            self.min_map_version = oldest.version;
        }
    }
}

impl Refusal {
    fn count_urls(&self) -> usize {
        self.url.iter().chain(&self.exceptions).count().max(1)
    }

    fn covers(&self, client: &Client) -> bool {
        self.url.as_ref().is_none_or(|url| client.may_match(url))
            && !self.exceptions.iter().any(|url| client.must_match(url))
    }
}

impl Client<'_> {
    /// Ignores ALPN, because the instance does not learn which identifiers the client offered.
    fn may_match(&self, url: &ListenUrl) -> bool {
        let (address, own_address) = (self.info.public_address, url.get_address());
        let path = self.path.filter(|_| url.scheme == self.info.protocol);
        url.scheme.has_udp_port() == self.info.protocol.has_udp_port()
            && own_address.port() == address.port()
            && url.overlaps_ip(address.ip().to_canonical())
            && url.covers_name(self.name.as_str())
            && path.is_none_or(|path| url.path.is_prefix_of(path))
    }

    fn must_match(&self, url: &ListenUrl) -> bool {
        let alpn = self.info.alpn.as_deref().unwrap_or_default().as_bytes();
        self.may_match(url)
            && url.scheme == self.info.protocol
            && (self.path.is_some() || url.path.is_root())
            && url.accepts_alpn(alpn)
    }
}

/// Returns a URL that matches the clients of both, if they share a port and an address family.
fn generalize_urls((first, second): (ListenUrl, ListenUrl)) -> Option<ListenUrl> {
    let is_same_address = first.get_address() == second.get_address();
    let url = ListenUrl {
        scheme: first.scheme,
        address: if is_same_address { first.address } else { to_wildcard(first.get_address()) },
        path: match first.scheme == second.scheme {
            true => first.path.find_common_prefix(&second.path),
            false => RoutePath::default(),
        },
        server_name: first.server_name.filter(|name| Some(name) == second.server_name.as_ref()),
        alpn: None,
    };
    url.overlaps_address(&second).then_some(url)
}
