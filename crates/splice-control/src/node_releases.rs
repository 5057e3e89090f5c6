//! Refuses what the nodes of release 0.4.0 would fail to read, or would ignore.

use splice_api::{ApiError, ErrorCode, Release};
use splice_map::{RouteMap, Scheduler};

/// Fails if a gateway or an agent has reported an earlier release than `feature` needs.
pub fn check_node_releases(
    feature: &str,
    scheduler: &Scheduler,
    map: &RouteMap,
    now_ms: u64,
) -> Result<(), ApiError> {
    let gateways = scheduler.list_gateways(map, now_ms).into_iter();
    // A new leader counts a node as live before it has heard it. A silent gateway of 0.4.0 gets no
    // routes while a ban exists.
    let gateways = gateways.filter(|it| it.is_live || it.load.is_some());
    let gateways = gateways.map(|it| ("gateway", it.name, it.load.and_then(|load| load.release)));
    let hosts = scheduler.list_hosts(map, now_ms).into_iter();
    let hosts = hosts.filter(|it| it.is_live || it.load.is_some());
    let hosts = hosts.map(|it| ("host", it.name, it.load.and_then(|load| load.release)));
    let mut nodes = gateways.chain(hosts);
    let Some((role, name, release)) = nodes.find(|node| node.2 < Some(Release::FIRST_WITH_UDP))
    else {
        return Ok(());
    };
    if release.is_none() {
        // That lasts a moment after each upgrade of a gateway, so the caller retries.
        let message = format!("{feature} must wait until {role} {name} reports its release");
        return Err(ApiError::new(ErrorCode::Unavailable, message));
    }
    let message = format!(
        "{feature} needs release {} on every node: upgrade or remove {role} {name} first",
        Release::FIRST_WITH_UDP
    );
    Err(ApiError::new(ErrorCode::Refused, message))
}

/// Withholds the routes from a gateway that would serve banned clients.
pub fn check_gateway_applies_bans(
    name: &str,
    release: Option<Release>,
    map: &RouteMap,
) -> Result<(), ApiError> {
    if release >= Some(Release::FIRST_WITH_UDP) || !map.has_bans() {
        return Ok(());
    }
    let message = format!(
        "gateway {name} would ignore the cluster's bans: upgrade it to release {}, or remove them",
        Release::FIRST_WITH_UDP
    );
    Err(ApiError::new(ErrorCode::Refused, message))
}
