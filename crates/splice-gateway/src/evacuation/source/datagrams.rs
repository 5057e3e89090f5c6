//! Finds what each steered UDP datagram belongs to.

use std::sync::Arc;

use super::router::{DatagramClassifier, RouteKey};
use crate::data_path::DataPath;

pub(super) fn create_classifier(data_path: Arc<DataPath>) -> DatagramClassifier {
    Box::new(move |flow, _payload| {
        let address = flow.public_address;
        if data_path.udp.flows.is_udp_address(address) {
            return Some(RouteKey::UdpPort(address.port()));
        }
        data_path.quic.sockets.find_listener(address).map(|_| RouteKey::Quic)
    })
}
