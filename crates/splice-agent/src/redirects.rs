//! Delays the agent's stop on a host that has only sources left, which redirect a silent gateway.
//!
//! Such a host is probably being retired. Nothing else would report these exits or remove their
//! addresses, so `host remove` would be refused.

use std::time::Duration;

use splice_api::{AgentInstance, Directive};
use tokio::{sync::watch, time::timeout};

/// How long a source may go on redirecting once its host stops.
pub(crate) const REDIRECT_TIMEOUT: Duration = Duration::from_secs(25);
/// The time for stopped sources to exit, and for control to commit that.
const EXIT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Redirects {
    /// The host has extended redirects, and no instance that should run.
    has_only_redirects: watch::Sender<bool>,
    should_end: watch::Sender<bool>,
}

impl Redirects {
    pub fn record_assignments<'a>(
        &self,
        assignments: impl Iterator<Item = &'a watch::Sender<AgentInstance>> + Clone,
    ) {
        let is_emptied = assignments.clone().all(|it| it.borrow().directive != Directive::Run);
        // A redirect that control has ended counts until the exit of its source is committed.
        let had_only_redirects = *self.has_only_redirects.borrow();
        let mut assignments = assignments.map(watch::Sender::borrow);
        let has_only_redirects =
            is_emptied && assignments.any(|it| had_only_redirects || it.is_redirect_extended);
        self.has_only_redirects.send_replace(has_only_redirects);
    }

    /// Returns once the agent may exit.
    pub async fn finish_redirects(&self) {
        let mut has_only_redirects = self.has_only_redirects.subscribe();
        if *has_only_redirects.borrow() {
            tracing::info!("waiting for the last sources to exit; a second signal ends the wait");
        }
        if timeout(REDIRECT_TIMEOUT, has_only_redirects.wait_for(|it| !it)).await.is_err() {
            self.should_end.send_replace(true);
            let _ = timeout(EXIT_TIMEOUT, has_only_redirects.wait_for(|it| !it)).await;
        }
    }

    /// Waits until the sources must stop.
    pub async fn wait_for_end(&self) {
        let _ = self.should_end.subscribe().wait_for(|&should_end| should_end).await;
    }
}
