//! Passes a replaced process's QUIC tunnels to the newest process, one batch for each request.
//!
//! Only the clients of a batch stall. See `docs/contributing/quic-transfer.md`.

use std::{cell::Cell, sync::Arc, time::Duration};

use anyhow::Result;
use serde_bytes::ByteBuf;
use splice_proto::id::MapVersion;
use tokio::{task::spawn_blocking, time::sleep};

use crate::{
    data_path::DataPath,
    descriptors::ExportedDescriptors,
    evacuation::run_task,
    upgrade::{Channel, messages::Report},
    worker::Worker,
};

const BATCH_CLIENT_COUNT: usize = 64;
/// The newest process asks again at once, so an empty answer waits for this long.
const RETRY_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct QuicExport {
    /// Tunnels are being exported, or the newest process has not confirmed them.
    pub(super) has_unconfirmed_batch: Cell<bool>,
    next_worker_index: Cell<usize>,
}

impl QuicExport {
    /// Applies `Directive::PassQuicTunnels(version)`.
    pub(super) async fn pass_tunnels(
        &self,
        version: Option<MapVersion>,
        channel: &Arc<Channel>,
        data_path: &DataPath,
    ) -> Result<()> {
        data_path.quic.release_frozen_ids(None);
        self.has_unconfirmed_batch.set(version.is_some());
        let Some(version) = version else { return Ok(()) };
        let batch = self.take_batch(version, data_path).await;
        if batch.is_empty() {
            self.has_unconfirmed_batch.set(false);
            sleep(RETRY_INTERVAL).await;
        }
        let (channel, report) = (channel.clone(), Report::QuicTunnels(batch));
        spawn_blocking(move || channel.send(&report, &ExportedDescriptors::default())).await?
    }

    /// Returns no tunnel while this process's map is newer than `version`. The importer would dial a
    /// fenced instance for a tunnel of a generation that it does not know.
    async fn take_batch(&self, version: MapVersion, data_path: &DataPath) -> Vec<ByteBuf> {
        let worker_count = data_path.mailboxes.get_worker_count();
        for _ in 0..worker_count {
            let index = self.next_worker_index.get();
            self.next_worker_index.set((index + 1) % worker_count);
            let directory = data_path.directory.clone();
            let take_tunnels =
                move |worker: &mut Worker| match directory.get_map_version() <= version {
                    true => worker.take_quic_tunnels(),
                    false => Vec::new(),
                };
            let batch = run_task(data_path, index, take_tunnels).await;
            if !batch.is_empty() {
                return batch;
            }
        }
        Vec::new()
    }
}

impl Worker {
    fn take_quic_tunnels(&mut self) -> Vec<ByteBuf> {
        self.quic.prepare_export(&mut self.core);
        self.core.queue_pending_actions();
        self.run_actions();
        let (selection, mut batch) = (self.core.select_quic_batch(BATCH_CLIENT_COUNT), Vec::new());
        self.run_actions();
        self.core.take_batch(selection, |_, backend, keys| {
            let result = self.quic.take_tunnel(backend, &keys.clients);
            result.map(|(state, _)| batch.push(state.into())).is_ok()
        });
        self.run_actions();
        batch
    }
}
