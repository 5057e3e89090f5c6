//! Keeps the steering attached, and the routes announced unless the gateway is evacuated.

use std::{fs, io, path::PathBuf, rc::Rc, time::Duration};

use anyhow::{Context, Result};
use splice_api::SharedRouteState;
use tokio::time::sleep;

use super::SharedRouter;
use crate::evacuation::helper::HelperClient;

/// In the data directory, from an evacuation until `gateway uncordon`. So a restart before the
/// machine's reboot attracts no client.
const EVACUATED_FILE: &str = "routes-withdrawn";
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl SharedRouter {
    /// Makes the route hook withdraw the routes, or announce them again.
    pub(in crate::evacuation) fn set_evacuated(&self, is_evacuated: bool) -> Result<()> {
        let path = self.get_evacuated_file();
        let result = match is_evacuated {
            true => fs::write(&path, ""),
            false => fs::remove_file(&path),
        };
        result
            .or_else(|it| {
                if !is_evacuated && it.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(it) }
            })
            .with_context(|| format!("cannot change {}", path.display()))?;
        self.get_state().update_values(|values| {
            // The hook may be running for the previous value.
            if std::mem::replace(&mut values.is_evacuated, is_evacuated) != is_evacuated {
                values.route_state = SharedRouteState::Pending;
            }
        });
        Ok(())
    }

    pub(super) fn load_evacuated_file(&self) {
        let is_evacuated = self.get_evacuated_file().exists();
        self.get_state().update_values(|values| values.is_evacuated = is_evacuated);
    }

    pub(super) async fn maintain_steering(self: Rc<Self>, helper: HelperClient) {
        let networks = &self.options.shared_networks;
        let steering = loop {
            match helper.open_shared_steering(networks).await {
                Ok(steering) => break steering,
                Err(error) => self.report_error(error),
            }
            sleep(POLL_INTERVAL).await;
        };
        self.get_state()
            .update_values(|it| (it.steering, it.error) = (Some(steering.clone()), None));
        let offer_steering = async {
            loop {
                sleep(RETRY_INTERVAL).await;
                // A helper that does not run gets it after its restart.
                let _ = helper.offer_shared_steering(networks, &steering).await;
            }
        };
        tokio::select! {
            Err(error) = self.route_steered_frames(&steering) => self.report_error(error),
            () = self.route_unknown_datagrams() => {}
            () = offer_steering => {}
        }
    }

    pub(super) async fn maintain_routes(self: Rc<Self>, helper: HelperClient) {
        loop {
            sleep(POLL_INTERVAL).await;
            let is_evacuated = self.get_state().update_values(|it| {
                let can_announce = it.is_accepting && it.steering.is_some();
                let is_pending = it.route_state == SharedRouteState::Pending;
                (is_pending && (it.is_evacuated || can_announce)).then_some(it.is_evacuated)
            });
            let Some(is_evacuated) = is_evacuated else { continue };
            if let Err(error) = helper.run_route_hook(!is_evacuated).await {
                self.report_error(error);
                sleep(RETRY_INTERVAL).await;
                continue;
            }
            self.get_state().update_values(|values| {
                values.error = None;
                values.route_state = match (is_evacuated, values.is_evacuated) {
                    (true, true) => SharedRouteState::Withdrawn,
                    (false, false) => SharedRouteState::Announced,
                    _ => SharedRouteState::Pending,
                };
            });
        }
    }

    fn report_error(&self, error: anyhow::Error) {
        let error = format!("{error:#}");
        if self.get_state().update_values(|it| it.error.replace(error.clone())).as_ref()
            != Some(&error)
        {
            tracing::warn!(error, "cannot set up evacuation.shared_networks");
        }
    }

    fn get_evacuated_file(&self) -> PathBuf {
        self.data_path.config.data_directory.join(EVACUATED_FILE)
    }
}
