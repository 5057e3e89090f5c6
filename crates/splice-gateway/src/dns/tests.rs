use std::{
    collections::BTreeSet,
    net,
    sync::Arc,
    time::{Duration, Instant},
};

use hickory_proto::{
    op::{Edns, Message, Query, ResponseCode},
    rr::{Name, RecordType},
};
use proptest::prelude::*;
use splice_api::{GatewayGroup, GatewayService, GatewayView, PublicGateway, PublicSocket};
use splice_proto::id::ServiceId;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpStream, UdpSocket},
};

use super::{Authority, DnsOptions, MIN_TCP_CONNECTIONS, Transport, serve_dns, serve_sockets};

const GATEWAY_COUNT: u8 = 12;
/// Gateway 1 cannot bind this TCP port.
const UNBOUND_PORT: u16 = 99;

fn create_empty_authority() -> Authority {
    let name_servers = (0..30).map(|index| format!("name-server-{index}.test")).collect();
    Authority::new(&DnsOptions {
        zones: vec!["Play.test".into()],
        name_servers,
        ..Default::default()
    })
    .unwrap()
}

/// Service `sN` listens on `urls[N]` and prefers the gateways N to N + 3.
fn create_authority(urls: &[&str]) -> Authority {
    create_named_authority(urls, |index| format!("s{index}"))
}

fn create_named_authority(urls: &[&str], get_name: impl Fn(usize) -> String) -> Authority {
    let create_service = |(index, url): (u128, _)| -> GatewayService {
        let gateways: Vec<_> = (index..index + 4).map(|index| format!("g{index}")).collect();
        let service = serde_json::json!({
            "name": get_name(index as usize),
            "listen": [url],
            "route": { "service_id": ServiceId(index), "version": 1, "generation": 1 },
            "is_holder_suspected": false,
            "preferred_gateways": gateways,
        });
        serde_json::from_str(&service.to_string()).unwrap()
    };
    let authority = create_empty_authority();
    set_availability(&authority, |_| true);
    let services = (0..).zip(urls).map(create_service).collect();
    authority.apply_delta(&GatewayView { services, ..Default::default() });
    authority.confirm_map(Instant::now() + Duration::from_hours(1));
    authority
}

#[test]
fn response_copies_the_dnssec_ok_bit() {
    for is_set in [false, true] {
        let mut request = Message::query();
        request.edns.insert(Edns::new()).set_dnssec_ok(is_set);
        let bytes =
            create_empty_authority().answer_query(&request.to_vec().unwrap(), Transport::Udp);
        let response = Message::from_vec(&bytes.unwrap()).unwrap();
        assert_eq!(response.edns.unwrap().flags().dnssec_ok, is_set);
    }
}

fn set_availability(authority: &Authority, is_available: fn(u8) -> bool) {
    let create_gateway = |index| PublicGateway {
        name: format!("g{index}"),
        public_ips: vec![[192, 0, 2, index].into(), format!("2001:db8::{index}").parse().unwrap()],
        failure_domain: None,
        is_available: is_available(index),
        unbound_sockets: Vec::from_iter((index == 1).then(|| PublicSocket {
            is_udp: false,
            address: ([192, 0, 2, index], UNBOUND_PORT).into(),
        })),
    };
    let group = serde_json::json!({
        "peers": [],
        "private_networks": [],
        "quic_secret": splice_proto::id::LinkSecret(0),
        "public_gateways": Vec::from_iter((0..GATEWAY_COUNT).map(create_gateway)),
    });
    let group: GatewayGroup = serde_json::from_str(&group.to_string()).unwrap();
    authority.apply_delta(&GatewayView { group: Some(group), ..Default::default() });
}

fn encode_query(name: &str, record_type: RecordType) -> Vec<u8> {
    let query = Query::query(Name::from_ascii(name).unwrap(), record_type);
    Message::query().add_query(query).to_vec().unwrap()
}

fn send_query(authority: &Authority, query: &[u8], transport: Transport) -> Message {
    Message::from_vec(&authority.answer_query(query, transport).unwrap()).unwrap()
}

/// Returns the last byte of each IPv4 address, in ascending order.
fn resolve_name(authority: &Authority, name: &str) -> Result<Vec<u8>, ResponseCode> {
    let response = send_query(authority, &encode_query(name, RecordType::A), Transport::Udp);
    let texts = response.answers.iter().map(|record| record.data.to_string());
    let bytes =
        BTreeSet::from_iter(texts.map(|it| it.rsplit('.').next().unwrap().parse().unwrap()));
    match response.metadata.response_code {
        ResponseCode::NoError => Ok(bytes.into_iter().collect()),
        code => Err(code),
    }
}

#[test]
fn each_kind_of_name_resolves_to_its_gateways() {
    let authority = create_authority(&[
        "tcp://0.0.0.0:1",
        "tls://0.0.0.0:2?server_name=chat.eu.play.test",
        "tls://0.0.0.0:2?server_name=*.rooms.play.test",
        "tls://0.0.0.0:2?server_name=main.rooms.play.test.",
        "tls://198.51.100.99:2?server_name=fixed.play.test",
        "tls://0.0.0.0:2?server_name=other.test",
        "tcp://[::]:3",
    ]);
    for (name, expected) in [
        ("S0.PLAY.test.", Ok(vec![0, 1, 2, 3])),
        ("chat.eu.play.test.", Ok(vec![1, 2, 3, 4])),
        ("a.b.rooms.play.test.", Ok(vec![2, 3, 4, 5])),
        ("main.rooms.play.test.", Ok(vec![3, 4, 5, 6])),
        ("fixed.play.test.", Ok(vec![99])),
        ("VIA--g9.a.rooms.play.test.", Ok(vec![9])),
        ("via--g9.play.test.", Ok(vec![9])),
        ("via--removed.s0.play.test.", Ok(vec![0, 1, 2, 3])),
        ("chat--VIA--g9.eu.play.test.", Ok(vec![9])),
        ("fixed--via--g9.play.test.", Ok(vec![99])),
        ("via--g9.s6.play.test.", Ok(vec![])),
        ("s6.play.test.", Ok(vec![])),
        ("eu.play.test.", Ok(vec![])),
        ("rooms.play.test.", Ok(vec![])),
        ("play.test.", Ok(vec![])),
        ("e.play.test.", Err(ResponseCode::NXDomain)),
        ("via--g9.unknown.play.test.", Err(ResponseCode::NXDomain)),
        ("other.test.", Err(ResponseCode::Refused)),
    ] {
        assert_eq!(resolve_name(&authority, name), expected, "{name}");
    }
    for (name, expected_count) in [
        ("s6.play.test.", 4),
        ("s0.play.test.", 0),
        ("via--g9.s6.play.test.", 1),
        ("via--g9.s0.play.test.", 0),
    ] {
        let response =
            send_query(&authority, &encode_query(name, RecordType::AAAA), Transport::Udp);
        assert_eq!(response.answers.len(), expected_count);
    }
}

#[test]
fn shared_name_covers_all_gateways_until_one_service_is_left() {
    let urls = ["a", "b"].map(|path| format!("wss://0.0.0.0:1/{path}?server_name=all.play.test"));
    let authority = create_authority(&[&urls[0], &urls[1]]);
    let answers =
        Vec::from_iter((0..40).map(|_| resolve_name(&authority, "all.play.test.").unwrap()));
    assert!(answers.iter().all(|answer| answer.len() == 8));
    assert_eq!(BTreeSet::from_iter(answers.concat()).len(), usize::from(GATEWAY_COUNT));
    for (id, expected) in [(0, Ok(vec![1, 2, 3, 4])), (1, Err(ResponseCode::NXDomain))] {
        let removed_services = vec![ServiceId(id)];
        authority.apply_delta(&GatewayView { removed_services, ..Default::default() });
        assert_eq!(resolve_name(&authority, "all.play.test."), expected);
    }
}

#[test]
fn unavailable_gateway_is_omitted_unless_all_are() {
    let authority = create_authority(&["tcp://0.0.0.0:1"]);
    set_availability(&authority, |index| (1..5).contains(&index));
    for name in ["s0.play.test.", "via--g0.s0.play.test."] {
        assert_eq!(resolve_name(&authority, name), Ok(vec![1, 2, 3, 4]));
    }
    set_availability(&authority, |_| false);
    assert_eq!(resolve_name(&authority, "s0.play.test."), Ok(vec![0, 1, 2, 3]));
}

#[test]
fn service_name_never_adds_an_address_to_the_server_name_of_another_service() {
    let authority = create_authority(&[
        "tls://198.51.100.20:1",
        "tls://198.51.100.21:1?server_name=s0.play.test",
        "tls://198.51.100.22:1",
        "tls://0.0.0.0:2?server_name=*.play.test",
        "tcp://0.0.0.0:3",
    ]);
    for (name, expected) in [("s0", vec![21]), ("s2", vec![3, 4, 5, 6]), ("s4", vec![4, 5, 6, 7])] {
        assert_eq!(resolve_name(&authority, &format!("{name}.play.test.")), Ok(expected), "{name}");
    }
}

#[test]
fn gateway_that_cannot_bind_a_port_is_omitted() {
    let authority = create_authority(&["tcp://0.0.0.0:99", "quic://0.0.0.0:99"]);
    for name in ["s0.play.test.", "via--g1.s0.play.test."] {
        assert_eq!(resolve_name(&authority, name), Ok(vec![0, 2, 3]));
    }
    assert_eq!(resolve_name(&authority, "s1.play.test."), Ok(vec![1, 2, 3, 4]));
}

#[test]
fn name_server_inside_the_zone_needs_an_address() {
    let mut options = DnsOptions {
        zones: vec!["play.test".into()],
        name_servers: vec!["NS1.dns.play.test".into()],
        ..Default::default()
    };
    assert!(options.validate().unwrap_err().to_string().contains("dns.addresses"));
    options.addresses.insert("ns1.dns.play.test".into(), vec![[192, 0, 2, 53].into()]);
    let authority = Authority::new(&options).unwrap();
    set_availability(&authority, |_| true);
    assert_eq!(resolve_name(&authority, "ns1.dns.play.test."), Ok(vec![53]));
    assert_eq!(resolve_name(&authority, "dns.play.test."), Ok(vec![]));
}

#[test]
fn gateway_with_a_stale_map_answers_known_names_and_denies_none() {
    let authority = create_authority(&["tcp://0.0.0.0:1"]);
    authority.confirm_map(Instant::now() - Duration::from_secs(2));
    assert_eq!(resolve_name(&authority, "s0.play.test."), Ok(vec![0, 1, 2, 3]));
    assert_eq!(resolve_name(&authority, "s1.play.test."), Err(ResponseCode::ServFail));
}

#[test]
fn gateway_without_a_map_denies_no_name() {
    assert_eq!(
        resolve_name(&create_empty_authority(), "s0.play.test."),
        Err(ResponseCode::ServFail)
    );
}

#[test]
fn long_response_is_truncated_only_over_udp() {
    let query = encode_query("play.test.", RecordType::NS);
    let results = [Transport::Udp, Transport::Tcp].map(|transport| {
        let response = send_query(&create_authority(&[]), &query, transport);
        (response.metadata.truncation, response.answers.len())
    });
    assert_eq!(results, [(true, 0), (false, 30)]);
}

proptest! {
    #[test]
    fn corrupt_query_gets_a_short_response_that_is_never_answered(
        edits in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 0..4),
        len in 0..80_usize,
    ) {
        let authority = create_authority(&["tls://0.0.0.0:1?server_name=*.play.test"]);
        let mut query = encode_query("via--g1.a.play.test.", RecordType::A);
        for (index, byte) in edits {
            *index.get_mut(&mut query) = byte;
        }
        query.truncate(len);
        if let Some(response) = authority.answer_query(&query, Transport::Udp) {
            prop_assert!(response.len() <= 512);
            prop_assert_eq!(authority.answer_query(&response, Transport::Udp), None);
        }
    }
}

/// Serves DNS on a wildcard UDP socket and a loopback listener, and returns their addresses.
fn spawn_server() -> [net::SocketAddr; 2] {
    let socket = net::UdpSocket::bind("0.0.0.0:0").unwrap();
    let listener = net::TcpListener::bind("127.0.0.1:0").unwrap();
    let addresses = [socket.local_addr().unwrap(), listener.local_addr().unwrap()];
    let authority = Arc::new(create_authority(&[]));
    tokio::spawn(async move {
        serve_sockets((socket, listener), &authority, MIN_TCP_CONNECTIONS).await
    });
    addresses
}

#[tokio::test]
async fn wildcard_socket_replies_from_the_address_of_the_query() {
    let [mut server, _] = spawn_server();
    server.set_ip([127, 0, 0, 2].into());
    let client = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    client.send_to(&encode_query("play.test", RecordType::A), server).await.unwrap();
    assert_eq!(client.recv_from(&mut [0; 512]).await.unwrap().1, server);
}

#[tokio::test]
async fn query_is_answered_while_idle_connections_exceed_the_limit() {
    let [_, server] = spawn_server();
    let mut clients = Vec::new();
    for _ in 0..2 * MIN_TCP_CONNECTIONS + 1 {
        clients.push(TcpStream::connect(server).await.unwrap());
    }
    let query = encode_query("play.test", RecordType::A);
    // Had the last client waited for the others' timeouts, the one before it would be closed.
    for client in clients.iter_mut().rev().take(2) {
        client.write_u16(query.len().try_into().unwrap()).await.unwrap();
        client.write_all(&query).await.unwrap();
        assert!(usize::from(client.read_u16().await.unwrap()) > query.len());
    }
    assert_eq!(clients[0].read(&mut [0]).await.unwrap(), 0);
}

#[tokio::test]
async fn concurrent_tcp_resolvers_are_all_answered() {
    let listener = net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (server, socket) =
        (listener.local_addr().unwrap(), net::UdpSocket::bind("127.0.0.1:0").unwrap());
    tokio::spawn(serve_dns(vec![(socket, listener)], Arc::new(create_authority(&[]))));
    let connections =
        futures_util::future::try_join_all((0..24).map(|_| TcpStream::connect(server)));
    let query = encode_query("play.test", RecordType::A);
    let message = [&[0, query.len() as u8], &query[..]].concat();
    for client in connections.await.unwrap().iter_mut().rev() {
        client.write_all(&message).await.unwrap();
        assert!(usize::from(client.read_u16().await.unwrap()) > query.len());
    }
}

#[test]
fn service_name_with_a_gateway_label_never_resolves_to_another_service() {
    let names = ["paris", "paris--via--lyon", "paris--via--g0"];
    let urls = ["tcp://198.51.100.100:1", "tcp://198.51.100.101:1", "tcp://198.51.100.102:1"];
    let authority = create_named_authority(&urls, |index| names[index].into());
    let results = names.map(|name| resolve_name(&authority, &format!("{name}.play.test")).unwrap());
    assert_eq!(results, [vec![100], vec![101], vec![]]);
}
