//! Checks the matcher against a model that scans every URL and shares no code with it.

use std::{cmp::Reverse, collections::BTreeSet, net::SocketAddr};

use proptest::{collection::vec, prelude::*, sample::select};

use super::*;
use crate::protocol::Protocol;

/// What a client dials, in canonical form.
#[derive(Debug, Clone)]
struct Client {
    is_udp: bool,
    address: SocketAddr,
    is_public_ip: bool,
    name: &'static str,
    alpn: Vec<&'static str>,
    segments: Vec<&'static str>,
    /// Selects how the client spells its address, name and path.
    spelling: usize,
}

fn generate_url() -> impl Strategy<Value = ListenUrl> {
    let ips = select(&["0.0.0.0", "0.0.0.0", "192.0.2.1", "[::ffff:192.0.2.1]", "[::]", "[::1]"]);
    let names = select(&["", "", "test", "a.test", "A.Test.", "b.a.test", "*.test", "*.a.test"]);
    let paths = select(&["", "/m", "/m/", "/m/1", "/m/12", "/%6d/1/1"]);
    let schemes = prop_oneof![select(&Protocol::ALL), Just(Protocol::Wss)];
    (schemes, ips, paths, names, select(&["", "", "", "h3", "x", "http/1.1"])).prop_filter_map(
        "the URL is invalid",
        |(scheme, ip, path, name, alpn)| {
            let path = if scheme.has_requests() { path } else { "" };
            let mut text = format!("{}://{ip}:1{path}?", scheme.as_str());
            for (key, value) in [("server_name", name), ("alpn", alpn)] {
                text.extend((!value.is_empty()).then(|| format!("{key}={value}&")));
            }
            text.parse().ok().filter(|url: &ListenUrl| url.validate().is_ok())
        },
    )
}

fn generate_client() -> impl Strategy<Value = Client> {
    let addresses = select(&["192.0.2.1:1", "192.0.2.1:1", "192.0.2.2:1", "[::1]:1", "[::2]:1"]);
    let names = select(&["", "test", "a.test", "aa.test", "b.a.test", "c.b.a.test", "other"]);
    let alpn = vec(select(&["h3", "x", "http/1.1"]), 0..3);
    let segments = vec(select(&["m", "m", "1", "12"]), 0..4);
    (any::<bool>(), addresses, prop::bool::weighted(0.9), names, alpn, segments, 0..4usize)
        .prop_map(|(is_udp, address, is_public_ip, name, alpn, segments, spelling)| {
            let address = address.parse().unwrap();
            Client { is_udp, address, is_public_ip, name, alpn, segments, spelling }
        })
}

/// Returns URLs without conflicts, and a table that maps each to its index.
fn generate_table() -> impl Strategy<Value = (Vec<ListenUrl>, ListenTable<usize>)> {
    vec(generate_url(), 0..40).prop_map(|candidates| {
        let (mut urls, mut table) = (Vec::new(), ListenTable::default());
        for url in candidates {
            if table.list_conflicts(&url).is_empty() {
                table.insert(&url, urls.len());
                urls.push(url);
            }
        }
        (urls, table)
    })
}

impl Client {
    fn spell_address(&self) -> SocketAddr {
        match self.address {
            SocketAddr::V4(address) if self.spelling == 1 => {
                (address.ip().to_ipv6_mapped(), address.port()).into()
            }
            address => address,
        }
    }

    fn spell_name(&self) -> String {
        match self.spelling {
            1 => format!("{}.:443", self.name.to_uppercase()),
            2 if self.name.is_empty() => "[::1]:443".to_owned(),
            2 => format_gateway_host_name("Gateway_1.eu", self.name),
            _ => self.name.to_owned(),
        }
    }

    fn spell_path(&self) -> String {
        let path = format!("/{}", self.segments.join("/"));
        match self.spelling {
            1 => format!("{}/?next=/m/1", path.replace('m', "%6D")),
            2 => format!("/m/1/%2e%2e/../..{}", path.replace('/', "/.//")),
            3 => format!("{path}/{}", "z".repeat(1000)),
            _ => path,
        }
    }

    /// Routes as a gateway does. Returns the value and the negotiated ALPN identifier.
    fn route<V: Ord + Copy>(
        &self,
        table: &ListenTable<V>,
    ) -> Option<(V, Protocol, Option<String>)> {
        let alpn: Vec<_> = self.alpn.iter().map(|alpn| alpn.as_bytes()).collect();
        let dial = Dial {
            is_udp: self.is_udp,
            address: self.spell_address(),
            is_public_ip: self.is_public_ip,
            name: &HostName::new(&self.spell_name()),
            alpn: &alpn,
        };
        let Negotiation { scheme, alpn } = table.negotiate(&dial)?;
        let dial = Dial { alpn: alpn.as_slice(), ..dial };
        let found = table.find(&dial, scheme, &RoutePath::new(&self.spell_path()))?;
        Some((*found, scheme, alpn.map(|alpn| String::from_utf8_lossy(alpn).into())))
    }

    /// Returns how specifically `url` matches the client, or `None` if it does not.
    fn score_url(&self, url: &ListenUrl) -> Option<(bool, usize, Reverse<usize>, usize)> {
        let is_exact_ip = url.get_address() == self.address;
        let is_own_ip = url.get_address().ip().is_unspecified()
            && url.get_address().is_ipv4() == self.address.is_ipv4()
            && self.is_public_ip;
        let name_score = match url.server_name.as_deref().map(|name| name.trim_end_matches('.')) {
            None => 0,
            Some(name) if name == self.name => usize::MAX,
            Some(name) => self.name.ends_with(name.strip_prefix('*')?).then_some(name.len())?,
        };
        let implied_alpn = (url.scheme == Protocol::WebTransport).then_some("h3");
        let alpn_index = match url.alpn.as_deref().or(implied_alpn) {
            None => usize::MAX,
            Some(alpn) => self.alpn.iter().position(|&offered| offered == alpn)?,
        };
        let segments: Vec<_> = url.path.as_str().split('/').skip(1).collect();
        let is_match = url.scheme.is_multiplexed() == self.is_udp
            && (is_exact_ip || is_own_ip)
            && self.segments.starts_with(&segments);
        is_match.then_some((is_exact_ip, name_score, Reverse(alpn_index), segments.len()))
    }

    /// Returns the indexes of the URLs with the best score. The handshake, which precedes the path,
    /// fixes the scheme and leaves one ALPN identifier.
    fn list_best_urls(&self, urls: &[ListenUrl]) -> Vec<usize> {
        let roots = urls.iter().map(|url| ListenUrl { path: RoutePath::default(), ..url.clone() });
        let Some((_, root)) = roots.filter_map(|url| Some((self.score_url(&url)?, url))).max()
        else {
            return Vec::new();
        };
        let default_alpn = if root.scheme == Protocol::Wss { "http/1.1" } else { "h3" };
        let mut client = self.clone();
        client.alpn.retain(|&alpn| alpn == root.alpn.as_deref().unwrap_or(default_alpn));
        let best_score = urls.iter().filter_map(|url| client.score_url(url)).max();
        let is_best =
            |url: &ListenUrl| client.score_url(url) == best_score && url.scheme == root.scheme;
        (0..urls.len()).filter(|&index| best_score.is_some() && is_best(&urls[index])).collect()
    }
}

proptest! {
    /// The equality also shows that URLs without conflicts never tie.
    #[test]
    fn table_agrees_with_the_model(
        (urls, table) in generate_table(),
        clients in vec(generate_client(), 50),
    ) {
        for client in clients {
            let indexes = Vec::from_iter(client.route(&table).map(|(index, ..)| index));
            prop_assert_eq!(indexes, client.list_best_urls(&urls), "{:?}", client);
        }
    }

    #[test]
    fn indexed_queries_agree_with_a_scan((urls, table) in generate_table(), url in generate_url()) {
        let scan = |is_related: fn(&ListenUrl, &ListenUrl) -> bool| -> BTreeSet<_> {
            (0..urls.len()).filter(|&index| is_related(&url, &urls[index])).collect()
        };
        prop_assert!(table.list_conflicts(&url).into_iter().eq(&scan(ListenUrl::conflicts_with)));
        prop_assert!(table.list_shadowed(&url).into_iter().eq(&scan(ListenUrl::shadows)));
    }

    #[test]
    fn removal_leaves_no_entry((urls, mut table) in generate_table()) {
        urls.iter().enumerate().for_each(|(index, url)| table.remove(url, &index));
        prop_assert_eq!(table, ListenTable::default());
    }
}
