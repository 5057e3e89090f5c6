//! Turns one DNS query into its response, without I/O.

use std::time::{Duration, Instant};

use hickory_proto::{
    op::{Edns, Header, Message, MessageType, Metadata, OpCode, Query, ResponseCode},
    rr::{
        DNSClass, Name, RData, Record, RecordType,
        rdata::{CNAME, NS, SOA},
    },
    serialize::binary::BinDecodable,
};
use parking_lot::{Mutex, RwLock};
use rand::seq::SliceRandom;
use splice_api::{GatewayView, WATCH_KEEPALIVE_INTERVAL};

use super::{DnsOptions, names::NameTable, options::ZoneSettings};

/// This many AAAA records fit into 512 bytes with any name, so no address needs TCP.
const MAX_ADDRESS_COUNT: usize = 8;
/// The largest UDP payload that no IPv6 path fragments.
const MAX_UDP_PAYLOAD_BYTES: u16 = 1232;
/// The refresh, retry and expire fields of the SOA record. Only secondaries would use them.
const SOA_INTERVAL_S: i32 = 3600;
/// After this time without a confirmation, the map may lack services whose creation has been acknowledged.
const MAX_MAP_AGE: Duration =
    Duration::from_millis(WATCH_KEEPALIVE_INTERVAL.as_millis() as u64 * 3 / 2);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Transport {
    Udp,
    Tcp,
}

/// The zones of one gateway.
pub(crate) struct Authority {
    settings: ZoneSettings,
    /// `None` until the gateway has a map.
    names: RwLock<Option<NameTable>>,
    /// The map has every change that was committed before this time.
    map_confirmed_at: Mutex<Option<Instant>>,
}

impl Authority {
    pub(crate) fn new(options: &DnsOptions) -> anyhow::Result<Self> {
        let (names, map_confirmed_at) = Default::default();
        Ok(Self { settings: options.parse_settings()?, names, map_confirmed_at })
    }

    /// Records that the map was current at `now`.
    pub(crate) fn confirm_map(&self, now: Instant) {
        *self.map_confirmed_at.lock() = Some(now);
    }

    pub(crate) fn apply_delta(&self, delta: &GatewayView) {
        let zones = &self.settings.zones;
        if !zones.is_empty() {
            self.names.write().get_or_insert_with(NameTable::new).apply_delta(delta, zones);
        }
    }

    /// Returns `None` if `bytes` is not a query. Answering a response could start a loop.
    pub(super) fn answer_query(&self, bytes: &[u8], transport: Transport) -> Option<Vec<u8>> {
        let metadata = Header::from_bytes(bytes).ok()?.metadata;
        if metadata.message_type != MessageType::Query {
            return None;
        }
        let mut response = Message::response(metadata.id, metadata.op_code);
        response.metadata = Metadata::response_from_request(&metadata);
        let Ok(request) = Message::from_vec(bytes) else {
            response.metadata.response_code = ResponseCode::FormErr;
            return response.to_vec().ok();
        };
        if let Some(request_edns) = &request.edns {
            let edns = response.edns.insert(Edns::new()).set_max_payload(MAX_UDP_PAYLOAD_BYTES);
            // See RFC 3225, section 3.
            edns.set_dnssec_ok(request_edns.flags().dnssec_ok);
        }
        response.queries.extend(request.queries.first().cloned());
        response.metadata.response_code = match &request.queries[..] {
            _ if metadata.op_code != OpCode::Query => ResponseCode::NotImp,
            _ if request.version() > 0 => ResponseCode::BADVERS,
            [query] => self.add_records(query, &mut response),
            _ => ResponseCode::FormErr,
        };
        let encoded = response.to_vec().ok()?;
        let max_udp_bytes = request.max_payload().min(MAX_UDP_PAYLOAD_BYTES).into();
        match transport == Transport::Udp && encoded.len() > max_udp_bytes {
            true => response.truncate().to_vec().ok(),
            false => Some(encoded),
        }
    }

    fn add_records(&self, query: &Query, response: &mut Message) -> ResponseCode {
        let zones = self.settings.zones.iter().filter(|zone| zone.zone_of(&query.name));
        let is_supported = query.query_class == DNSClass::IN
            && !matches!(query.query_type, RecordType::AXFR | RecordType::IXFR);
        let Some(zone) = zones.max_by_key(|zone| zone.num_labels()).filter(|_| is_supported) else {
            return ResponseCode::Refused;
        };
        let found = self.names.read().as_ref().map(|names| self.find_data(names, query, zone));
        // A resolver takes NXDOMAIN as final, and asks another server after SERVFAIL.
        let is_current = self.map_confirmed_at.lock().is_some_and(|it| it.elapsed() < MAX_MAP_AGE);
        let Some(found) = found.filter(|found| found.is_some() || is_current) else {
            return ResponseCode::ServFail;
        };
        let code = if found.is_some() { ResponseCode::NoError } else { ResponseCode::NXDomain };
        let create_record =
            |name: &Name, data| Record::from_rdata(name.clone(), self.settings.ttl_s, data);
        response.metadata.authoritative = true;
        response
            .answers
            .extend(found.into_iter().flatten().map(|it| create_record(&query.name, it)));
        if response.answers.is_empty() {
            response.authorities.push(create_record(zone, self.build_soa(zone)));
        }
        code
    }

    /// Returns `None` if the name does not exist.
    fn find_data(&self, names: &NameTable, query: &Query, zone: &Name) -> Option<Vec<RData>> {
        let (name, ZoneSettings { aliases, addresses, name_servers, .. }) =
            (&query.name, &self.settings);
        if let Some(target) = aliases.get(name) {
            return Some(vec![RData::CNAME(CNAME(target.clone()))]);
        }
        let record_type = match query.query_type {
            RecordType::SOA if name == zone => return Some(vec![self.build_soa(zone)]),
            RecordType::NS if name == zone => {
                return Some(name_servers.iter().cloned().map(NS).map(RData::NS).collect());
            }
            // One record set is enough (RFC 8482, section 4.1).
            RecordType::ANY => RecordType::A,
            record_type => record_type,
        };
        let fixed_ips = addresses.get(name).map(|ips| ips.iter().copied().collect());
        let Some(ips) = fixed_ips.or_else(|| names.resolve_name(name, zone)) else {
            return aliases
                .keys()
                .chain(addresses.keys())
                .any(|it| name.zone_of(it))
                .then(Vec::new);
        };
        let data = ips.into_iter().map(RData::from);
        let mut data: Vec<_> = data.filter(|data| data.record_type() == record_type).collect();
        // Most clients dial the first address.
        data.shuffle(&mut rand::rng());
        data.truncate(MAX_ADDRESS_COUNT);
        Some(data)
    }

    fn build_soa(&self, zone: &Name) -> RData {
        let ZoneSettings { name_servers, ttl_s, .. } = &self.settings;
        let mailbox = zone.prepend_label("hostmaster").unwrap_or_else(|_| zone.clone());
        let (primary, interval_s) = (name_servers[0].clone(), SOA_INTERVAL_S);
        RData::SOA(SOA::new(primary, mailbox, 1, interval_s, interval_s, interval_s, *ttl_s))
    }
}
