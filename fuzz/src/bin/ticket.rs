//! Session tickets. Only an unchanged ticket decrypts, and a second truncation of a nonce changes nothing.
#![no_main]

#[path = "../../../crates/splice-gateway/src/ticket_nonce.rs"]
mod ticket_nonce;
#[path = "../../../crates/splice-gateway/src/tickets.rs"]
mod tickets;

use rustls::server::ProducesTickets;

const KEY_NAME_LEN: usize = 8;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Some(truncated) = ticket_nonce::truncate_nonces(input) {
        assert_eq!(ticket_nonce::truncate_nonces(&truncated), Some(truncated));
    }
    let ticketer = tickets::Ticketer::default();
    ticketer.update_keys(&[[1; 32]], std::time::Instant::now());
    let ticket = ticketer.encrypt(input).unwrap();
    assert_eq!(ticketer.decrypt(&ticket).as_deref(), Some(input));
    assert_eq!(ticketer.decrypt(input), None);
    assert_eq!(ticketer.decrypt(&[&ticket[..KEY_NAME_LEN], input].concat()), None);
});
