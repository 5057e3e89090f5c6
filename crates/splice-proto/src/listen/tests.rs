//! Checks the matcher against a model that scans every URL and shares no code with it.

use std::{cmp::Reverse, collections::BTreeSet, net::SocketAddr};

use proptest::{collection::vec, prelude::*, sample::select};

use super::*;
use crate::{
    frame::ConnectionInfo,
    id::{MapVersion, ServiceId},
    protocol::Protocol,
};

const SERVICE_COUNT: usize = 3;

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
            2 => format!("{}.{}", format_gateway_label("Gateway_1.eu"), self.name),
            3 => embed_gateway_label(self.name, "via--g--via--1").unwrap_or(self.name.to_owned()),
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
        let found = table.find(&dial, scheme, &RoutePath::new(&self.spell_path()))?;
        Some((*found, scheme, alpn.map(|alpn| String::from_utf8_lossy(alpn).into())))
    }

    /// Returns the service that `table`, of `map_version`, selects, and what its instance learns.
    fn open_stream(
        &self,
        table: &ListenTable<usize>,
        map_version: usize,
    ) -> Option<(usize, ConnectionInfo, RouteStamp)> {
        let (service, protocol, alpn) = self.route(table)?;
        let info = ConnectionInfo {
            protocol,
            client_address: self.address,
            public_address: self.spell_address(),
            server_name: protocol.is_encrypted().then(|| self.spell_name()),
            alpn,
            path: None,
            origin: None,
        };
        let stamp = RouteStamp {
            service_id: ServiceId(service as u128),
            map_version: MapVersion(map_version as u64),
            name: HostName::new(self.name),
            path: protocol.has_requests().then(|| RoutePath::new(&self.spell_path())),
            tls_name: None,
        };
        Some((service, info, stamp))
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
        let is_match = url.scheme.has_udp_port() == self.is_udp
            && (is_exact_ip || is_own_ip)
            && self.segments.starts_with(&segments);
        is_match.then_some((is_exact_ip, name_score, Reverse(alpn_index), segments.len()))
    }

    /// Returns the indexes of the URLs with the best score. The handshake, which precedes the path,
    /// fixes the scheme and the ALPN identifier.
    fn list_best_urls(&self, urls: &[ListenUrl]) -> Vec<usize> {
        let roots = urls.iter().map(|url| ListenUrl { path: RoutePath::default(), ..url.clone() });
        let Some((_, root)) = roots.filter_map(|url| Some((self.score_url(&url)?, url))).max()
        else {
            return Vec::new();
        };
        let default_alpn = if root.scheme == Protocol::Wss { "http/1.1" } else { "h3" };
        let negotiated_alpn = root.alpn.as_deref().unwrap_or(default_alpn);
        let best_score = urls.iter().filter_map(|url| self.score_url(url)).max();
        let is_best = |url: &ListenUrl| {
            self.score_url(url) == best_score
                && url.scheme == root.scheme
                && url.alpn.as_ref().is_none_or(|alpn| alpn == negotiated_alpn)
        };
        (0..urls.len()).filter(|&index| best_score.is_some() && is_best(&urls[index])).collect()
    }
}

#[test]
fn stale_gateway_keeps_the_lobby_however_many_matches_it_has_missed() {
    let parse_url = |path: &str| format!("wss://0.0.0.0:1{path}").parse::<ListenUrl>().unwrap();
    let (mut table, mut refusals) = (ListenTable::default(), Refusals::default());
    table.insert(&parse_url("/"), 0);
    for number in 1..=1000 {
        let url = parse_url(&format!("/m/{number}"));
        refusals.add_loss(MapVersion(number), Some(&url), &[parse_url("/")]);
    }
    assert!(postcard::to_vec(&refusals).unwrap().len() < 4096);
    let address = "192.0.2.1:1".parse().unwrap();
    for (segments, map_version, is_refused) in [
        (vec!["lobby"], 0, false),
        (vec!["m", "1"], 0, true),
        (vec!["m", "1000"], 999, true),
        (vec!["m", "1001"], 999, false),
        (vec!["m", "1000"], 1000, false),
    ] {
        let (name, alpn) = ("", Vec::new());
        let client = Client {
            is_udp: false,
            address,
            is_public_ip: true,
            name,
            alpn,
            segments,
            spelling: 0,
        };
        let (_, info, stamp) = client.open_stream(&table, map_version).unwrap();
        assert_eq!(refusals.is_refused(&info, &stamp), is_refused, "{client:?}");
    }
}

proptest! {
    /// Each step adds a URL to its service, or removes it.
    #[test]
    fn stream_from_any_earlier_map_is_refused_unless_its_service_still_owns_it(
        (urls, _) in generate_table().prop_filter("no URL", |(urls, _)| !urls.is_empty()),
        steps in vec(any::<prop::sample::Index>(), 1..200),
        clients in vec(generate_client(), 20),
    ) {
        let mut tables = vec![ListenTable::default()];
        let mut services: [(Vec<ListenUrl>, Refusals); SERVICE_COUNT] = Default::default();
        for step in steps {
            let (url, service) = (step.get(&urls), step.index(urls.len()) % SERVICE_COUNT);
            let (mut table, own_urls) = (tables.last().unwrap().clone(), &mut services[service].0);
            let losers = if own_urls.contains(url) {
                own_urls.retain(|own| own != url);
                table.remove(url, &service);
                vec![service]
            } else {
                own_urls.push(url.clone());
                table.insert(url, service);
                table.list_shadowed(url).into_iter().copied().filter(|&it| it != service).collect()
            };
            for loser in losers {
                let (own_urls, refusals) = &mut services[loser];
                refusals.add_loss(MapVersion(tables.len() as u64), Some(url), own_urls);
            }
            tables.push(table);
        }
        for client in clients {
            let Some((owner, ..)) = client.route(tables.last().unwrap()) else { continue };
            for (map_version, table) in tables.iter().enumerate() {
                if let Some((service, info, stamp)) = client.open_stream(table, map_version) {
                    let is_fenced = services[service].1.is_refused(&info, &stamp);
                    prop_assert!(service == owner || is_fenced, "{client:?} {stamp:?}");
                }
            }
        }
    }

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

#[test]
fn gateway_labels_are_valid_and_distinct() {
    assert_eq!(format_gateway_label("gateway-1"), "via--gateway-1");
    let long_names = ["1", "2"].map(|suffix| "g".repeat(62) + suffix);
    let names = ["a-b", "a.b", "a_b", "A-b", "a-", "a.", &long_names[0], &long_names[1]];
    let labels = std::collections::BTreeSet::from(names.map(format_gateway_label));
    assert_eq!(labels.len(), names.len());
    for label in labels {
        assert!(label.len() <= 63 && !label.ends_with('-'), "{label}");
        assert!(label.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-')));
    }
}
