//! Values for unit tests.

use std::{sync::Arc, time::Instant};

use splice_proto::{
    id::{Epoch, Generation, InstanceId, LinkSecret, ServiceId},
    route::{Placement, Route},
};

use crate::service::{Balancer, Service};

#[expect(clippy::disallowed_methods, reason = "an `Instant` has no other constructor")]
pub(crate) fn get_start_time() -> Instant {
    Instant::now()
}

pub(crate) fn create_placement(epoch: u64) -> Placement {
    Placement {
        epoch: Epoch(epoch),
        instance_id: InstanceId(epoch.into()),
        private_address: ([127, 0, 0, 1], 7000).into(),
        link_secret: LinkSecret(0),
    }
}

pub(crate) fn create_route(id: u128, generation: u64, epoch: u64) -> Route {
    Route {
        service_id: ServiceId(id),
        version: Default::default(),
        generation: Generation(generation),
        holder: Some(create_placement(epoch)),
        pending: None,
    }
}

pub(crate) fn create_service(id: u128) -> Arc<Service> {
    Arc::new(Service::new(format!("service-{id}"), create_route(id, 1, 1), Balancer::new(4)))
}
