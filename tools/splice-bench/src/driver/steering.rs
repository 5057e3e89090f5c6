//! Plays the matchmaker: reads each service's endpoints, and passes them to the client processes.

use std::{cell::RefCell, collections::HashMap, time::Duration};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use splice_api::{Endpoints, path};
use splice_init::topology::Role;

use crate::{coordinator::Coordinator, scenario::Scenario};

const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(500);
const REFRESH_INTERVAL_PER_SERVICE: Duration = Duration::from_micros(500);

/// How clients choose their gateway.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Steering {
    /// Evenly over all gateways.
    #[default]
    Spread,
    /// Evenly over the gateways that `service endpoints` lists at the time of each dial.
    Affinity,
}

pub struct EndpointPublisher<'a> {
    scenario: &'a Scenario,
    /// The sorted gateway indexes that the clients have for each service.
    published: RefCell<Vec<Vec<usize>>>,
}

impl<'a> EndpointPublisher<'a> {
    /// Publishes the first endpoints. Returns `None` if the clients are not steered.
    pub async fn start(scenario: &'a Scenario, coordinator: &Coordinator) -> Result<Option<Self>> {
        if scenario.steering == Steering::Spread {
            return Ok(None);
        }
        let published = vec![Vec::new(); scenario.plan.services.len()].into();
        let publisher = Self { scenario, published };
        publisher.publish_changes(coordinator).await.context("cannot read the endpoints")?;
        Ok(Some(publisher))
    }

    /// Never returns. While control is unavailable, clients keep the endpoints that they have.
    pub async fn follow_changes(&self, coordinator: &Coordinator) {
        let interval = REFRESH_INTERVAL_PER_SERVICE * self.scenario.plan.services.len() as u32;
        loop {
            tokio::time::sleep(interval.max(MIN_REFRESH_INTERVAL)).await;
            let _ = self.publish_changes(coordinator).await;
        }
    }

    async fn publish_changes(&self, coordinator: &Coordinator) -> Result<()> {
        let Scenario { client, plan, .. } = self.scenario;
        let list: Vec<Endpoints> = client.get(path::ENDPOINTS).send().await?;
        let endpoints: HashMap<_, _> = list.iter().map(|it| (&it.service, &it.gateways)).collect();
        let indexes: HashMap<_, _> =
            self.scenario.list_node_names(Role::Gateway).into_iter().zip(0..).collect();
        for (index, published) in self.published.borrow_mut().iter_mut().enumerate() {
            let gateways = endpoints.get(&plan.services[index].name).into_iter().copied().flatten();
            let mut current: Vec<_> =
                gateways.filter_map(|it| indexes.get(&it.name).copied()).collect();
            current.sort_unstable();
            if *published != current {
                coordinator.publish_endpoints(index, current.clone());
                *published = current;
            }
        }
        Ok(())
    }
}
