//! Routes a plain WebSocket client by the `Host` header of its upgrade request.

use std::io;

use super::hello::MAX_HELLO_LEN;

const MAX_HEADER_COUNT: usize = 100;

/// Returns the lower-case host name of the request at the start of `input`, which is empty without
/// a `Host` header. Returns `None` if the request's head is incomplete.
pub(super) fn parse_host(input: &[u8]) -> io::Result<Option<String>> {
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
    let mut request = httparse::Request::new(&mut headers);
    match request.parse(input) {
        Ok(httparse::Status::Complete(_)) => {}
        Ok(httparse::Status::Partial) if input.len() < MAX_HELLO_LEN => return Ok(None),
        Ok(httparse::Status::Partial) => {
            return Err(io::Error::other(format!("HTTP request exceeds {MAX_HELLO_LEN} bytes")));
        }
        Err(error) => return Err(io::Error::other(format!("invalid HTTP request: {error}"))),
    }
    let header = request.headers.iter().find(|header| header.name.eq_ignore_ascii_case("host"));
    let authority = String::from_utf8_lossy(header.map_or(&[], |header| header.value));
    let name = authority.split_once(':').map_or(&*authority, |(name, _port)| name);
    Ok(Some(name.trim_end_matches('.').to_ascii_lowercase()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn request_is_incomplete_until_its_last_byte() {
        let request = b"GET / HTTP/1.1\r\nX-Host: b.test\r\nhOsT: A.test.:80 \r\n\r\n";
        assert!((0..request.len()).all(|len| parse_host(&request[..len]).unwrap().is_none()));
        assert_eq!(parse_host(request).unwrap().unwrap(), "a.test");
        assert_eq!(parse_host(b"GET / HTTP/1.1\r\n\r\n").unwrap().unwrap(), "");
    }

    #[test]
    fn rejects_tls_and_an_oversized_request() {
        assert!(parse_host(b"\x16\x03\x01").is_err());
        assert!(parse_host(&[b"GET /".as_slice(), &[b'a'; MAX_HELLO_LEN]].concat()).is_err());
    }
}
