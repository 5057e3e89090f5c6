//! Passes the registration and the map from one process to the next.

use std::{collections::BTreeSet, time::Instant};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use socket2::Socket;
use splice_api::GatewayView;
use splice_gateway_core::upgrade::ProcessSummary;
use splice_proto::id::Incarnation;
use tokio::sync::watch;

use super::{Lifecycle, Session};
use crate::{
    tickets::TicketKeyState,
    upgrade::messages::{ListenerState, MapState},
};

/// Further members of [`MapState::snapshot_json`], which earlier releases ignore.
#[derive(Serialize, Deserialize)]
struct OfferExtensions {
    #[serde(default)]
    ticket_keys: Vec<TicketKeyState>,
    /// QUIC connection IDs that do not name their process, each with the index of that process.
    #[serde(default)]
    inherited_ids: Vec<(Vec<u8>, u8)>,
    /// See [`splice_gateway_core::FlowRecords::list_incomplete_ports`].
    #[serde(default)]
    incomplete_udp_ports: Option<BTreeSet<u16>>,
}

impl Session {
    pub(in crate::control) fn get_incarnation(&self) -> Option<Incarnation> {
        self.incarnation.get().filter(|_| self.is_registered.get())
    }

    pub(in crate::control) fn export_map(&self) -> Result<(MapState, Incarnation)> {
        ensure!(self.lifecycle.get() == Lifecycle::Running, "it is shutting down");
        let incarnation = self.get_incarnation().context("it is still registering")?;
        let version = self.data_path.directory.get_map_version();
        let view = serde_json::to_string(&self.services.borrow().build_snapshot())?;
        let quic = &self.data_path.quic;
        let inherited_ids = quic.relocations.export_inherited_ids(quic.process_index);
        let extensions = serde_json::to_string(&OfferExtensions {
            ticket_keys: self.ticketer.export_keys(),
            inherited_ids,
            incomplete_udp_ports: self.data_path.directory.flow_records.list_incomplete_ports(),
        })?;
        let snapshot_json = format!("{},{}", &view[..view.len() - 1], &extensions[1..]);
        let age = self.last_event_time.get().elapsed();
        Ok((MapState { version, age, snapshot_json }, incarnation))
    }

    /// Applies a predecessor's map, and binds nothing.
    pub(in crate::control) fn inherit_map(
        &self,
        map: &MapState,
        incarnation: Incarnation,
    ) -> Result<()> {
        let view: GatewayView = serde_json::from_str(&map.snapshot_json)?;
        let extensions: OfferExtensions = serde_json::from_str(&map.snapshot_json)?;
        self.ticketer.import_keys(&extensions.ticket_keys);
        self.data_path.quic.relocations.import_inherited_ids(&extensions.inherited_ids);
        let records = &self.data_path.directory.flow_records;
        records.inherit_incomplete_ports(extensions.incomplete_udp_ports);
        self.apply_group(view.group.as_ref().context("the map has no group")?, incarnation)?;
        self.apply_delta(view, map.version, incarnation);
        // Each inherited tunnel has applied this version.
        for worker_index in 0..self.data_path.mailboxes.get_worker_count() {
            self.data_path.applied_versions.confirm_version(worker_index, map.version);
        }
        self.incarnation.set(Some(incarnation));
        self.registered_incarnation.set(Some(incarnation));
        self.is_registered.set(true);
        self.last_event_time.set(Instant::now() - map.age);
        Ok(())
    }

    /// Starts to accept from a predecessor's listeners.
    pub(in crate::control) fn inherit_listeners(&self, listeners: Vec<ListenerState<Socket>>) {
        let udp_listeners = self.listeners.borrow_mut().inherit_sockets(listeners);
        self.predecessors.udp_listeners.replace(udp_listeners);
        self.update_admission();
    }

    pub(in crate::control) fn release_to_successor(&self) {
        self.listeners.borrow_mut().release_sockets();
        self.predecessors.release_processes();
        self.set_lifecycle(Lifecycle::Replaced);
    }

    /// Returns what this replaced process would tell control.
    pub(in crate::control) fn take_summary(&self) -> ProcessSummary {
        let heartbeat = self.build_heartbeat().unwrap_or_default();
        self.services.borrow_mut().confirm_heartbeat(Instant::now());
        let events = self.data_path.recorder.events.take_events().collect();
        ProcessSummary {
            heartbeat,
            traffic: self.take_traffic(),
            events,
            event_logs: self.data_path.recorder.events.take_logs(),
            can_finish_input: true,
            quic_format: crate::quic::TRANSFER_FORMAT.into(),
        }
    }

    /// Follows the map under each registration that the successor makes. It never returns.
    pub(in crate::control) async fn follow_map_as_predecessor(
        &self,
        mut incarnations: watch::Receiver<Incarnation>,
    ) {
        loop {
            let incarnation = *incarnations.borrow_and_update();
            // The only error is that of a later registration, which the successor announces.
            let _ = self.watch_until_removed(incarnation).await;
            if incarnations.changed().await.is_err() {
                std::future::pending::<()>().await;
            }
        }
    }
}
