//! An instance refuses the connections that were not meant for its service.

use splice_proto::{
    frame::{AbortReason, ConnectionInfo, LinkMessage, Message, Protocol, StreamKind},
    holder::{Action, ExitReason},
    id::{Incarnation, MapVersion, ServiceId},
    listen::{HostName, Refusals, RouteStamp},
    route::GatewayRoster,
};

use crate::fixture::Fixture;

/// The service lost port 80 in version 5.
fn create_refusals() -> Refusals {
    let mut refusals = Refusals::default();
    refusals.add_loss(MapVersion(5), Some(&"tcp://0.0.0.0:80".parse().unwrap()), &[]);
    refusals
}

/// Returns whether the service gets the bytes of a client of `port`. `stamp` is a service id and a
/// map version.
fn is_delivered(fixture: &mut Fixture, port: u16, stamp: Option<(u128, u64)>) -> bool {
    let address = ([127, 0, 0, 1], port).into();
    let (server_name, alpn, path, origin) = Default::default();
    let (protocol, client_address, public_address) = (Protocol::Tcp, address, address);
    let info = ConnectionInfo {
        protocol,
        client_address,
        public_address,
        server_name,
        alpn,
        path,
        origin,
    };
    let stamp = stamp.map(|(service_id, map_version)| RouteStamp {
        service_id: ServiceId(service_id),
        map_version: MapVersion(map_version),
        name: HostName::default(),
        path: None,
        tls_name: Some(HostName::new("tls.test")),
    });
    let (tunnel, kind) = (fixture.gateway_tunnel(), StreamKind::Connection(Box::new(info)));
    let stream = tunnel.open_stamped_stream(kind, stamp.as_ref(), ()).unwrap();
    tunnel.send_data(stream, b"secret").unwrap();
    fixture.run_until_idle();
    let is_delivered = fixture.at_service.bytes.contains_key(&stream);
    assert_ne!(
        fixture.at_gateway.aborted.contains(&(stream, AbortReason::WrongService)),
        is_delivered
    );
    is_delivered
}

/// Relays `refusals` to instance 0 as the gateway with incarnation 2, and returns the answer.
fn relay_refusals(fixture: &mut Fixture, refusals: &Refusals) -> Option<Message> {
    let (instance, mut output) = (&mut fixture.instances[0], Vec::new());
    let link = instance.accept_link("relay".into());
    assert!(
        instance.poll_input(link, &mut &*refusals.encode_relay(Incarnation(2), None)).is_none()
    );
    instance.write_output(link, &mut output, usize::MAX);
    instance.handle_link_closed(link);
    Message::decode(&output).unwrap().map(|decoded| decoded.message)
}

#[test]
fn connection_for_another_service_is_refused() {
    let mut fixture = Fixture::new();
    assert!(is_delivered(&mut fixture, 80, Some((1, 1))));
    assert!(!is_delivered(&mut fixture, 80, Some((2, 1))));
}

#[test]
fn relayed_refusals_travel_in_the_checkpoint() {
    let mut fixture = Fixture::new();
    let answer = relay_refusals(&mut fixture, &create_refusals());
    assert_eq!(answer, Some(Message::Link(LinkMessage::RefusalsApplied(MapVersion(5)))));
    fixture.grant_move(0);
    fixture.stage_target(0);
    fixture.release_source(0);
    assert!(!is_delivered(&mut fixture, 80, Some((1, 4))));
    assert!(is_delivered(&mut fixture, 81, Some((1, 4))));
    assert!(is_delivered(&mut fixture, 80, Some((1, 6))), "the service has regained the port");
}

#[test]
fn connection_without_a_stamp_is_refused_once_the_service_has_lost_a_url() {
    let mut fixture = Fixture::new();
    assert!(is_delivered(&mut fixture, 81, None));
    fixture.instances[0].handle_refusals(&create_refusals());
    assert!(!is_delivered(&mut fixture, 81, None));
}

#[test]
fn relayed_deletion_ends_the_instance_unless_its_gateway_is_removed() {
    for (incarnations, is_applied) in [(vec![1, 2], true), (vec![1], false)] {
        let (mut fixture, mut refusals) = (Fixture::new(), Refusals::default());
        let incarnations = incarnations.into_iter().map(Incarnation).collect();
        fixture.instances[0].handle_roster(&GatewayRoster { version: MapVersion(3), incarnations });
        refusals.add_deletion(MapVersion(5));
        assert_eq!(relay_refusals(&mut fixture, &refusals).is_some(), is_applied);
        assert_ne!(is_delivered(&mut fixture, 80, Some((1, 4))), is_applied);
        assert_eq!(fixture.actions.contains(&(0, Action::Exit(ExitReason::Fenced))), is_applied);
    }
}

#[test]
fn lost_tls_server_name_is_refused_whatever_the_request_names() {
    let (mut fixture, mut refusals) = (Fixture::new(), Refusals::default());
    for url in ["tls://0.0.0.0:80?server_name=tls.test", "tls://0.0.0.0:81?server_name=other.test"]
    {
        refusals.add_loss(MapVersion(5), Some(&url.parse().unwrap()), &[]);
    }
    relay_refusals(&mut fixture, &refusals);
    assert!(!is_delivered(&mut fixture, 80, Some((1, 4))));
    assert!(is_delivered(&mut fixture, 81, Some((1, 4))));
}
