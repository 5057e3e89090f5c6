//! The listen URLs of many services. A lookup costs a few hash lookups for each label and path
//! segment that the client sent, whatever the number of URLs.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    net::{IpAddr, SocketAddr},
};

use super::{
    HostName, ListenUrl, Preamble, RoutePath, name::list_covering_keys, path::list_prefixes,
    url::to_unspecified,
};
use crate::protocol::Protocol;

/// Maps listen URLs to values. Of several values with one URL, the least matches.
#[derive(Debug, Clone, PartialEq)]
pub struct ListenTable<V> {
    ports: HashMap<Port, HashMap<IpAddr, BTreeMap<Preamble, Names<V>>>>,
}

/// Whether it is UDP, and its number.
type Port = (bool, u16);
/// By name key, then by required ALPN identifier and scheme.
type Names<V> = HashMap<String, HashMap<Vec<u8>, BTreeMap<Protocol, Paths<V>>>>;
/// The entries of each path, in ascending order.
type Paths<V> = HashMap<String, Vec<(ListenUrl, V)>>;

/// What a client has told a gateway before its HTTP request, if it sends one.
#[derive(Debug, Clone, Copy)]
pub struct Dial<'a> {
    pub is_udp: bool,
    pub address: SocketAddr,
    /// Whether the unspecified IP of a listen URL stands for `address` on this gateway.
    pub is_public_ip: bool,
    pub name: &'a HostName,
    /// In the client's order of preference.
    pub alpn: &'a [&'a [u8]],
}

/// How a gateway answers a ClientHello.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Negotiation<'a> {
    pub scheme: Protocol,
    pub alpn: Option<&'a [u8]>,
}

impl<V> Default for ListenTable<V> {
    fn default() -> Self {
        Self { ports: HashMap::new() }
    }
}

/// Runs `$edit` on the entry of `$map` at `$key`, and removes the entry if that leaves it empty.
macro_rules! edit_entry {
    ($map:expr, $key:expr, |$entry:ident| $edit:expr) => {{
        let key = $key;
        let $entry = $map.entry(key.to_owned()).or_default();
        $edit;
        if $entry.is_empty() {
            $map.remove(key);
        }
    }};
}

impl<V: Ord> ListenTable<V> {
    pub fn insert(&mut self, url: &ListenUrl, value: V) {
        self.edit_entries(url, |entries| {
            entries.push((url.clone(), value));
            entries.sort();
        });
    }

    /// Reverts one [`Self::insert`] with the same arguments.
    pub fn remove(&mut self, url: &ListenUrl, value: &V) {
        self.edit_entries(url, |entries| {
            if let Ok(index) =
                entries.binary_search_by_key(&(url, value), |entry| (&entry.0, &entry.1))
            {
                entries.remove(index);
            }
        });
    }

    /// Returns what the clients of the dialled address send first, or `None` if it has no URL.
    pub fn get_preamble(&self, dial: &Dial) -> Option<Preamble> {
        self.list_addresses(dial).next()?.keys().next().copied()
    }

    /// Selects the scheme and ALPN identifier of the most specific URL, regardless of its path.
    pub fn negotiate<'a>(&self, dial: &Dial<'a>) -> Option<Negotiation<'a>> {
        let (required_alpn, schemes) = self.list_candidates(dial).next()?;
        let scheme = *schemes.keys().next()?;
        let alpn = match scheme {
            _ if !required_alpn.is_empty() => Some(required_alpn),
            // A QUIC handshake fails unless it selects an offered identifier (RFC 9001, 8.1).
            Protocol::Quic => dial.alpn.first().copied(),
            Protocol::Wss => dial.alpn.iter().copied().find(|alpn| alpn == b"http/1.1"),
            _ => None,
        };
        Some(Negotiation { scheme, alpn })
    }

    /// Returns the value of the most specific URL that matches, if that URL has `scheme` and
    /// suits the identifier that [`Self::negotiate`] selects.
    pub fn find(&self, dial: &Dial, scheme: Protocol, path: &RoutePath) -> Option<&V> {
        let entries = (self.list_candidates(dial).flat_map(|(_, schemes)| schemes.values()))
            .find_map(|paths| list_prefixes(path.as_str()).find_map(|prefix| paths.get(prefix)))?;
        let (url, value) = entries.first()?;
        let alpn = self.negotiate(dial)?.alpn.unwrap_or_default();
        (url.scheme == scheme && url.accepts_alpn(alpn)).then_some(value)
    }

    /// Returns the values of the entries that [`ListenUrl::conflicts_with`] `url`.
    pub fn list_conflicts(&self, url: &ListenUrl) -> BTreeSet<&V> {
        let mut entries = Vec::new();
        for (preamble, names) in self.list_overlapping_addresses(url).flat_map(|(_, kinds)| kinds) {
            if *preamble != url.get_preamble() {
                entries.extend(list_paths(names.values()).flat_map(HashMap::values));
                continue;
            }
            let by_alpn = names.get(url.get_name_key());
            let schemes = by_alpn.and_then(|by_alpn| by_alpn.get(url.get_required_alpn()));
            for (&scheme, paths) in schemes.into_iter().flatten() {
                if scheme == url.scheme {
                    entries.extend(paths.get(url.path.as_str()));
                } else {
                    entries.extend(paths.values());
                }
            }
        }
        collect_values(entries, |other| url.conflicts_with(other))
    }

    /// Returns whether any entry has the port of `url`, on an overlapping IP address.
    pub fn is_address_used(&self, url: &ListenUrl) -> bool {
        self.list_overlapping_addresses(url).next().is_some()
    }

    /// Returns the values of the entries that `url` [`ListenUrl::shadows`].
    pub fn list_shadowed(&self, url: &ListenUrl) -> BTreeSet<&V> {
        let (mut entries, key) = (Vec::new(), url.get_name_key());
        for (&ip, kinds) in self.list_overlapping_addresses(url) {
            for names in kinds.values() {
                if ip != url.get_address().ip() {
                    entries.extend(list_paths(names.values()).flat_map(HashMap::values));
                    continue;
                }
                let wider_names = list_covering_keys(key).skip(1).filter_map(|key| names.get(key));
                entries.extend(list_paths(wider_names).flat_map(HashMap::values));
                for (alpn, schemes) in names.get(key).into_iter().flatten() {
                    for paths in schemes.values() {
                        if alpn == url.get_required_alpn() {
                            let prefixes = list_prefixes(url.path.as_str());
                            entries.extend(prefixes.filter_map(|prefix| paths.get(prefix)));
                        } else {
                            entries.extend(paths.values());
                        }
                    }
                }
            }
        }
        collect_values(entries, |other| url.shadows(other))
    }

    fn edit_entries(&mut self, url: &ListenUrl, edit: impl FnOnce(&mut Vec<(ListenUrl, V)>)) {
        edit_entry!(self.ports, &get_port(url), |addresses| {
            edit_entry!(addresses, &url.get_address().ip(), |kinds| {
                edit_entry!(kinds, &url.get_preamble(), |names| edit_name(names, url, edit))
            })
        });
    }

    /// Returns the URLs of the dialled IP, then those of the unspecified IP.
    fn list_addresses(&self, dial: &Dial) -> impl Iterator<Item = &BTreeMap<Preamble, Names<V>>> {
        let addresses = self.ports.get(&(dial.is_udp, dial.address.port()));
        let ip = dial.address.ip().to_canonical();
        let ips = [Some(ip), dial.is_public_ip.then(|| to_unspecified(ip))];
        ips.into_iter().filter_map(move |ip| addresses?.get(&ip?))
    }

    /// Returns the URLs that match `dial`, most specific first, with the identifier they require.
    fn list_candidates<'a>(
        &self,
        dial: &Dial<'a>,
    ) -> impl Iterator<Item = (&'a [u8], &BTreeMap<Protocol, Paths<V>>)> {
        let preamble = self.get_preamble(dial);
        (self.list_addresses(dial).filter_map(move |kinds| kinds.get(&preamble?)))
            .flat_map(|names| {
                list_covering_keys(dial.name.as_str()).filter_map(|key| names.get(key))
            })
            .flat_map(|by_alpn| {
                let identifiers = dial.alpn.iter().copied().chain([b"".as_slice()]);
                identifiers.filter_map(|alpn| Some((alpn, by_alpn.get(alpn)?)))
            })
    }

    fn list_overlapping_addresses(
        &self,
        url: &ListenUrl,
    ) -> impl Iterator<Item = (&IpAddr, &BTreeMap<Preamble, Names<V>>)> {
        self.ports.get(&get_port(url)).into_iter().flatten().filter(|(ip, _)| url.overlaps_ip(**ip))
    }
}

fn get_port(url: &ListenUrl) -> Port {
    (url.scheme.has_udp_port(), url.address.port())
}

fn edit_name<V>(
    names: &mut Names<V>,
    url: &ListenUrl,
    edit: impl FnOnce(&mut Vec<(ListenUrl, V)>),
) {
    edit_entry!(names, url.get_name_key(), |by_alpn| {
        edit_entry!(by_alpn, url.get_required_alpn(), |schemes| {
            edit_entry!(schemes, &url.scheme, |paths| {
                edit_entry!(paths, url.path.as_str(), |entries| edit(entries))
            })
        })
    });
}

fn list_paths<'a, V: 'a>(
    names: impl Iterator<Item = &'a HashMap<Vec<u8>, BTreeMap<Protocol, Paths<V>>>>,
) -> impl Iterator<Item = &'a Paths<V>> {
    names.flat_map(HashMap::values).flat_map(BTreeMap::values)
}

fn collect_values<V: Ord>(
    entries: Vec<&Vec<(ListenUrl, V)>>,
    is_selected: impl Fn(&ListenUrl) -> bool,
) -> BTreeSet<&V> {
    let selected = entries.into_iter().flatten().filter(|(url, _)| is_selected(url));
    selected.map(|(_, value)| value).collect()
}
