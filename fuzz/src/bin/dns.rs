//! DNS queries. Each answer decodes, has the query's id and fits UDP, and is itself not answered.
#![no_main]

#[path = "../../../crates/splice-gateway/src/dns/authority.rs"]
mod authority;
#[path = "../../../crates/splice-gateway/src/dns/names.rs"]
mod names;
#[path = "../../../crates/splice-gateway/src/dns/options.rs"]
mod options;

use std::sync::LazyLock;

use authority::{Authority, Transport};
use hickory_proto::op::Message;
use options::DnsOptions;
use serde_json::json;
use splice_proto::id::{LinkSecret, ServiceId};

const MAX_UDP_PAYLOAD_BYTES: usize = 1232;

static AUTHORITY: LazyLock<Authority> = LazyLock::new(|| {
    let options = json!({ "zones": ["test"], "name_servers": ["ns.example"], "aliases": { "c.test": "d.example" } });
    let gateway =
        json!({ "name": "g", "public_ips": ["192.0.2.1", "2001:db8::1"], "is_available": true });
    let view = json!({
        "group": { "peers": [], "private_networks": [], "quic_secret": LinkSecret(0), "public_gateways": [gateway] },
        "services": [{
            "name": "s",
            "listen": ["wss://0.0.0.0:1?server_name=a.test", "tls://[::]:1?server_name=*.b.test"],
            "route": { "service_id": ServiceId(1), "version": 1, "generation": 1 },
            "is_holder_suspected": false,
        }],
        "removed_services": [],
    });
    let authority = Authority::new(&serde_json::from_value(options).unwrap()).unwrap();
    authority.apply_delta(&serde_json::from_str(&view.to_string()).unwrap());
    authority
});

libfuzzer_sys::fuzz_target!(|query: &[u8]| {
    for transport in [Transport::Udp, Transport::Tcp] {
        let Some(answer) = AUTHORITY.answer_query(query, transport) else { continue };
        Message::from_vec(&answer).unwrap();
        assert_eq!(answer[..2], query[..2]);
        assert!(transport == Transport::Tcp || answer.len() <= MAX_UDP_PAYLOAD_BYTES);
        assert_eq!(AUTHORITY.answer_query(&answer, transport), None);
    }
});
