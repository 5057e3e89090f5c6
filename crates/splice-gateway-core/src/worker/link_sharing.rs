//! Decides when two backends of a service share a link, and separates them before an upgrade.

use std::time::{Duration, Instant};

use splice_proto::route::Placement;

use super::{
    WorkerCore,
    links::{Link, LinkUser},
};
use crate::backend::BackendClass;
use crate::{
    action::Action,
    key::{LinkKey, ServiceKey},
};

/// Links that a worker merges in one sweep. Each resends its unacknowledged frames.
const MAX_MERGE_COUNT: usize = 64;
/// Links that a worker separates in one step. Their clients wait for all of these handshakes.
const MAX_SEPARATION_COUNT: usize = 8;
const SEPARATION_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Sharing {
    Enabled,
    /// With the time of the next step.
    Separating(Instant),
    Disabled,
}

impl Sharing {
    pub(super) fn get_deadline(self) -> Option<Instant> {
        if let Self::Separating(time) = self { Some(time) } else { None }
    }
}

impl<L: Copy> WorkerCore<L> {
    /// Gives each backend its own links, a few at a time, so that an upgrade can export them.
    pub fn separate_links(&mut self) {
        self.sharing = Sharing::Separating(self.now);
    }

    /// Returns whether [`Self::separate_links`] is unfinished.
    pub fn is_separating_links(&self) -> bool {
        self.sharing.get_deadline().is_some()
    }

    /// Reverses [`Self::separate_links`], after a failed upgrade.
    pub fn resume_link_sharing(&mut self) {
        self.sharing = Sharing::Enabled;
    }

    pub fn count_shared_links(&self) -> usize {
        self.links.values().filter(|link| link.users.iter().all(Option::is_some)).count()
    }

    /// Connects `user` to `placement`, on another backend's link if possible.
    pub(super) fn connect_user(&mut self, user: LinkUser, placement: Placement) {
        // Waiting for a dial saves a handshake, but doubles the delay if the instance cannot share.
        let can_wait = self.backends[user.service].can_share_link;
        let shared_key = self.find_sibling_link(user.service, &placement, |link| {
            link.channels.find_free_channel().is_some() || can_wait && !link.has_input
        });
        let key = shared_key.unwrap_or_else(|| self.dial_link(user, placement));
        self.backends[user.service].links.push((user.id, key));
        if shared_key.is_some() && !self.try_open_channel(key, user) {
            self.links[key].waiting_user = Some(user);
        }
    }

    /// Gives the user that has waited for the instance's first answer a channel, or its own link.
    pub(super) fn connect_waiting_user(&mut self, key: LinkKey) {
        let Some(link) = self.links.get_mut(key) else { return };
        link.has_input = true;
        let (Some(user), placement) = (link.waiting_user.take(), link.placement) else { return };
        if !(self.sharing == Sharing::Enabled && self.try_open_channel(key, user)) {
            self.backends[user.service].links.retain(|&(id, _)| id != user.id);
            let key = self.dial_link(user, placement);
            self.backends[user.service].links.push((user.id, key));
        }
    }

    /// Moves QUIC backends that have dialled their own link to that of their TCP backend.
    pub(super) fn merge_links(&mut self) {
        let backends =
            self.backends.iter().filter(|(_, backend)| backend.class == BackendClass::Quic);
        let users = backends.filter_map(|(service, backend)| {
            let &[(id, key)] = &backend.links[..] else { return None };
            let link = Some(&self.links[key]).filter(|link| link.iter_users().count() == 1)?;
            let is_free = |other: &Link| other.channels.find_free_channel().is_some();
            self.find_sibling_link(service, &link.placement, is_free)?;
            Some(LinkUser { service, id })
        });
        let users: Vec<_> = users.take(MAX_MERGE_COUNT).collect();
        users.into_iter().for_each(|user| self.redial_user(user));
    }

    pub(super) fn run_separation_step(&mut self) {
        if self.sharing.get_deadline().is_none_or(|time| self.now < time) {
            return;
        }
        let is_finished = self.links.values().all(Link::is_exclusive);
        let next_step = Sharing::Separating(self.now + SEPARATION_INTERVAL);
        self.sharing = if is_finished { Sharing::Disabled } else { next_step };
        let users = self.links.values().filter_map(|link| link.users[1].or(link.waiting_user));
        let users: Vec<_> = users.take(MAX_SEPARATION_COUNT).collect();
        users.into_iter().for_each(|user| self.redial_user(user));
    }

    /// Closes the user's link. Its tunnel resumes on the next one.
    pub(super) fn redial_user(&mut self, user: LinkUser) {
        let now = self.now;
        if let Some(backend) = self.mark_dirty(user.service) {
            backend.upstream.redial_link(user.id, now);
            self.run_upstream_actions(user.service);
        }
    }

    fn dial_link(&mut self, user: LinkUser, placement: Placement) -> LinkKey {
        let key = self.links.insert(Link::new(user, placement));
        self.actions.push_back(Action::DialLink(key, placement));
        key
    }

    fn try_open_channel(&mut self, key: LinkKey, user: LinkUser) -> bool {
        let (link, now) = (&mut self.links[key], self.now);
        let Some(channel) = link.channels.find_free_channel() else { return false };
        link.channels.open_channel(channel);
        link.users[channel] = Some(user);
        // The first user has checked the peer's identity against the same placement.
        let peer = link.placement.instance_id;
        if let Some(backend) = self.mark_dirty(user.service) {
            backend.upstream.handle_link_established(user.id, peer, now);
        }
        true
    }

    /// Returns a link to `placement` whose only user is another backend of the same service.
    fn find_sibling_link(
        &self,
        service: ServiceKey,
        placement: &Placement,
        is_usable: impl Fn(&Link) -> bool,
    ) -> Option<LinkKey> {
        if self.sharing != Sharing::Enabled {
            return None;
        }
        let keys = self.list_backend_keys(self.backends[service].service.id).into_iter();
        let links = keys.filter(|&key| key != service).flat_map(|key| &self.backends[key].links);
        links.map(|&(_, key)| key).find(|&key| {
            let link = &self.links[key];
            link.placement == *placement && link.iter_users().count() == 1 && is_usable(link)
        })
    }
}
