//! Gateway load under skewed, long-lived traffic. `--no-capture` shows the figures.

use crate::client_model::ClientModel;

const MAX_IMBALANCE: f64 = 1.25;

/// Asserts the limits on `imbalance` and on the links that the changes of sets have cost.
#[track_caller]
fn check_balance(phase: &str, model: &ClientModel, imbalance: f64, max_link_count: f64) {
    let (link_count, change_count) = (model.count_links_per_service(), model.change_count);
    println!(
        "{phase}: busiest {imbalance:.3}, {link_count:.2} links a service, {change_count} changes"
    );
    assert!(imbalance <= MAX_IMBALANCE && link_count <= max_link_count);
}

#[test]
fn equal_service_counts_do_not_balance_a_skewed_fleet() {
    let mut model = ClientModel::new(40, 4_000, 1);
    model.has_reports = false;
    model.run_ramp(5);
    println!("without reports: busiest {:.3}", model.measure_imbalance());
    assert!(model.measure_imbalance() > MAX_IMBALANCE);
}

#[test]
fn fleet_stays_balanced_through_a_ramp_a_surge_and_a_crash() {
    let mut model = ClientModel::new(40, 4_000, 1);
    model.run_ramp(60);
    let imbalance = model.run_for(20);
    check_balance("ramp", &model, imbalance, 4.5);

    model.run_surge(3_000, 200_000.0, 60);
    assert!(model.services[3_000].endpoints.len() >= 12);
    check_balance("surge", &model, model.measure_imbalance(), 4.5);

    model.crash_gateway(7);
    let imbalance = model.run_for(20);
    check_balance("crash", &model, imbalance, 4.5);
}

#[test]
fn short_ramp_of_a_few_services_ends_balanced() {
    for seed in 0..10 {
        let mut model = ClientModel::new(16, 200, seed);
        model.cache_duration_s = 1;
        model.run_ramp(20);
        check_balance("short ramp", &model, model.measure_imbalance(), 6.0);
    }
}

#[test]
fn clients_that_dial_the_first_endpoint_are_balanced() {
    let mut model = ClientModel::new(16, 200, 1);
    (model.dials_first, model.cache_duration_s) = (true, 1);
    model.run_ramp(60);
    let imbalance = model.run_for(600);
    check_balance("first endpoint", &model, imbalance, 6.0);
}

#[test]
fn sets_settle_under_steady_traffic_and_across_elections() {
    let mut model = ClientModel::new(16, 200, 2);
    model.run_ramp(60);
    let imbalance = model.run_for(1_800);
    check_balance("settling", &model, imbalance, 6.0);
    model.change_count = 0;
    for _ in 0..3 {
        model.fleet.replace_leader();
        let imbalance = model.run_for(300);
        check_balance("steady", &model, imbalance, 6.0);
    }
    assert!(model.change_count <= 3);
}

#[test]
fn restarted_gateway_regains_its_share_without_overshoot() {
    let mut model = ClientModel::new(16, 200, 3);
    model.run_ramp(60);
    model.crash_gateway(5);
    model.run_for(30);
    model.fleet.silence_nodes(&[]);
    let imbalance = model.run_for(1_500);
    check_balance("restart", &model, imbalance, 6.0);
    assert!(model.measure_loads()[5] > 0.8);
}

#[test]
fn service_that_needs_every_gateway_avoids_its_first_ones() {
    let mut model = ClientModel::new(16, 3, 1);
    model.run_surge(0, 100_000.0, 40);
    check_balance("one service", &model, model.measure_imbalance(), 6.0);
}
