//! The changes of who owns a service's clients, from their commit until they take effect.

use serde::{Deserialize, Serialize};
use serde_with::As;
use splice_api::{ListenUrl, RouteFence};
use splice_proto::{
    id::{InstanceId, MapVersion},
    listen::Refusals,
    route::Placement,
};

use super::{InstanceRecord, ServiceRecord};
use crate::{
    Stored,
    state::{Cluster, iter_placements},
};

/// What a service has lost to other services, and what it waits to gain from them.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Ownership {
    /// The version that last changed what gateways or instances see of this.
    pub version: MapVersion,
    pub refusals: Refusals,
    /// No gateway can deliver to the service a client that it lost up to this version.
    pub fenced_version: MapVersion,
    /// The losses after `fenced_version`.
    pub losses: Vec<Loss>,
    pub pending_urls: Vec<PendingUrl>,
    /// The placements that the route had when the service was deleted.
    #[serde(with = "As::<Vec<Stored>>")]
    last_placements: Vec<Placement>,
}

/// From `version` on, the clients of `url` belong to another service or to none.
#[derive(Serialize, Deserialize)]
pub(crate) struct Loss {
    pub version: MapVersion,
    pub url: ListenUrl,
    /// The service gave `url` up. Otherwise it is another service's more specific URL.
    is_released: bool,
}

/// A listen URL whose clients gateways refuse until their previous owners are fenced.
#[derive(Serialize, Deserialize)]
pub(crate) struct PendingUrl {
    pub version: MapVersion,
    pub url: ListenUrl,
    pub added_at_ms: u64,
    pub waiting_for: Option<String>,
}

/// A step of an ownership change.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum OwnershipStep {
    /// The service's instances have its refusals of `version`, or if `is_propagated`, every gateway
    /// has applied that version.
    ConfirmLosses { version: MapVersion, is_propagated: bool },
    /// Gives the service the clients of the `url` that `version` added.
    ActivateUrl { version: MapVersion, url: ListenUrl },
    /// Records what a pending URL waits for.
    DeferUrl { url: ListenUrl, waiting_for: String },
}

impl Ownership {
    pub fn is_fenced(&self) -> bool {
        self.fenced_version >= self.refusals.version
    }

    /// Returns whether the scheduler has a step to take.
    pub fn is_changing(&self) -> bool {
        !self.pending_urls.is_empty() || self.refusals.propagated_version < self.refusals.version
    }

    pub fn list_pending_urls(&self) -> Vec<ListenUrl> {
        self.pending_urls.iter().map(|pending| pending.url.clone()).collect()
    }

    pub fn describe_wait(&self) -> Option<String> {
        let PendingUrl { url, waiting_for, .. } = self.pending_urls.first()?;
        Some(match waiting_for {
            Some(waiting_for) => format!("{waiting_for}, before listen URL {url} takes effect"),
            None => format!("listen URL {url} to take effect"),
        })
    }

    pub fn apply_step(&mut self, step: OwnershipStep, cluster: &Cluster) {
        match step {
            OwnershipStep::ConfirmLosses { version, is_propagated } => {
                self.fenced_version = self.fenced_version.max(version);
                self.losses.retain(|loss| loss.version > version);
                if is_propagated && version > self.refusals.propagated_version {
                    self.refusals.propagated_version = version;
                }
            }
            OwnershipStep::ActivateUrl { version, url } => {
                self.pending_urls
                    .retain(|pending| pending.version != version || pending.url != url);
            }
            OwnershipStep::DeferUrl { url, waiting_for } => {
                if let Some(pending) = self.pending_urls.iter_mut().find(|it| it.url == url) {
                    pending.waiting_for = Some(waiting_for);
                }
            }
        }
        self.version = cluster.version;
    }
}

impl ServiceRecord {
    /// Returns the URLs that the service owns or waits for.
    pub fn get_listen_urls(&self) -> &[ListenUrl] {
        if self.is_deleted { &[] } else { &self.spec.listen }
    }

    /// Iterates over the placements of the route.
    pub fn iter_placements(&self) -> impl Iterator<Item = Placement> + use<> {
        iter_placements(&self.route)
    }

    /// Records that `url` takes its clients from the service, which has released it or is shadowed.
    pub fn record_loss(&mut self, url: &ListenUrl, is_released: bool, version: MapVersion) {
        let ownership = &mut self.ownership;
        if !self.is_deleted {
            ownership.refusals.add_loss(version, Some(url), &self.spec.listen);
        }
        ownership.losses.push(Loss { version, url: url.clone(), is_released });
        ownership.version = version;
    }

    /// Records a deletion, or that a restore has undone one.
    pub fn record_deletion_state(&mut self, last_placements: Vec<Placement>, version: MapVersion) {
        let ownership = &mut self.ownership;
        if ownership.refusals.is_service_deleted != self.is_deleted {
            ownership.refusals.add_deletion(version);
            ownership.refusals.is_service_deleted = self.is_deleted;
            ownership.last_placements.extend(last_placements);
            ownership.version = version;
        }
    }

    pub fn record_applied_refusals(&mut self, instance_id: InstanceId, version: MapVersion) {
        let version = version.min(self.ownership.refusals.version);
        if let Some(instance) = self.get_instance_mut(instance_id) {
            instance.refusals_version = instance.refusals_version.max(version);
        }
    }

    /// Returns whether an instance that the record does not list may accept streams.
    pub fn may_have_unlisted_holder(&self) -> bool {
        self.recovery.has_unknown_instances
            && (self.recovery.is_unverified || self.route.holder.is_none())
    }

    /// Iterates over the instances that may accept streams, and have not reported the refusals.
    pub fn iter_unfenced_instances(&self) -> impl Iterator<Item = &InstanceRecord> {
        let version = self.ownership.refusals.version;
        self.instances.iter().filter(move |it| it.may_be_active && it.refusals_version < version)
    }

    /// Confirms the losses of a service that has no instance which a stale gateway could reach.
    pub(super) fn advance_ownership(&mut self, cluster: &Cluster) {
        let refusals = &self.ownership.refusals;
        if refusals.is_service_deleted && refusals.propagated_version >= refusals.version {
            // As after a takeover's fence, a dead host's addresses can now be reclaimed.
            self.instances.iter_mut().for_each(|instance| instance.may_be_active = false);
        }
        if !self.ownership.is_fenced()
            && !self.may_have_unlisted_holder()
            && self.iter_unfenced_instances().next().is_none()
        {
            let version = self.ownership.refusals.version;
            let step = OwnershipStep::ConfirmLosses { version, is_propagated: false };
            self.ownership.apply_step(step, cluster);
        }
    }

    /// Returns what gateways must do until the service is fenced, unless it is.
    pub fn describe_fence(&self) -> Option<RouteFence> {
        let ownership = Some(&self.ownership).filter(|ownership| !ownership.is_fenced())?;
        let mut placements = Vec::new();
        for instance in self.iter_unfenced_instances() {
            let known = self.iter_placements().chain(ownership.last_placements.iter().copied());
            let own: Vec<_> = known.filter(|it| it.instance_id == instance.id()).collect();
            placements.extend(if own.is_empty() { vec![instance.first_placement] } else { own });
        }
        let released = ownership.losses.iter().filter(|loss| loss.is_released);
        Some(RouteFence {
            service_id: self.id(),
            released_urls: released.map(|loss| loss.url.clone()).collect(),
            refusals: ownership.refusals.clone(),
            placements,
        })
    }
}
