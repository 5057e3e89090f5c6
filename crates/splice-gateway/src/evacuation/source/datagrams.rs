//! Finds what each steered UDP datagram belongs to.

use std::sync::Arc;

use super::router::{DatagramClassifier, RouteKey};
use crate::data_path::DataPath;

pub(super) fn create_classifier(data_path: Arc<DataPath>) -> DatagramClassifier {
    Box::new(move |flow, _payload| {
        let address = flow.public_address;
        // A QUIC connection that started here could not move.
        data_path.udp.flows.is_udp_address(address).then_some(RouteKey::UdpPort(address.port()))
    })
}
