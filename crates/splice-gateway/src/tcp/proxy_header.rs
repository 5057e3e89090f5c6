//! The header of the PROXY protocol, version 1 or 2, with which a load balancer names a client.

use std::{
    io::{self, ErrorKind, Read},
    net::{IpAddr, SocketAddr},
};

use mio::net::TcpStream;
use ppp::{PartialResult, v2};

/// Version 2 allows 64 KiB of extensions, but load balancers send at most a few hundred bytes.
const MAX_HEADER_LEN: usize = 4096;
const MAX_VERSION_1_LEN: usize = 107;
const VERSION_1_PREFIX: &[u8] = b"PROXY ";

#[derive(Debug, PartialEq)]
pub(super) struct ProxyHeader {
    len: usize,
    /// `None` for the balancer's own connection, such as a health check.
    pub(super) client_address: Option<SocketAddr>,
}

/// Takes the header from `socket`, or takes nothing and returns `None` if it is incomplete.
pub(super) fn read_proxy_header(mut socket: &TcpStream) -> io::Result<Option<ProxyHeader>> {
    let mut buffer = [0; MAX_HEADER_LEN];
    let peeked_len = peek_input(socket, &mut buffer)?;
    let header = parse_proxy_header(&buffer[..peeked_len])?;
    if let Some(header) = &header {
        socket.read_exact(&mut buffer[..header.len])?;
    }
    Ok(header)
}

pub(super) fn peek_input(socket: &TcpStream, buffer: &mut [u8]) -> io::Result<usize> {
    match socket.peek(buffer) {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(0),
        result => result,
    }
}

pub(super) fn parse_proxy_header(input: &[u8]) -> io::Result<Option<ProxyHeader>> {
    let build_error = |cause: String| io::Error::other(format!("invalid PROXY header: {cause}"));
    let is_version_1 = std::iter::zip(input, VERSION_1_PREFIX).all(|(left, right)| left == right);
    let max_len = if is_version_1 { MAX_VERSION_1_LEN } else { MAX_HEADER_LEN };
    let header = if is_version_1 {
        let line_len = input.windows(2).position(|pair| pair == b"\r\n");
        let parse_line = |line_len| {
            let line = &input[..line_len];
            let client_address = parse_version_1_line(line)
                .ok_or_else(|| build_error(format!("\"{}\"", line.escape_ascii())))?;
            io::Result::Ok(ProxyHeader { len: line_len + 2, client_address })
        };
        line_len.filter(|len| len + 2 <= max_len).map(parse_line).transpose()?
    } else {
        match v2::Header::try_from(input) {
            Err(error) if error.is_incomplete() => None,
            Err(error) => return Err(build_error(error.to_string())),
            Ok(header) => Some(ProxyHeader {
                len: header.len(),
                client_address: match header.addresses {
                    _ if header.command == v2::Command::Local => None,
                    v2::Addresses::IPv4(ends) => {
                        Some((ends.source_address, ends.source_port).into())
                    }
                    v2::Addresses::IPv6(ends) => {
                        Some((ends.source_address.to_canonical(), ends.source_port).into())
                    }
                    _ => None,
                },
            }),
        }
    };
    match header {
        None if input.len() >= max_len => Err(build_error(format!("it exceeds {max_len} bytes"))),
        header => Ok(header),
    }
}

/// Returns the client of a valid `line`, if it names one. The addresses need not have the declared
/// family: nginx pairs a client from an earlier proxy with its own address.
fn parse_version_1_line(line: &[u8]) -> Option<Option<SocketAddr>> {
    match Vec::from_iter(str::from_utf8(line).ok()?.split(' '))[..] {
        [_, "UNKNOWN", ..] => Some(None),
        [_, "TCP4" | "TCP6", client_ip, server_ip, client_port, server_port] => {
            let parse_address = |ip: &str, port: &str| {
                Some(SocketAddr::new(ip.parse::<IpAddr>().ok()?.to_canonical(), port.parse().ok()?))
            };
            parse_address(server_ip, server_port)?;
            parse_address(client_ip, client_port).map(Some)
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEADERS: [(&[u8], Option<&str>); 9] = [
        (b"PROXY TCP6 2001:db8::1 192.0.2.2 1000 443\r\n", Some("[2001:db8::1]:1000")),
        (b"PROXY TCP4 192.0.2.1 2001:db8::2 0 443\r\n", Some("192.0.2.1:0")),
        (b"PROXY TCP6 ::ffff:192.0.2.1 ::ffff:192.0.2.2 1000 443\r\n", Some("192.0.2.1:1000")),
        (
            b"\r\n\r\n\0\r\nQUIT\n\x21\x21\0\x24\0\0\0\0\0\0\0\0\0\0\xff\xff\xc0\0\x02\x01\
              \0\0\0\0\0\0\0\0\0\0\xff\xff\xc0\0\x02\x02\0\x07\0\x08",
            Some("192.0.2.1:7"),
        ),
        (b"PROXY TCP4 192.0.2.1 192.0.2.2 1000 443\r\n", Some("192.0.2.1:1000")),
        (b"PROXY TCP6 2001:db8::1 ::1 1000 443\r\n", Some("[2001:db8::1]:1000")),
        (b"PROXY UNKNOWN\r\n", None),
        (
            b"\r\n\r\n\0\r\nQUIT\n\x21\x11\0\x0f\xc0\0\x02\x01\xc0\0\x02\x02\0\x07\0\x08\x04\0\0",
            Some("192.0.2.1:7"),
        ),
        (b"\r\n\r\n\0\r\nQUIT\n\x20\0\0\0", None),
    ];

    #[test]
    fn header_is_incomplete_until_its_last_byte() {
        for (bytes, address) in HEADERS {
            assert!(
                (0..bytes.len()).all(|len| parse_proxy_header(&bytes[..len]).unwrap().is_none())
            );
            let expected = ProxyHeader {
                len: bytes.len(),
                client_address: address.map(|text| text.parse().unwrap()),
            };
            assert_eq!(parse_proxy_header(&[bytes, b"\xff\r\n"].concat()).unwrap(), Some(expected));
        }
        for bytes in [&b"GET / HTTP/1.1"[..], b"PROXY TCP4 a\r\n", &b"PROXY ".repeat(20)] {
            assert!(parse_proxy_header(bytes).is_err());
        }
    }

    proptest::proptest! {
        #[test]
        fn corrupt_header_does_not_panic(header_index in 0..HEADERS.len(), offset: proptest::sample::Index, byte: u8) {
            let mut bytes = HEADERS[header_index].0.to_vec();
            *offset.get_mut(&mut bytes) = byte;
            let header = parse_proxy_header(&bytes).unwrap_or_default();
            assert!(header.is_none_or(|header| header.len <= bytes.len()));
        }
    }
}
