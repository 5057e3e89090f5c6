//! Records control writes, and reads from each control node, for the linearizability check.

use std::{
    cell::{Cell, RefCell},
    net::SocketAddr,
    time::Duration,
};

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use splice_api::{Service, ServiceUpdate};
use splice_client::ControlClient;
use tokio::time::{Instant, Interval, MissedTickBehavior};

use crate::{
    linearizability::{Call, Effect},
    scenario::Scenario,
};

const READ_INTERVAL: Duration = Duration::from_millis(100);
const WRITE_INTERVAL: Duration = Duration::from_millis(170);
const READ_TIMEOUT: Duration = Duration::from_secs(2);
/// This label of this service is the register.
const REGISTER_LABEL: &str = "history";
const REGISTER_SERVICE: usize = 0;

/// The calls of one run.
pub struct History<'a> {
    scenario: &'a Scenario,
    origin: Instant,
    calls: RefCell<Vec<Call>>,
    /// The service whose move was acknowledged last. A stale node is most likely wrong about it.
    last_moved_service: Cell<usize>,
}

impl<'a> History<'a> {
    pub fn new(scenario: &'a Scenario) -> Self {
        Self {
            scenario,
            origin: Instant::now(),
            calls: RefCell::default(),
            last_moved_service: Cell::new(REGISTER_SERVICE),
        }
    }

    /// Writes the register and reads every node, until the future is dropped.
    pub async fn poll_nodes(&self) -> Result<()> {
        let readers = self.scenario.client.addresses().into_iter().map(|node| self.poll_node(node));
        tokio::try_join!(self.write_register(), try_join_all(readers)).map(drop)
    }

    /// Records that a move of `service`, requested at `requested_at`, has committed `epoch`.
    pub fn record_move(&self, service: usize, epoch: u64, requested_at: Instant) {
        self.record_call(Effect::ObserveEpoch { service, epoch }, requested_at);
        self.last_moved_service.set(service);
    }

    pub fn take_calls(&self) -> Vec<Call> {
        self.calls.take()
    }

    async fn write_register(&self) -> Result<()> {
        let path = self.scenario.get_service_path(REGISTER_SERVICE);
        let mut interval = create_interval(WRITE_INTERVAL);
        for value in 1_u64.. {
            interval.tick().await;
            let index = self.record_call(Effect::Write(value), Instant::now());
            self.calls.borrow_mut()[index].return_time = i64::MAX;
            let labels = Some([(REGISTER_LABEL.to_owned(), value.to_string())].into());
            let update = ServiceUpdate { labels, ..ServiceUpdate::default() };
            let request = self.scenario.client.patch(&path).json(&update);
            request.send_until_served::<Service>().await.context("cannot write the register")?;
            self.calls.borrow_mut()[index].return_time = self.to_nanoseconds(Instant::now());
        }
        Ok(())
    }

    async fn poll_node(&self, address: SocketAddr) -> Result<()> {
        let client = self.scenario.client.with_addresses(vec![address]).with_timeout(READ_TIMEOUT);
        let mut interval = create_interval(READ_INTERVAL);
        loop {
            interval.tick().await;
            self.read_service(&client, REGISTER_SERVICE).await?;
            if self.last_moved_service.get() != REGISTER_SERVICE {
                self.read_service(&client, self.last_moved_service.get()).await?;
            }
        }
    }

    async fn read_service(&self, client: &ControlClient, index: usize) -> Result<()> {
        let called_at = Instant::now();
        let service: Service = match client.get(self.scenario.get_service_path(index)).send().await
        {
            Err(splice_client::Error::Timeout { .. }) => return Ok(()),
            result => result.with_context(|| format!("cannot read {:?}", client.addresses()))?,
        };
        self.record_call(
            Effect::ObserveEpoch { service: index, epoch: service.epoch.0 },
            called_at,
        );
        if index == REGISTER_SERVICE {
            let value = service.labels.get(REGISTER_LABEL).map_or(Ok(0), |text| text.parse())?;
            self.record_call(Effect::Read(value), called_at);
        }
        Ok(())
    }

    /// Records a call that returns now, and returns its index.
    fn record_call(&self, effect: Effect, called_at: Instant) -> usize {
        let [call_time, return_time] =
            [called_at, Instant::now()].map(|instant| self.to_nanoseconds(instant));
        let mut calls = self.calls.borrow_mut();
        calls.push(Call { effect, call_time, return_time });
        calls.len() - 1
    }

    fn to_nanoseconds(&self, instant: Instant) -> i64 {
        (instant - self.origin).as_nanos() as i64
    }
}

fn create_interval(period: Duration) -> Interval {
    let mut interval = tokio::time::interval(period);
    interval.set_missed_tick_behavior(MissedTickBehavior::Skip);
    interval
}
