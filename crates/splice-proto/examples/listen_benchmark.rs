//! Times lookups and insertions with many services on one `wss` name, beside a scan of all URLs.
//!
//! `cargo run --release -p splice-proto --example listen_benchmark`

use std::time::Instant;

use splice_proto::{
    frame::Protocol,
    listen::{Dial, HostName, ListenTable, ListenUrl, RoutePath},
};

fn main() {
    let parse_url = |path: &str| -> ListenUrl {
        format!("wss://0.0.0.0:443{path}?server_name=play.example").parse().expect("a valid URL")
    };
    for url_count in [10, 1_000, 100_000] {
        let urls: Vec<_> = (0..url_count).map(|id| parse_url(&format!("/match/{id}"))).collect();
        let mut table = ListenTable::default();
        table.insert(&parse_url("/"), url_count);
        let insertion_ns = measure_ns(url_count, |id| {
            assert!(table.list_conflicts(&urls[id]).is_empty());
            assert_eq!(table.list_shadowed(&urls[id]).len(), 1);
            table.insert(&urls[id], id);
        });
        // Half of the requests go to five services.
        let select_id =
            |index: usize| index * 7919 % if index.is_multiple_of(2) { 10 } else { url_count };
        let lookup_ns = measure_ns(200_000, |index| {
            let (id, name) = (select_id(index), &HostName::new("Play.Example:443"));
            let address = ([192, 0, 2, 1], 443).into();
            let dial = Dial { is_udp: false, address, is_public_ip: true, name, alpn: &[] };
            let path = RoutePath::new(&format!("/match/{id}/chat?token=x"));
            assert_eq!(table.find(&dial, Protocol::Wss, &path), Some(&id));
        });
        let scan_ns = measure_ns(2_000, |index| {
            let id = select_id(index);
            assert_eq!(urls.iter().position(|url| url.path == urls[id].path), Some(id));
        });
        println!(
            "{url_count} URLs: lookup {lookup_ns} ns, scan {scan_ns} ns, checked insertion {insertion_ns} ns"
        );
    }
}

#[expect(clippy::disallowed_methods, reason = "a benchmark reads the clock")]
fn measure_ns(iteration_count: usize, operation: impl FnMut(usize)) -> u128 {
    let start_time = Instant::now();
    (0..iteration_count).for_each(operation);
    start_time.elapsed().as_nanos() / iteration_count as u128
}
