//! Backends that move to another core.

use std::{sync::Arc, time::Duration};

use splice_api::Scheme;
use splice_proto::{frame::AbortReason, id::InstanceId};

use super::fixture::*;
use crate::{
    BackendState, ClientEvent::*, ClientKey, CloseReason, Destination, Service,
    backend::MAX_QUIC_CLIENTS_PER_TUNNEL,
};

const TUNNEL_TIMEOUT: Duration = Duration::from_secs(60);

#[test]
fn stream_continues_on_the_same_link_with_its_unsent_data() {
    let mut fixture = Fixture::new();
    let service = fixture.create_service(1, 1);
    let key = fixture.connect_client(&service);
    let stream = fixture.expect_stream(key);
    fixture.send_data(stream, b"a");
    fixture.core.get_tunnel(stream.tunnel).unwrap().send_data(stream.id, b"b").unwrap();
    let links = Vec::from_iter(fixture.links.values().copied());
    let (clients, mut predecessor) = fixture.upgrade_core(&service, TUNNEL_TIMEOUT);
    fixture.send_data(clients[0].1.unwrap(), b"c");
    fixture.advance_time(10);
    assert_eq!(fixture.received[&InstanceId(1)], b"abc");
    assert!(fixture.links.values().eq(&links));
    assert!(predecessor.poll_action().is_none() && predecessor.poll_flush());
}

#[test]
fn changed_timeout_replaces_the_link_once_and_keeps_the_stream() {
    let mut fixture = Fixture::new();
    let service = fixture.create_service(1, 1);
    let key = fixture.connect_client(&service);
    fixture.expect_stream(key);
    let (_, first_link) = *fixture.links.values().next().unwrap();
    let (clients, _) = fixture.upgrade_core(&service, 2 * TUNNEL_TIMEOUT);
    fixture.advance_time(5);
    fixture.send_data(clients[0].1.unwrap(), b"a");
    assert_eq!(fixture.received[&InstanceId(1)], b"a");
    assert_eq!(Vec::from_iter(fixture.links.values().map(|it| it.1.0)), [first_link.0 + 1]);
}

#[test]
fn timeouts_of_a_waiting_client_and_of_a_detached_tunnel_continue() {
    let mut fixture = Fixture::new();
    let [detached, unreachable] = [1, 2].map(|id| fixture.create_service(id, id as u64));
    let key = fixture.connect_client(&detached);
    fixture.expect_stream(key);
    fixture.is_reachable = false;
    fixture.advance_time(TUNNEL_TIMEOUT.as_secs() - 1);
    let (clients, _) = fixture.upgrade_core(&detached, TUNNEL_TIMEOUT);
    assert_eq!(fixture.take_events(clients[0].0), []);
    fixture.advance_time(2);
    assert_eq!(fixture.take_events(clients[0].0), [TunnelLost(AbortReason::GatewayLost)]);

    fixture.publish_route(&detached, None);
    fixture.connect_client(&unreachable);
    fixture.advance_time(CONNECT_TIMEOUT_S - 1);
    let (clients, _) = fixture.upgrade_core(&unreachable, TUNNEL_TIMEOUT);
    assert_eq!(fixture.take_events(clients[0].0), []);
    fixture.advance_time(1);
    assert_eq!(fixture.take_events(clients[0].0), [Failed(CloseReason::ConnectTimeout)]);
}

#[test]
fn quic_client_keeps_a_tunnel_of_its_own_in_the_predecessor() {
    let mut fixture = Fixture::new();
    let service = fixture.create_service(1, 1);
    let quic_key = connect_quic_client(&mut fixture, &service);
    let tcp_key = fixture.connect_client(&service);
    let [quic_stream, tcp_stream] = [quic_key, tcp_key].map(|key| fixture.expect_stream(key));
    let (clients, mut predecessor) = fixture.upgrade_core(&service, TUNNEL_TIMEOUT);
    assert_eq!(clients.len(), 1);
    assert_eq!(predecessor.get_tunnel(quic_stream.tunnel).unwrap().stream_count(), 1);
    assert!(predecessor.get_tunnel(tcp_stream.tunnel).is_none());
}

#[test]
fn first_quic_client_stalls_with_the_established_tcp_clients() {
    let mut fixture = Fixture::new();
    let service = fixture.create_service(1, 1);
    let tcp_key = fixture.connect_client(&service);
    fixture.expect_stream(tcp_key);
    fixture.is_reachable = false;
    let quic_key = connect_quic_client(&mut fixture, &service);
    fixture.advance_time(3 * CONNECT_TIMEOUT_S);
    assert_eq!(fixture.take_events(quic_key), []);
    fixture.is_reachable = true;
    fixture.advance_time(3);
    fixture.expect_stream(quic_key);
}

#[test]
fn full_quic_tunnel_gets_no_client_until_one_has_left() {
    let mut fixture = Fixture::new();
    let service = fixture.create_service(1, 1);
    let connect_client = |fixture: &mut Fixture| {
        let key = connect_quic_client(fixture, &service);
        (key, fixture.expect_stream(key).tunnel)
    };
    // Clients that still wait for their stream count too.
    let first_key = connect_quic_client(&mut fixture, &service);
    for _ in 1..MAX_QUIC_CLIENTS_PER_TUNNEL {
        connect_quic_client(&mut fixture, &service);
    }
    let (_, second_tunnel) = connect_client(&mut fixture);
    let first_tunnel = fixture.expect_stream(first_key).tunnel;
    assert_ne!(first_tunnel, second_tunnel);
    fixture.core.close_client(first_key, CloseReason::Banned, None);
    assert_eq!(connect_client(&mut fixture).1, first_tunnel);
    assert_eq!(connect_client(&mut fixture).1, second_tunnel);
}

/// A tunnel's bytes have the layout of an instance's checkpoint, which must not change for gateways.
#[test]
fn tunnel_of_transfer_format_1_imports_and_keeps_its_length() {
    let get_tunnel_len = |state: &BackendState| {
        splice_golden::to_value(state).unwrap()["upstream"]["tunnel"].as_array().map(Vec::len)
    };
    let mut tunnel_count = 0;
    for (bytes, _) in splice_golden::list_samples("upgrade_tunnel") {
        let (mut fixture, (state, _)) =
            (Fixture::new(), postcard::take_from_bytes(&bytes).unwrap());
        let (service, expected_len) = (fixture.create_service(1, 1), get_tunnel_len(&state));
        let imported = fixture.core.import_backend(&service, state, |key| key).unwrap();
        let (state, keys) = fixture.core.export_backends().next().unwrap();
        assert_eq!(
            (get_tunnel_len(&state), keys.clients.len()),
            (expected_len, imported.clients.len())
        );
        tunnel_count += usize::from(expected_len.is_some());
    }
    assert!(tunnel_count > 0);
}

fn connect_quic_client(fixture: &mut Fixture, service: &Arc<Service>) -> ClientKey {
    let destination = Destination::from_address(Scheme::Quic, ([192, 0, 2, 1], 1).into());
    let quic_key = fixture.core.add_client(Scheme::Quic, destination.address, None, |key| key);
    let info = destination.describe_connection(destination.address).into();
    fixture.core.open_client(quic_key, service, info, destination.create_stamp(service.id));
    quic_key
}
