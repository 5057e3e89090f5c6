//! A gateway without control asks a random peer for newer holders.

use crate::world::World;

impl World {
    pub fn exchange_peer_routes(&mut self) {
        let Self { gateways, environment, .. } = self;
        let indexes = [(); 2].map(|()| environment.draw_index(gateways.len()));
        let Ok([gateway, peer]) = gateways.get_disjoint_mut(indexes) else { return };
        let now_ms = environment.now_ms;
        if !environment.is_draining && environment.draw_bool(0.01) {
            gateway.health.control_cut_until_ms = now_ms + environment.draw_index(4_000) as u64;
        }
        let are_running = [&gateway, &peer]
            .iter()
            .all(|it| it.health.paused_until_ms <= now_ms && it.upgrade.is_none());
        let (Some(process), Some(peer)) = (gateway.processes.last_mut(), peer.processes.last())
        else {
            return;
        };
        if !are_running || gateway.health.control_cut_until_ms <= now_ms {
            return;
        }
        // A ping interval of zero also asks about holders that still answer.
        let queries = process.services.list_holder_queries(Default::default(), environment.now());
        let answers = peer.services.answer_holder_queries(&queries);
        if let Some(update) = process.services.apply_holder_answers(&answers) {
            environment.count_event("holders from a peer");
            process.workers.iter_mut().for_each(|worker| worker.updates.push(update.clone()));
        }
    }
}

#[test]
fn holders_from_a_peer_break_no_promise() {
    let options = crate::environment::Options { has_peer_routes: true, ..Default::default() };
    let coverage = crate::run_seeds(0..400, options).expect("seed failed");
    assert!(coverage.get("holders from a peer") > Some(&40), "too few answers: {coverage:?}");
}
