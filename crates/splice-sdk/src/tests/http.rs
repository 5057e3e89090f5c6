//! HTTP requests and responses, with moves at any point.

use splice_proto::{frame::Protocol, id};

use super::harness::{Harness, UPGRADE_REQUEST};
use crate::{
    HttpResponse, Options, StreamId,
    websocket::{decoder::tests::encode_client_frame, frame::Opcode},
};

const STREAM: StreamId = StreamId(1);
const DEFERRED_REQUEST: &str = "GET /deferred HTTP/1.1\r\n\r\n";

fn send_request(request: impl AsRef<[u8]>) -> (Harness, id::StreamId) {
    let mut harness = Harness::new(Options { request_body_limit_bytes: 5, ..Options::default() });
    let client = harness.connect_client(Protocol::Ws);
    harness.send_data(client, request.as_ref());
    (harness, client)
}

fn read_response(harness: &mut Harness, client: id::StreamId) -> String {
    harness.exchange_frames();
    String::from_utf8_lossy(&harness.take_received(client)).into_owned()
}

fn create_streamed_response() -> HttpResponse {
    HttpResponse::Streamed { status: 200, headers: Vec::new() }
}

#[test]
fn upload_survives_a_move_after_every_byte() {
    for rest in [
        "Content-Length: 5\r\n\r\nhello",
        "Transfer-Encoding: chunked\r\n\r\n2;a=b\r\nhe\r\n3\r\nllo\r\n0\r\nA: b\r\n\r\n",
    ] {
        let (mut harness, client) = send_request("PUT /echo HTTP/1.1\r\nExpect: 100-Continue\r\n");
        for byte in rest.bytes() {
            harness.move_service();
            harness.send_data(client, &[byte]);
        }
        assert_eq!(
            read_response(&mut harness, client),
            "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nhello"
        );
        assert_eq!(harness.service.events, ["request 1 finished"]);
    }
}

#[test]
fn link_outage_does_not_count_against_an_incomplete_request() {
    let (mut harness, client) = send_request("PUT /echo HTTP/1.1\r\nContent-Length: 2\r\n\r\no");
    harness.advance_time(25);
    harness.context.holder.handle_link_closed(harness.link.1);
    for _ in 0..40 {
        harness.context.set_time(harness.context.now + std::time::Duration::from_secs(1));
        harness.context.dispatch_local_events(&mut harness.service);
    }
    harness.replace_link();
    harness.send_data(client, b"k");
    assert!(read_response(&mut harness, client).ends_with("\r\n\r\nok"));
}

#[test]
fn invalid_body_is_refused_without_the_service() {
    for (rest, expected_status) in [
        ("Expect: 100-continue\r\nContent-Length: 6\r\n\r\n", 413),
        ("Transfer-Encoding: chunked\r\n\r\n6\r\nabcdef", 413),
        ("Transfer-Encoding: chunked\r\n\r\nx\r\n", 400),
        ("Transfer-Encoding: chunked\r\nContent-Length: 1\r\n\r\n", 400),
        ("Transfer-Encoding: gzip, chunked\r\n\r\n", 501),
        ("Expect: other\r\n\r\n", 417),
    ] {
        let (mut harness, client) = send_request(format!("PUT /echo HTTP/1.1\r\n{rest}"));
        let response = read_response(&mut harness, client);
        assert!(response.starts_with(&format!("HTTP/1.1 {expected_status} ")), "{response}");
        assert!(harness.service.events.is_empty());
    }
}

#[test]
fn deferred_upgrade_keeps_early_frames_across_moves() {
    let request = String::from_utf8_lossy(UPGRADE_REQUEST).replace("/ ", "/deferred ");
    let frame = encode_client_frame(true, Opcode::Text, b"early");
    let (mut harness, client) = send_request([request.as_bytes(), &frame].concat());
    harness.advance_time(100);
    harness.move_service();
    assert_eq!(read_response(&mut harness, client), "");
    harness.before_freeze =
        |context| context.respond(STREAM, HttpResponse::upgrade().with_header("A", "b"));
    harness.move_service();
    let response = read_response(&mut harness, client);
    assert!(response.starts_with("HTTP/1.1 101 Switching Protocols\r\nA: b\r\n"), "{response}");
    assert!(response.ends_with("\x05early"), "{response}");
}

#[test]
fn streamed_response_is_framed_for_its_request() {
    for (request_line, expected_rest) in [
        (
            "GET /deferred HTTP/1.1",
            "Transfer-Encoding: chunked\r\n\r\n1\r\na\r\n2\r\nbc\r\n0\r\n\r\n",
        ),
        ("HEAD /deferred HTTP/1.1", "Transfer-Encoding: chunked\r\n\r\n"),
        ("GET /deferred HTTP/1.0", "Connection: close\r\n\r\nabc"),
    ] {
        let (mut harness, client) = send_request(format!("{request_line}\r\n\r\n"));
        harness.context.respond(STREAM, create_streamed_response());
        for part in ["a", "", "bc"] {
            harness.move_service();
            harness.context.send(STREAM, part);
        }
        harness.context.finish(STREAM);
        assert_eq!(
            read_response(&mut harness, client),
            format!("HTTP/1.1 200 OK\r\n{expected_rest}")
        );
        assert_eq!(harness.service.events, ["request 1 finished"]);
    }
}

#[test]
fn streamed_response_that_has_its_declared_length_ends_cleanly() {
    for (body, expected_name) in [("ab", "finished"), ("a", "client_reset")] {
        let (mut harness, client) = send_request(DEFERRED_REQUEST);
        let response = create_streamed_response().with_header("content-length", "2");
        harness.context.respond(STREAM, response);
        harness.context.send(STREAM, body);
        harness.tunnel().finish_stream(client);
        assert!(read_response(&mut harness, client).ends_with(body));
        assert_eq!(harness.service.events, [format!("request 1 {expected_name}")]);
    }
}

#[test]
fn wrong_content_length_is_a_visible_failure() {
    for body in ["a", "abc"] {
        let (mut harness, client) = send_request(DEFERRED_REQUEST);
        harness
            .context
            .respond(STREAM, HttpResponse::new(200, body).with_header("content-length", "2"));
        assert!(read_response(&mut harness, client).starts_with("HTTP/1.1 500 "));

        let (mut harness, client) = send_request(DEFERRED_REQUEST);
        harness
            .context
            .respond(STREAM, create_streamed_response().with_header("content-length", "2"));
        harness.context.send(STREAM, body);
        harness.context.finish(STREAM);
        harness.exchange_frames();
        assert!(harness.clients[&client].is_aborted);
    }
}

#[test]
fn largest_incomplete_uploads_make_room_for_others() {
    let mut harness = Harness::new(Options { memory_budget_bytes: 32 << 20, ..Options::default() });
    let clients = [800_000, 300_000].map(|body_bytes| {
        let client = harness.connect_client(Protocol::Ws);
        let head = format!("PUT /echo HTTP/1.1\r\nContent-Length: {}\r\n\r\n", body_bytes + 1);
        harness.send_data(client, &[head.into_bytes(), vec![0; body_bytes]].concat());
        client
    });
    harness.send_data(clients[1], b"a");
    assert!(read_response(&mut harness, clients[0]).starts_with("HTTP/1.1 503 "));
    assert!(read_response(&mut harness, clients[1]).starts_with("HTTP/1.1 200 "));
}
