use super::*;
use crate::{
    hpack::Field,
    http2::{DATA, END_HEADERS, END_STREAM, append_frame},
};

const STEP_LENS: [usize; 4] = [1, 2, 7, usize::MAX];

fn create_origin(ip: &str, has_tls: bool) -> ClientOrigin {
    ClientOrigin { ip: ip.parse().unwrap(), has_tls }
}

fn rewrite_input(
    mut rewriter: RequestRewriter,
    input: &[u8],
    step_len: usize,
) -> io::Result<Vec<u8>> {
    let mut output = Vec::new();
    for chunk in input.chunks(step_len) {
        rewriter.push_input(chunk);
        while let bytes = rewriter.poll_output()?
            && !bytes.is_empty()
        {
            assert!(bytes.len() <= OUTPUT_STEP_LEN + MAX_BLOCK_LEN);
            output.extend(bytes);
        }
    }
    Ok(output)
}

/// Returns the fields of each header block of a connection that has only such blocks and DATA.
fn decode_blocks(connection: &[u8]) -> Vec<Vec<Field>> {
    let mut input = connection.strip_prefix(PREFACE).unwrap();
    let (mut decoder, mut blocks) = (Decoder::default(), Vec::new());
    while let Some(header) = parse_header(input) {
        let mut frame_len = FRAME_HEADER_LEN + header.payload_len;
        if header.kind != DATA {
            let block = HeaderBlock::decode(input, &header, &mut 0, &mut decoder).unwrap().unwrap();
            frame_len = block.frames.len();
            blocks.push(block.fields);
        }
        input = &input[frame_len..];
    }
    blocks
}

#[test]
fn claims_leave_the_head_and_the_trailers_but_not_the_body() {
    let body = "e\r\nX-Real-IP: 1\r\n\r\n0\r\n";
    let input = format!(
        "POST / HTTP/1.1\r\nx-FORWARDED-for: 1\r\nHost: a\nX_Forwarded.For: 1\r\nForwarded: for=1\r\n\
         Transfer-Encoding: chunked\r\nTrue-Client-IP: 1\r\n\r\n\
         {body}X-Real-IP : 1\r\nDigest: 2\r\n\r\nX-Real-IP: upgraded\r\n"
    );
    let expected = format!(
        "POST / HTTP/1.1\r\nForwarded: for=192.0.2.1;proto=http\r\nX-Forwarded-For: 192.0.2.1\r\n\
         X-Forwarded-Proto: http\r\nX-Real-IP: 192.0.2.1\r\nHost: a\n\
         Transfer-Encoding: chunked\r\n\r\n{body}Digest: 2\r\n\r\nX-Real-IP: upgraded\r\n"
    );
    for step_len in STEP_LENS {
        let rewriter = RequestRewriter::new(create_origin("::ffff:192.0.2.1", false));
        let output = rewrite_input(rewriter, input.as_bytes(), step_len).unwrap();
        assert_eq!(String::from_utf8(output).unwrap(), expected);
    }
}

#[test]
fn claim_in_the_dynamic_table_leaves_every_later_request() {
    let mut input = PREFACE.to_vec();
    append_frame(&mut input, HEADERS, END_HEADERS, 1, b"\x82\x40\x09x-real-ip\x011\x40\x01a\x01b");
    append_frame(&mut input, DATA, 0, 1, b"x-real-ip");
    append_frame(&mut input, HEADERS, END_HEADERS | END_STREAM, 1, b"\xbe\xbf");
    append_frame(&mut input, HEADERS, END_HEADERS | END_STREAM, 3, b"\x82\xbf\xbe");
    let request = [
        (":method", "GET"),
        ("a", "b"),
        ("forwarded", "for=\"[2001:db8::1]\";proto=https"),
        ("x-forwarded-for", "2001:db8::1"),
        ("x-forwarded-proto", "https"),
        ("x-real-ip", "2001:db8::1"),
    ];
    let request: [Field; _] = request.map(|(name, value)| (name.into(), value.into()));
    for step_len in STEP_LENS {
        let rewriter = RequestRewriter::new(create_origin("2001:db8::1", true));
        let output = rewrite_input(rewriter, &input, step_len).unwrap();
        assert_eq!(decode_blocks(&output), [&request[..], &request[1..2], &request[..]]);
    }
}

#[test]
fn expanded_blocks_are_returned_in_bounded_steps() {
    let mut input = PREFACE.to_vec();
    let entry = [&b"\x40\x01a\x7f\x81\x1e"[..], &[b'b'; 3968]].concat();
    append_frame(&mut input, HEADERS, END_HEADERS, 1, &entry);
    (0..20).for_each(|_| append_frame(&mut input, HEADERS, END_HEADERS, 1, &[0xbe; 60]));
    let rewriter = RequestRewriter::for_raw_stream(create_origin("::1", true));
    assert_eq!(decode_blocks(&rewrite_input(rewriter, &input, usize::MAX).unwrap()).len(), 21);
}

#[test]
fn other_protocol_passes_unchanged_and_at_once() {
    let origin = create_origin("::1", true);
    for step_len in STEP_LENS {
        for (rewriter, input) in [
            (RequestRewriter::new(origin), &b"\x10\x0c\0\x04MQTT"[..]),
            (RequestRewriter::new(origin), b"PING\r\n"),
            (RequestRewriter::for_raw_stream(origin), b"PRI"),
        ] {
            assert_eq!(rewrite_input(rewriter, input, step_len).unwrap(), input);
        }
    }
}

#[test]
fn input_that_could_hide_a_claim_is_refused() {
    let origin = create_origin("::1", true);
    let endless_head = [&b"GET / HTTP/1.1\r\nA: "[..], &[b'a'; MAX_BLOCK_LEN]].concat();
    for (rewriter, input) in [
        (RequestRewriter::new(origin), &b"GET / HTTP/1.1\r\nA: b\r\n X-Real-IP: 1\r\n\r\n"[..]),
        (RequestRewriter::new(origin), b"GET / HTTP/1.1\r\nA: b\rX-Real-IP: 1\r\n\r\n"),
        (RequestRewriter::new(origin), &endless_head),
    ] {
        assert!(rewrite_input(rewriter, input, 1000).is_err());
    }
}

#[test]
fn malformed_trailer_is_refused() {
    for trailer in [" \r\n", "\x0b\r\n", "\n", "A: b\r\n c\r\n", "GET http://a/ HTTP/1.1\r\n"] {
        let input = format!("POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n{trailer}");
        let rewriter = RequestRewriter::new(create_origin("::1", true));
        assert!(rewrite_input(rewriter, input.as_bytes(), 1).is_err(), "{trailer:?}");
    }
}

#[test]
fn http2_after_an_upgrade_of_any_name_is_rewritten() {
    for rest in
        ["\r\n", "Content-Length: 2\r\n\r\nab", "Transfer-Encoding: chunked\r\n\r\n0\r\n\r\n"]
    {
        let mut input =
            [b"PUT / HTTP/1.1\r\nUpgrade: h2c\xa0\r\n", rest.as_bytes(), PREFACE].concat();
        append_frame(&mut input, HEADERS, END_HEADERS, 3, b"\x40\x09x-real-ip\x011\x40\x01a\x01b");
        for step_len in STEP_LENS {
            let rewriter = RequestRewriter::new(create_origin("::1", false));
            let output = rewrite_input(rewriter, &input, step_len).unwrap();
            let start = output.windows(PREFACE.len()).position(|it| it == PREFACE).unwrap();
            assert!(output[..start].ends_with(rest.as_bytes()));
            assert_eq!(decode_blocks(&output[start..]), [[("a".into(), "b".into())]]);
        }
    }
}

fn rewrite_raw_stream(input: &[u8], step_len: usize) -> io::Result<Vec<u8>> {
    let rewriter = RequestRewriter::for_raw_stream(create_origin("192.0.2.1", false));
    rewrite_input(rewriter, input, step_len)
}

#[test]
fn every_request_of_a_raw_stream_is_rewritten() {
    let template = "\r\nGET / HTTP/1.1\r\n<><claim>\r\nGET / HTTP/1.0\n<>\nGET / HTTP/1.1\r\n<>\r\n\
         PUT / HTTP/1.1\r\n<>Content-Length: 12\r\n<claim>\r\nX-Real-IP: 2\
         PUT / HTTP/1.1\r\n<>Transfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n<claim>\r\n\
         GET / HTTP/1.1\r\n<>Upgrade: refused\r\n\r\n\
         GET / HTTP/1.1\r\n<><claim>Upgrade: websocket\r\n\r\n\x02\x03abc";
    let headers = "Forwarded: for=192.0.2.1;proto=http\r\nX-Forwarded-For: 192.0.2.1\r\n\
         X-Forwarded-Proto: http\r\nX-Real-IP: 192.0.2.1\r\n";
    let input = template.replace("<>", "").replace("<claim>", "X-Forwarded-For: 1\r\n");
    let expected = template.replace("<>", headers).replace("<claim>", "");
    for step_len in STEP_LENS {
        let output = rewrite_raw_stream(input.as_bytes(), step_len).unwrap();
        assert_eq!(String::from_utf8(output).unwrap(), expected);
    }
}

#[test]
fn http2_in_a_raw_stream_is_rewritten() {
    for start in [&b""[..], b"GET / HTTP/1.1\r\nUpgrade: h2c\r\n\r\n"] {
        let mut input = [start, PREFACE].concat();
        append_frame(&mut input, HEADERS, END_HEADERS, 3, b"\x40\x09x-real-ip\x011\x40\x01a\x01b");
        for step_len in STEP_LENS {
            let output = rewrite_raw_stream(&input, step_len).unwrap();
            let index = output.windows(PREFACE.len()).position(|it| it == PREFACE).unwrap();
            assert_eq!(decode_blocks(&output[index..]), [[("a".into(), "b".into())]]);
        }
    }
}

#[test]
fn other_protocol_in_a_raw_stream_passes_unchanged_and_at_once() {
    for input in [
        &b"\x16\x03\x01\nGET / HTTP/1.1\r\nX-Real-IP: 1\r\n\r\n"[..],
        b"*1\r\n$35\r\nGET / HTTP/1.1\r\nX-Real-IP: 1\r\n\r\n\r\n",
        b"EHLO a\r\nDATA\r\nX-Originating-IP: 1\r\n",
        b"GET /key\r\nSET /key X-Real-IP:\r\n",
        b"OPTIONS rtsp://a RTSP/1.0\r\nCSeq: 1\r\n\r\n",
        b"OPTIONS rtsp://a RTSP/1.0\r\nCSeq: 1\r\nX-Client-IP: 1\r\n\r\n",
        b"get /index.html\r\nset a 0 0 14\r\nX-Real-IP: 1\r\n\r\n",
        b"GET a\r\nGET b:1\r\n*2\r\n$4\r\nECHO\r\n$12\r\nX-Real-IP: 1\r\n",
        b"GET /a\r\n\r\n*2\r\n$4\r\nECHO\r\n$12\r\nX-Real-IP: 1\r\n",
        b"see https://example.com\nForwarded: hello\n",
        b"Our new HTTP/1.1 endpoint is slow\nForwarded: hello\n",
        b"GET /a\nforwarded from bob: hello\n",
        b"PRIVMSG",
    ] {
        for len in 0..=input.len() {
            for step_len in STEP_LENS {
                assert_eq!(rewrite_raw_stream(&input[..len], step_len).unwrap(), &input[..len]);
            }
        }
    }
}

#[test]
fn tunnel_in_a_raw_stream_passes_unchanged() {
    let tunnel = b"\r\n\r\nGET / HTTP/1.1\r\nX-Real-IP: 1\r\n\r\n";
    let output = rewrite_raw_stream(&[&b"CONNECT a:80 HTTP/1.1"[..], tunnel].concat(), 1).unwrap();
    assert!(output.ends_with(&[&b"Connection: close"[..], tunnel].concat()));
}

#[test]
fn claim_after_an_invalid_request_line_is_refused() {
    let long_line = [&b"GET /"[..], &[b'a'; MAX_BLOCK_LEN], b" HTTP/1.1\r\n"].concat();
    for start in [
        &b"GET /\r\nHost: a\r\n"[..],
        b"GET a\r\nHost: a\r\n",
        b"GET / HTTP/1.1\r\nA: b\r\n c\r\n",
        b"PUT\t/ HTTP/1.1\r\n",
        b"\x0b\xa0PUT\x85a HTTP/1.1\r\n",
        b"GET / HTTP/1.2\r\n",
        b"GET / HTTP/1.1\r",
        b"POST / RTSP/1.0\r\nHost: a\r\n",
        b"GET / HTTP/1.1\r\n\r\n\0\r\nGET / HTTP/1.1\r\n",
        b"PRI * HTTP/2.0\r\n",
        &long_line,
    ] {
        for claim in [&b"x_real_ip : 1\r\n\r\n"[..], &[b"\r\n", PREFACE].concat()] {
            for step_len in STEP_LENS {
                let result = rewrite_raw_stream(&[start, claim].concat(), step_len);
                assert!(result.is_err(), "{}", start.escape_ascii());
            }
        }
    }
}

#[test]
fn claim_directly_after_a_line_without_a_version_is_refused() {
    for start in ["GET /", "GET a", "PUT /"] {
        let input = format!("{start}\r\nx_real_ip : 1\r\n\r\n");
        assert!(rewrite_raw_stream(input.as_bytes(), 1).is_err(), "{start}");
    }
}

#[test]
fn malformed_head_without_a_claim_passes_unchanged_in_a_raw_stream() {
    let long_header = format!("A: {}", "a".repeat(2 * MAX_BLOCK_LEN));
    for header in ["A: b\r\n c", "Client IP: 1", "Content-Length:", &long_header] {
        let input = format!("POST / HTTP/1.1\r\n{header}\r\n\r\n");
        let output = rewrite_raw_stream(input.as_bytes(), 7).unwrap();
        assert!(output == input.as_bytes(), "{header:.20}");
    }
}

#[test]
fn tls_is_refused_in_each_form_and_other_binary_protocols_pass() {
    let cases: [(&[u8], bool); 9] = [
        (b"\x16\x03\x01\x02\x00\x01\x00", false),
        (b"\x16\x00\x00\x02\x00\x01\x00", false),
        (b"\x15\x03\x03\x00\x02\x01\x5a", false),
        (b"\x85\x2e\x01\x03\x03\x00\x15", false),
        // Minecraft, MongoDB, memcached and MQTT.
        (b"\x16\x00\xff\x05\x0fmc.example.test", true),
        (b"\x16\x01\x00\x00\x07\x00\x00\x00", true),
        (b"\x16\x03\x00\x00\x07\x00\x00\x00", true),
        (b"\x80\x00\x00\x03\x00\x00\x00\x00", true),
        (b"\x10\x0c\x00\x04MQTT", true),
    ];
    for (input, should_pass) in cases {
        for step_len in STEP_LENS {
            let rewriter = RequestRewriter::for_raw_stream(create_origin("192.0.2.1", false));
            let output = rewrite_input(rewriter.refuse_tls(), input, step_len);
            assert_eq!(output.ok().as_deref(), should_pass.then_some(input), "{input:?}");
        }
    }
}

#[test]
fn body_passes_unchanged_and_closes_the_connection_only_if_it_starts_as_a_request() {
    for (body, is_request) in [
        ("GET / HTTP/1.1\r\nX-Real-IP: 1\r\n\r\n", true),
        ("\r\nGET / HTTP/1.1\r\nX-Real-IP: 1\r\n\r\n", true),
        ("--boundary\r\n\r\nGET / HTTP/1.1\r\nX-Real-IP: 1\r\n\r\n", false),
        ("See https://example.com/report\nClient IP: 1\n", false),
        ("Our HTTP/2 endpoint is slow\n\nForwarded: hello\n", false),
    ] {
        let input = format!("POST / HTTP/1.1\r\nContent-Length: {}\r\n\r\n{body}", body.len());
        for create_rewriter in [RequestRewriter::new, RequestRewriter::for_raw_stream] {
            for step_len in STEP_LENS {
                let rewriter = create_rewriter(create_origin("::1", false));
                let output = rewrite_input(rewriter, input.as_bytes(), step_len).unwrap();
                let output = String::from_utf8(output).unwrap();
                assert!(output.ends_with(&format!("\r\n\r\n{body}")), "{output}");
                let should_close = is_request && step_len == usize::MAX;
                assert_eq!(output.contains("Connection: close"), should_close, "{output}");
            }
        }
    }
}
