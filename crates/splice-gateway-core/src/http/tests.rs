use proptest::{prelude::*, sample::Index};
use splice_proto::budget::Budget;

use super::{head::*, *};
use crate::{
    Destination, relay::TcpRelay, test_support::create_service, upgrade::format::OutputState,
};

const GET: &str = "GET / HTTP/1.1\r\nHost: a.test\r\n\r\n";
const UPGRADE: &str = "GET / HTTP/1.1\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n";
const CHUNKED: &str =
    "Transfer-Encoding: gzip, Chunked\r\n\r\n5;x=y\r\n0\r\n\r\n\r\n0\r\nA: b\r\n\r\n";
const OK: &str = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok";
const NEXT: &str = "GET /next HTTP/1.1\r\nHost: b.test\r\n\r\n";

fn parse_request(input: &[u8]) -> (Result<Option<RequestHead>, Rejection>, HeadBuffer) {
    let mut buffer = HeadBuffer::default();
    buffer.push_bytes(input);
    (buffer.parse_request(), buffer)
}

fn start_exchange(input: &str) -> Exchange {
    let (request, buffer) = parse_request(input.as_bytes());
    create_exchange(request.unwrap().unwrap(), buffer)
}

fn create_exchange(head: RequestHead, buffer: HeadBuffer) -> Exchange {
    let destination = Destination::from_address(splice_api::Scheme::Ws, ([192, 0, 2, 1], 1).into());
    *Exchange::new(
        head.request,
        buffer.bytes,
        destination.into(),
        create_budget().create_charge(None),
    )
}

fn create_budget() -> HttpBudget {
    HttpBudget::new(&Budget::for_gateway(16 << 20))
}

/// Returns what the client gets of `data`, and the length of the surplus.
fn filter_output(
    exchange: &mut Exchange,
    mut data: &[u8],
    is_draining: bool,
) -> Result<(String, usize), &'static str> {
    let mut output = Vec::new();
    let body = exchange.filter_output(&mut data, is_draining, &mut output)?;
    Ok((String::from_utf8_lossy(&[&output, body].concat()).into(), data.len()))
}

fn take_all_input(exchange: &mut Exchange, part_len: usize) -> String {
    let mut input = Vec::new();
    while exchange.has_deliverable_input() {
        exchange.take_input(part_len, |part| input.extend(part)).unwrap();
    }
    String::from_utf8(input).unwrap()
}

#[test]
fn request_is_incomplete_until_its_last_byte() {
    let mut buffer = HeadBuffer::default();
    for byte in b"\r\n\r\nGET /a?b HTTP/1.1\r\nX-Host: b.test\r\nhOsT: A.test.:80 \r\n\r" {
        buffer.push_bytes(&[*byte]);
        assert!(buffer.parse_request().unwrap().is_none());
    }
    buffer.push_bytes(b"\n");
    let request = buffer.parse_request().unwrap().unwrap();
    assert_eq!((&*request.authority, &*request.path), ("A.test.:80", "/a?b"));
}

#[test]
fn absolute_target_overrides_the_host_header() {
    let (request, _) = parse_request(b"GET http://b.test/m/1 HTTP/1.1\nHost: a.test\n\n");
    let request = request.unwrap().unwrap();
    assert_eq!((&*request.authority, &*request.path), ("b.test", "/m/1"));
}

#[test]
fn headers_may_be_many_and_need_not_be_utf8() {
    let headers = b"Cookie: \xff\xe9\r\n".repeat(5000);
    let input = [b"GET / HTTP/1.1\r\n", headers.as_slice(), b"Host: a.test\r\n\r\n"].concat();
    assert_eq!(parse_request(&input).0.unwrap().unwrap().authority, "a.test");
}

#[test]
fn invalid_requests_get_their_status() {
    let long_text = "a".repeat(MAX_HEAD_LEN);
    for (original, replacement, expected_status) in [
        ("GET", "\x16\x03\x01", 400),
        ("/ ", "/a b ", 400),
        ("a.test", "a.test\r\nHost: b.test", 400),
        ("a.test", "a.test, b.test", 400),
        ("a.test", "a.test:1@b.test", 400),
        ("Host: a.test", "Content-Length: 1\r\nContent-Length: 2", 400),
        ("Host: a.test", "Content-Length: +1", 400),
        ("Host: a.test", "Content-Length: 1\r\nTransfer-Encoding: chunked", 400),
        ("Host: a.test", "Transfer-Encoding: chunked, gzip", 400),
        ("/ ", &format!("/{long_text} "), 414),
        ("a.test", &long_text, 431),
        ("1.1", "2.0", 505),
    ] {
        let (result, _) = parse_request(GET.replace(original, replacement).as_bytes());
        let response = result.err().unwrap().encode_response();
        assert!(response.starts_with(&format!("HTTP/1.1 {expected_status} ")), "{replacement}");
    }
}

#[test]
fn service_gets_exactly_one_request_however_the_bytes_are_split() {
    let exchanges = [
        (GET, OK),
        (GET, &format!("HTTP/1.1 200 OK\r\n{CHUNKED}")),
        (GET, "HTTP/1.1 304 Not Modified\r\nContent-Length: 9\r\n\r\n"),
        ("HEAD / HTTP/1.1\r\n\r\n", "HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n"),
        ("PUT / HTTP/1.1\r\nContent-Length: 3\r\n\r\nGET", &format!("HTTP/1.1 100\r\n\r\n{OK}")),
        (&format!("POST / HTTP/1.1\r\n{CHUNKED}"), OK),
        (UPGRADE, "HTTP/1.1 401 Unauthorized\r\nContent-Length: 0\r\n\r\n"),
    ];
    for (request, response) in exchanges {
        let output = format!("{response}{OK}");
        let result = filter_output(&mut start_exchange(request), output.as_bytes(), false);
        assert_eq!(result, Ok((response.into(), OK.len())));
        for part_len in 1..200 {
            let mut exchange = start_exchange(&format!("{request}{NEXT}"));
            assert_eq!(take_all_input(&mut exchange, part_len), request);
            let mut output = String::new();
            for part in response.as_bytes().chunks(part_len) {
                assert!(!exchange.is_complete(), "{response}");
                output += &filter_output(&mut exchange, part, false).unwrap().0;
            }
            assert_eq!(output, response);
            assert_eq!(
                filter_output(&mut exchange, OK.as_bytes(), false),
                Ok((String::new(), OK.len()))
            );
            assert!(exchange.is_reusable() && !exchange.has_deliverable_input(), "{response}");
            assert_eq!(exchange.into_reader().unwrap().head.bytes, NEXT.as_bytes());
        }
    }
}

#[test]
fn bytes_behind_an_upgrade_request_wait_for_its_acceptance() {
    let mut exchange = start_exchange(&format!("{UPGRADE}frame"));
    assert_eq!(take_all_input(&mut exchange, 512), UPGRADE);
    filter_output(&mut exchange, b"HTTP/1.1 101 Switching Protocols\r\n\r\n\x81\x00", false)
        .unwrap();
    assert_eq!(take_all_input(&mut exchange, 512), "frame");
}

#[test]
fn upgrade_to_http2_is_not_offered_to_the_service() {
    let mut exchange = start_exchange(&GET.replace("Host", "UPGRADE: h2c\r\nHost"));
    assert_eq!(take_all_input(&mut exchange, 512), GET);
}

#[test]
fn connection_is_not_reused_unless_both_messages_allow_it() {
    for (request, response) in [
        ("GET / HTTP/1.0\r\n\r\n", OK),
        ("GET / HTTP/1.1\r\nConnection: Close\r\n\r\n", OK),
        (GET, &OK.replace("OK", "OK\r\nConnection: close")),
        (GET, "HTTP/1.1 200 OK\r\n\r\nbody without a length"),
        (GET, &OK.replace(": 2", ": 3")),
    ] {
        let mut exchange = start_exchange(&format!("{request}{NEXT}"));
        filter_output(&mut exchange, response.as_bytes(), false).unwrap();
        assert_eq!(take_all_input(&mut exchange, 512), request);
        exchange.finish_output();
        assert!(exchange.is_complete() && !exchange.is_reusable(), "{request}{response}");
    }
}

#[test]
fn ambiguous_chunks_fail_the_request() {
    for body in
        ["1\nx\r\n", "1\r\nxy\r\n", "\r\n", "1;a\rb\r\n", "0\r\n\n", "10000000000000000\r\n"]
    {
        let request = format!("POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n{body}");
        assert!(start_exchange(&request).take_input(512, |_| {}).is_err(), "{body:?}");
    }
}

#[test]
fn client_has_one_way_to_find_the_end_of_a_response() {
    let (chunked, close) = ("Transfer-Encoding: chunked\r\n", "Connection: close\r\n");
    for (start, headers, expected_headers) in [
        ("1.1 200", format!("Content-Length: 1\r\n{chunked}"), chunked.to_owned()),
        ("1.1 200", format!("Content-Length\x0b: 1\r\n{chunked}"), chunked.to_owned()),
        ("1.1 200", "Content-Length:\r\n 5\r\n".into(), "Content-Length: 5\r\n".into()),
        ("1.1 200", "Transfer-Encoding: a\r\n".into(), format!("Transfer-Encoding: a\r\n{close}")),
        ("1.0 200", format!("Connection: keep-alive\r\n{chunked}"), format!("{chunked}{close}")),
    ] {
        let [response, expected] =
            [headers, expected_headers].map(|it| format!("HTTP/{start} OK\r\n{it}\r\n0\r\n\r\n"));
        let mut exchange = start_exchange(GET);
        take_all_input(&mut exchange, 512);
        assert_eq!(
            filter_output(&mut exchange, response.as_bytes(), false),
            Ok((expected.clone(), 0))
        );
        assert_eq!(exchange.is_reusable(), !expected.contains(close), "{response}");
    }
}

#[test]
fn invalid_response_head_is_replaced_by_a_status() {
    for response in [
        "not HTTP",
        "HTTP/1.1 101 Switching Protocols\r\n\r\n",
        &OK.replace("OK", "OK\r\nContent-Length: 3"),
        &OK.replace("OK", "OK\r\nTransfer-Encoding: identity"),
        &OK.replace(": 2", ": +2"),
        &OK.replace("OK", &"a".repeat(MAX_HEAD_LEN)),
    ] {
        let mut exchange = start_exchange(GET);
        assert!(filter_output(&mut exchange, response.as_bytes(), false).is_err(), "{response}");
        assert!(
            exchange
                .take_rejection(&Rejection::ServiceFailed)
                .unwrap()
                .starts_with(b"HTTP/1.1 502")
        );
        assert!(!exchange.is_reusable());
    }
}

#[test]
fn response_with_an_invalid_chunk_gets_no_second_status() {
    let (mut exchange, response) = (start_exchange(GET), format!("HTTP/1.1 200 OK\r\n{CHUNKED}"));
    assert!(filter_output(&mut exchange, response.replace("5;", "z;").as_bytes(), false).is_err());
    assert_eq!(exchange.take_rejection(&Rejection::ServiceFailed), None);
}

#[test]
fn drain_announces_the_close_in_a_final_response_only() {
    let response = OK.replace("OK", "OK\r\nConnection: keep-alive\r\nKeep-Alive: timeout=5");
    let mut exchange = start_exchange(GET);
    take_all_input(&mut exchange, 512);
    let (output, _) = filter_output(&mut exchange, response.as_bytes(), true).unwrap();
    assert_eq!(output, OK.replace(": 2", ": 2\r\nConnection: close"));
    assert!(exchange.is_complete() && !exchange.is_reusable());
    let response = "HTTP/1.1 100\r\n\r\nHTTP/1.1 101\r\nConnection: Upgrade\r\n\r\n";
    assert_eq!(
        filter_output(&mut start_exchange(UPGRADE), response.as_bytes(), true),
        Ok((response.into(), 0))
    );
}

#[test]
fn client_gets_each_byte_of_a_head_once_across_a_probe_and_an_upgrade() {
    for (is_probed, split_index) in (0..OK.len()).flat_map(|index| [(false, index), (true, index)])
    {
        let (mut exchange, (first, second)) =
            (start_exchange(GET), OK.as_bytes().split_at(split_index));
        let mut output =
            if is_probed { exchange.take_probe().unwrap().to_vec() } else { Vec::new() };
        output.extend(filter_output(&mut exchange, first, false).unwrap().0.bytes());
        output.extend(exchange.get_withheld_output());
        let mut exchange =
            Exchange::import_state(exchange.export_state(), &create_service(1), &create_budget());
        output.extend(filter_output(&mut exchange, second, false).unwrap().0.bytes());
        assert_eq!(output, OK.as_bytes());
    }
}

#[test]
fn upgrade_keeps_a_probed_client() {
    for output in ["", "HT", &OK[..OK.len() - 1]] {
        let mut exchange = start_exchange(GET);
        exchange.take_probe();
        exchange.half_close = HalfClose::Probed;
        filter_output(&mut exchange, output.as_bytes(), false).unwrap();
        let imported =
            Exchange::import_state(exchange.export_state(), &create_service(1), &create_budget());
        assert!(imported.half_close == HalfClose::Probed, "{output}");
        let mut state = TcpRelay::new(Some(exchange.into())).export_state();
        assert!(state.output_state == OutputState::Open, "{output}");
        if output.is_empty() {
            // As release 0.4.0 writes it.
            state.output_state = OutputState::Aborted(splice_proto::frame::AbortReason::Client(1));
        }
        let mut relay = TcpRelay::import_state(state, None, Some(imported));
        relay.exchange = None;
        assert!(relay.export_state().output_state == OutputState::Open, "{output}");
    }
}

#[test]
fn stalled_service_holds_at_most_half_of_the_budget_for_heads() {
    let budget = Budget::for_gateway(16 << 20);
    let (http_budget, [stalled, healthy]) = (HttpBudget::new(&budget), [1, 2].map(create_service));
    let charge_head = |service, len| {
        let mut charge = http_budget.create_charge(service);
        charge.resize(len).then_some(charge)
    };
    let mut charges: Vec<_> =
        (0..1000).filter_map(|_| charge_head(Some(&stalled), 8 << 10)).collect();
    assert_eq!(budget.used(), budget.driver.limit() / 2);
    assert!(charge_head(Some(&healthy), MAX_HEAD_LEN).is_some());
    charges.extend((0..1000).filter_map(|_| charge_head(None, 2 << 10)));
    assert!(budget.used() <= budget.driver.limit());
    assert!(charge_head(Some(&stalled), 1 << 10).is_some());
    drop(charges);
    assert_eq!(budget.used(), 0);
}

proptest! {
    #[test]
    fn corrupt_messages_do_not_panic(changes: [(Index, u8); 2]) {
        let [request, response] = ["POST / HTTP/1.1", "HTTP/1.1 200 OK"].map(|start_line| {
            let mut message = format!("{start_line}\r\n{CHUNKED}").into_bytes();
            changes.iter().for_each(|(index, byte)| *index.get_mut(&mut message) = *byte);
            message
        });
        if let (Ok(Some(request)), buffer) = parse_request(&request) {
            let mut exchange = create_exchange(request, buffer);
            let _ = exchange.take_input(512, |_| {});
            let _ = filter_output(&mut exchange, &response, false);
        }
    }
}
