//! When each slot dials, and how each of its sessions behaves.

use std::{collections::BTreeMap, net::SocketAddr};

use super::impairment::ReadLimiter;
use crate::{
    plan::{Plan, RunSpec, SlotPlan},
    random::{Domain, Random, select_by_share},
    session::{ClientLabel, ClientTraits, Script},
    telemetry::FaultRecord,
    time::{Micros, NEVER, TimerQueue, from_milliseconds},
    transport::{ConnectOptions, NetworkPath},
    workload::Ending,
};

/// The open-loop arrivals of one client process. A slot dials again at the scheduled end of its
/// session, however long that session then takes to close.
pub struct Population<'a> {
    spec: &'a RunSpec,
    plan: &'a Plan,
    slots: Vec<Slot<'a>>,
    dials: TimerQueue<usize>,
    /// The gateways of each current crash or pause, by fault id.
    outages: BTreeMap<usize, Vec<usize>>,
    /// The preferred gateways of each service. Empty unless clients are steered.
    endpoints: BTreeMap<u16, Vec<usize>>,
}

struct Slot<'a> {
    plan: SlotPlan,
    script: &'a Script,
    dial_count: u32,
    next_dial: Micros,
    /// The end of the current lifetime. A redial does not change it.
    leaves_at: Micros,
}

/// A connection to open.
pub struct Dial<'a> {
    pub slot: usize,
    pub due: Micros,
    pub options: ConnectOptions<'a>,
    pub script: &'a Script,
    pub client: ClientTraits,
    pub limiter: ReadLimiter,
    pub random: Random,
}

impl<'a> Population<'a> {
    pub fn new(
        spec: &'a RunSpec,
        plan: &'a Plan,
        scripts: &'a [Script],
        process_index: usize,
    ) -> Self {
        let create_slot = |slot: SlotPlan| Slot {
            plan: slot,
            script: &scripts[plan.services[usize::from(slot.service)].group],
            dial_count: 0,
            // The run time is 0 until the run starts.
            next_dial: slot.first_dial.max(1),
            leaves_at: 0,
        };
        let slots: Vec<_> =
            plan.list_slots(spec, process_index).into_iter().map(create_slot).collect();
        let dials = slots.iter().map(|slot| slot.next_dial).zip(0..).collect();
        Self { spec, plan, slots, dials, outages: BTreeMap::new(), endpoints: BTreeMap::new() }
    }

    pub fn get_slot_count(&self) -> usize {
        self.slots.len()
    }

    pub fn get_deadline(&self) -> Micros {
        self.dials.get_next_deadline()
    }

    /// Returns the next dial that is due at `now`.
    pub fn pop_dial(&mut self, now: Micros) -> Option<Dial<'a>> {
        let (due, index) = self.dials.pop_expired(now)?;
        let slot = &mut self.slots[index];
        let (SlotPlan { service, room, protocol, is_probe, .. }, script) = (slot.plan, slot.script);
        slot.next_dial = NEVER;
        if due >= script.phases.drain_start {
            return None;
        }
        slot.dial_count += 1;
        let id = slot.get_connection_id();
        let mut random = Random::new(script.seed, Domain::Client, &[id]);
        let (ending, ends_at) = slot.draw_ending(due, &mut random);
        if ends_at < script.phases.drain_start {
            self.dials.set_deadline(index, &mut slot.next_dial, ends_at);
        }
        let (limiter, path) = match is_probe {
            true => (ReadLimiter::Unlimited, None),
            false => (
                ReadLimiter::draw(&script.profile, due, &mut random),
                NetworkPath::draw(&script.profile.path, &mut random),
            ),
        };
        let may_overflow = !matches!(limiter, ReadLimiter::Unlimited);
        let is_timed = script.is_timed && !may_overflow && path.is_none();
        let gateway = self.select_live_gateway(self.slots[index].plan, &mut random);
        let label = ClientLabel { id, service, gateway: gateway as u16, protocol, is_probe };
        let client = ClientTraits { label, room, is_timed, may_overflow, ending, ends_at };
        let service = &self.plan.services[usize::from(service)];
        let options = ConnectOptions {
            address: SocketAddr::new(self.spec.gateway_ips[gateway], service.ports[&protocol]),
            server_name: &service.server_name,
            protocol,
            receive_window: script.profile.client_rcvbuf_bytes,
            quic_stream_count: script.profile.quic_streams.into(),
            has_own_streams: script.profile.flows.iter().any(|flow| flow.own_stream),
            path,
            close_start: ends_at.max(script.phases.drain_start),
        };
        Some(Dial { slot: index, due, options, script, client, limiter, random })
    }

    /// Replaces connection `id` of slot `index` after `reconnect_ms`, unless its lifetime ends
    /// first. Returns the time of the slot's next dial.
    pub fn schedule_redial(&mut self, index: usize, id: u64, now: Micros) -> Micros {
        let slot = &mut self.slots[index];
        if slot.get_connection_id() == id {
            let mut random = Random::new(slot.script.seed, Domain::Client, &[id, NEVER]);
            let delay = from_milliseconds(random.draw_value(slot.script.profile.reconnect_ms));
            let deadline = slot.next_dial.min(now + delay.max(1));
            self.dials.set_deadline(index, &mut slot.next_dial, deadline);
        }
        slot.next_dial
    }

    pub fn handle_outage(&mut self, fault: &FaultRecord) {
        if fault.interval.end == NEVER {
            self.outages.insert(fault.id, fault.scope.gateways.clone());
        } else {
            self.outages.remove(&fault.id);
        }
    }

    pub fn set_endpoints(&mut self, service: u16, gateways: Vec<usize>) {
        self.endpoints.insert(service, gateways);
    }

    fn select_live_gateway(&self, slot: SlotPlan, random: &mut Random) -> usize {
        let is_live = |gateway: &usize| !self.outages.values().any(|down| down.contains(gateway));
        let endpoints = self.endpoints.get(&slot.service).into_iter().flatten().copied();
        let endpoints: Vec<_> = endpoints.filter(is_live).collect();
        let position = (slot.index as usize).checked_rem(endpoints.len());
        let preferred = position.map_or(slot.gateway.into(), |position| endpoints[position]);
        if is_live(&preferred) {
            return preferred;
        }
        let live: Vec<_> = (0..self.spec.gateway_ips.len()).filter(is_live).collect();
        *live.get(random.draw_below(live.len() as u64) as usize).unwrap_or(&preferred)
    }
}

impl Slot<'_> {
    fn get_connection_id(&self) -> u64 {
        u64::from(self.dial_count) << 32 | u64::from(self.plan.index)
    }

    /// Returns how and when the session that is dialled at `due` ends.
    fn draw_ending(&mut self, due: Micros, random: &mut Random) -> (Ending, Micros) {
        let Script { profile, phases, .. } = self.script;
        if due >= self.leaves_at {
            self.leaves_at = self.draw_departure(due.max(phases.ramp_end), random);
        }
        if self.leaves_at >= phases.drain_start {
            return (Ending::Clean, random.draw_time(phases.get_closing_interval()));
        }
        let ending = select_by_share(&profile.close, random.draw_fraction());
        (ending.unwrap_or(Ending::Clean), self.leaves_at)
    }

    fn draw_departure(&self, start: Micros, random: &mut Random) -> Micros {
        let Script { profile, phases, seed, .. } = self.script;
        if self.plan.is_probe || profile.session_mean_s == 0.0 {
            return NEVER;
        } else if !profile.room_leaves_together {
            return start + random.draw_exponential(profile.session_mean_s);
        }
        // Each member of the room, in any process, replays the same sequence of departures.
        let labels = [self.plan.service.into(), self.plan.room.into()];
        let mut room_random = Random::new(*seed, Domain::RoomLifetime, &labels);
        let mut departure = phases.ramp_end;
        while departure <= start {
            departure += room_random.draw_exponential(profile.session_mean_s);
        }
        departure
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::test_support::create_spec;

    /// Returns the due times of all dials of a run.
    fn list_dial_times(profile_fields: &str) -> Vec<Micros> {
        let spec = create_spec(&format!("protocols = {{ tcp = 1 }}\n{profile_fields}"), "");
        let (plan, scripts) = (Plan::new(&spec), [Script::new(&spec, &spec.size.groups[0])]);
        let mut population = Population::new(&spec, &plan, &scripts, 0);
        std::iter::from_fn(|| Some(population.pop_dial(NEVER - 1)?.due)).collect()
    }

    #[test]
    fn each_dial_follows_the_current_endpoints() {
        let mut spec = create_spec("protocols = { tcp = 1 }", "");
        spec.gateway_ips = (1..=6).map(|host| [127, 0, 0, host].into()).collect();
        let (plan, scripts) = (Plan::new(&spec), [Script::new(&spec, &spec.size.groups[0])]);
        let mut population = Population::new(&spec, &plan, &scripts, 0);
        let mut dial_gateways = |endpoints: &[usize]| {
            for service in 0..plan.services.len() {
                population.set_endpoints(service as u16, endpoints.to_vec());
            }
            let dials = (0..200).map(|_| population.pop_dial(NEVER - 1).unwrap());
            Vec::from_iter(dials.map(|dial| dial.client.label.gateway).collect::<BTreeSet<_>>())
        };
        assert_eq!(dial_gateways(&[]), [0, 1, 2, 3, 4, 5]);
        assert_eq!(dial_gateways(&[1, 4]), [1, 4]);
        assert_eq!(dial_gateways(&[0, 4, 5]), [0, 4, 5]);
    }

    #[test]
    fn arrivals_replace_departures() {
        assert_eq!(list_dial_times("").len(), 1_000);
        assert!(list_dial_times("session_mean_s = 10").len().abs_diff(1_000 + 9_900) < 400);
    }

    #[test]
    fn room_members_leave_at_the_same_time() {
        let times = list_dial_times("session_mean_s = 10\nroom_leaves_together = true");
        assert!((5..50).contains(&BTreeSet::from_iter(&times[1_000..]).len()));
    }
}
