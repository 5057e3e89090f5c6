//! Takes the QUIC packets that the workers pass to the target.

use std::{sync::Arc, time::Duration};

use serde_bytes::ByteBuf;
use splice_net_admin::{Flow, encode_datagram};
use tokio::{
    runtime::Handle,
    sync::{Mutex, mpsc},
    time::sleep,
};

use super::router::Router;
use crate::quic::{Forwarding, QuicResources};

/// The workers drop further packets.
const MAX_QUEUED_PACKET_COUNT: usize = 16 << 10;

/// The workers pass packets on for as long as this exists.
pub(super) struct QuicPackets {
    resources: Arc<QuicResources>,
    target: String,
    packets: Mutex<mpsc::Receiver<(Flow, Vec<u8>)>>,
}

impl QuicPackets {
    pub(super) fn new(resources: Arc<QuicResources>, target: &str) -> Self {
        let (outbox, packets) = mpsc::channel(MAX_QUEUED_PACKET_COUNT);
        resources.relocations.set_target(target, outbox);
        Self { resources, target: target.into(), packets: packets.into() }
    }

    /// Has the workers treat unknown connections as `router` treats those of TCP.
    pub(super) fn update_forwarding(&self, router: &Router, is_target_silent: bool) {
        self.resources.relocations.set_forwarding(match router.is_forwarding {
            false => Forwarding::Nothing,
            true if router.is_accepting_locally(is_target_silent) => Forwarding::ShortHeaders,
            true => Forwarding::Everything,
        });
    }

    /// Call it after an aborted batch's import, or after the target has activated a committed one.
    pub(super) fn release_batch(&self) {
        self.resources.release_frozen_ids(Some(&self.target));
    }

    /// Waits for the next packets, at most `max_count` of them.
    pub(super) async fn receive_frames(&self, max_count: usize) -> Vec<ByteBuf> {
        let mut packets = Vec::new();
        self.packets.lock().await.recv_many(&mut packets, max_count).await;
        let frames = packets.iter().filter_map(|(flow, packet)| encode_datagram(*flow, packet));
        frames.map(ByteBuf::from).collect()
    }
}

impl Drop for QuicPackets {
    /// A client that is silent for the idle timeout has ended, so its old IDs are then not needed.
    fn drop(&mut self) {
        self.release_batch();
        let idle_timeout = 2 * Duration::from_millis(self.resources.config.timeouts.keepalive_ms);
        let relocations = self.resources.relocations.clone();
        if let Ok(runtime) = Handle::try_current() {
            runtime.spawn(async move {
                sleep(idle_timeout).await;
                relocations.remove_departed_ids();
            });
        }
    }
}
