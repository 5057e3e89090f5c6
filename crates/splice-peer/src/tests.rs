use splice_identity::{Authority, DEFAULT_LIFETIME};
use tokio::net::TcpListener;

use super::*;

fn issue_credentials(authority: &Authority, identity: &str) -> Credentials {
    let identity = format!("splice://{identity}").parse().unwrap();
    let pem = authority.issue_certificate(&identity, &[], DEFAULT_LIFETIME).unwrap();
    let ca_pem = authority.certificate_pem();
    Credentials::from_pem(ca_pem, &pem.certificate_chain_pem, &pem.private_key_pem).unwrap()
}

/// Dials the gateway `b`, and returns the identity under which `server` has received a message.
async fn send_greeting(
    client: &Credentials,
    server: &Credentials,
    protocol: Protocol,
) -> Result<String> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let send = async {
        let address = listener.local_addr()?;
        let mut connection = PeerConnection::dial_gateway(client, "b", address, protocol).await?;
        connection.sender.send_message(&7_u8).await
    };
    let receive = async {
        let mut connection =
            PeerConnection::accept_peer(server, listener.accept().await?.0).await?;
        assert_eq!(connection.receiver.receive_message::<u8>().await?, 7);
        assert_eq!(connection.protocol, protocol);
        Ok(connection.identity.to_string())
    };
    tokio::join!(send, receive).1
}

#[tokio::test]
async fn only_the_named_gateway_and_the_role_of_the_protocol_connect() {
    let authority = Authority::create_root("test").unwrap();
    for (client, server, protocol, is_expected) in [
        ("gateway/a", "gateway/b", Protocol::Evacuation, true),
        ("control/a", "gateway/b", Protocol::EvacuationCall, true),
        ("gateway/a", "gateway/c", Protocol::Evacuation, false),
        ("gateway/a", "agent/b", Protocol::Evacuation, false),
        ("agent/a", "gateway/b", Protocol::Evacuation, false),
        ("control/a", "gateway/b", Protocol::Evacuation, false),
        ("gateway/a", "gateway/b", Protocol::EvacuationCall, false),
    ] {
        let [own, other] = [client, server].map(|it| issue_credentials(&authority, it));
        let identity = send_greeting(&own, &other, protocol).await.ok();
        let expected_identity = is_expected.then(|| format!("splice://{client}"));
        assert_eq!(identity, expected_identity, "{client} dials {server} for {protocol:?}");
    }
}

#[tokio::test]
async fn gateway_of_another_cluster_is_refused() {
    let [client, server] = ["gateway/a", "gateway/b"]
        .map(|identity| issue_credentials(&Authority::create_root("test").unwrap(), identity));
    assert!(send_greeting(&client, &server, Protocol::Evacuation).await.is_err());
}

#[tokio::test]
async fn revocation_ends_an_established_connection_and_refuses_the_next() {
    let authority = Authority::create_root("test").unwrap();
    for is_by_name in [false, true] {
        let [client, server] =
            ["gateway/a", "gateway/b"].map(|it| issue_credentials(&authority, it));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, protocol) = (listener.local_addr().unwrap(), Protocol::Evacuation);
        let dial = PeerConnection::dial_gateway(&client, "b", address, protocol);
        let accept =
            async { PeerConnection::accept_peer(&server, listener.accept().await?.0).await };
        let (mut dialled, mut accepted) = tokio::try_join!(dial, accept).unwrap();
        match is_by_name {
            true => server.set_revoked_subjects([("gateway/a".into(), Default::default())].into()),
            false => server.set_revoked_keys(vec![client.certificate_info().key_id.clone()]),
        }
        dialled.sender.send_message(&7_u8).await.unwrap();
        assert!(accepted.receiver.receive_message::<u8>().await.is_err());
        assert!(accepted.sender.send_message(&7_u8).await.is_err());
        assert!(send_greeting(&client, &server, protocol).await.is_err());
    }
}
