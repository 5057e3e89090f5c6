//! The echo server on quiche.

use std::{hint::black_box, io::Write};

use quiche::{Config, Connection, ConnectionId, RecvInfo};

use crate::{
    ALPN, EchoServer, Identity, Packet, SERVER_ADDRESS, STREAM_LIMIT, WINDOW_SIZE, to_address,
};

/// It finds a connection by index. That favours quiche, since the others look up a connection ID.
struct Server {
    config: Config,
    connections: Vec<Box<Connection>>,
}

pub fn create_server(identity: &Identity) -> Box<dyn EchoServer> {
    let mut file = tempfile::NamedTempFile::new().unwrap();
    write!(file, "{}{}", identity.cert.pem(), identity.signing_key.serialize_pem()).unwrap();
    let path = file.path().to_str().unwrap();
    let mut config = Config::new(quiche::PROTOCOL_VERSION).unwrap();
    config.load_cert_chain_from_pem_file(path).unwrap();
    config.load_priv_key_from_pem_file(path).unwrap();
    config.set_application_protos(&[ALPN]).unwrap();
    config.set_initial_max_streams_bidi(STREAM_LIMIT.into());
    config.set_initial_max_streams_uni(STREAM_LIMIT.into());
    config.set_initial_max_stream_data_bidi_remote(WINDOW_SIZE.into());
    config.set_initial_max_data(WINDOW_SIZE.into());
    Box::new(Server { config, connections: Vec::new() })
}

impl EchoServer for Server {
    fn handle_packets(&mut self, input: &mut [Packet], output: &mut Vec<Packet>) {
        for (index, packet) in &mut *input {
            let from = to_address(*index);
            if *index == self.connections.len() {
                let id = ConnectionId::from_vec(index.to_be_bytes().to_vec());
                let connection = quiche::accept(&id, None, SERVER_ADDRESS, from, &mut self.config);
                self.connections.push(connection.unwrap().into());
            }
            self.connections[*index].recv(packet, RecvInfo { from, to: SERVER_ADDRESS }).unwrap();
        }
        let mut buffer = [0; 1200];
        for &(index, _) in &*input {
            let connection = &mut self.connections[index];
            while let Some(id) = connection.stream_readable_next() {
                while let Ok((len, _)) = connection.stream_recv(id, &mut buffer) {
                    assert_eq!(connection.stream_send(id, &buffer[..len], false), Ok(len));
                }
            }
            while let Ok((len, _)) = connection.send(&mut buffer) {
                output.push((index, buffer[..len].to_vec()));
            }
            black_box(connection.timeout_instant());
        }
    }
}
