//! What decides whether new connections on shared addresses are diverted to other gateways.

use std::sync::Arc;

use parking_lot::Mutex;
use splice_api::SharedRouteState;
use splice_net_admin::Steering;

/// The control thread writes it too, so that SYNs are diverted before a drain closes the listeners.
#[derive(Default)]
pub(crate) struct SharedState(Mutex<Values>);

#[derive(Default)]
pub(in crate::evacuation) struct Values {
    pub(super) steering: Option<Arc<Steering>>,
    pub(super) is_accepting: bool,
    pub(in crate::evacuation) is_evacuating: bool,
    /// An evacuation has withdrawn the routes, or is about to.
    pub(super) is_evacuated: bool,
    /// What the route hook has last done in this process.
    pub(super) route_state: SharedRouteState,
    /// Why the steering or the route hook has last failed.
    pub(super) error: Option<String>,
}

impl Values {
    fn is_diverting(&self) -> bool {
        !self.is_accepting || self.is_evacuating || self.is_evacuated
    }
}

impl SharedState {
    pub(crate) fn set_accepting(&self, is_accepting: bool) {
        self.update_values(|values| values.is_accepting = is_accepting);
    }

    pub(crate) fn get_route_state(&self) -> SharedRouteState {
        self.0.lock().route_state
    }

    pub(crate) fn get_error(&self) -> Option<String> {
        self.0.lock().error.clone()
    }

    pub(crate) fn is_attached(&self) -> bool {
        self.0.lock().steering.is_some()
    }

    pub(super) fn get_steering(&self) -> Option<Arc<Steering>> {
        self.0.lock().steering.clone()
    }

    pub(super) fn is_diverting(&self) -> bool {
        self.0.lock().is_diverting()
    }

    pub(super) fn can_accept_diverted(&self) -> bool {
        let values = self.0.lock();
        values.steering.is_some() && !values.is_diverting()
    }

    pub(in crate::evacuation) fn update_values<T>(
        &self,
        update: impl FnOnce(&mut Values) -> T,
    ) -> T {
        let mut values = self.0.lock();
        let applied_value = values.steering.as_ref().map(|_| values.is_diverting());
        let result = update(&mut values);
        if let Some(steering) = &values.steering
            && applied_value != Some(values.is_diverting())
            && let Err(error) = steering.set_diverting(values.is_diverting())
        {
            tracing::error!(%error, "cannot change whether new connections are diverted");
        }
        result
    }
}
