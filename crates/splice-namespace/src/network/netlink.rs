//! The framing of netlink messages, which routes, nftables, conntrack and the packet queue share.

use std::io::{self, Read};

use socket2::{Domain, Protocol, Socket, Type};

const HEADER_BYTES: usize = 16;
const ATTRIBUTE_HEADER_BYTES: usize = 4;
const ALIGNMENT_BYTES: usize = 4;
/// An error reply repeats its request.
const MAX_REPLY_BYTES: usize = 8 << 10;

pub const CREATE_FLAGS: i32 = libc::NLM_F_CREATE | libc::NLM_F_ACK;

/// A list of attributes, perhaps after a fixed header.
#[derive(Default, Clone)]
pub struct Attributes(pub Vec<u8>);

impl Attributes {
    pub fn add_bytes(mut self, kind: u16, value: &[u8]) -> Self {
        self.0.extend(((ATTRIBUTE_HEADER_BYTES + value.len()) as u16).to_ne_bytes());
        self.0.extend(kind.to_ne_bytes());
        self.0.extend(value);
        self.0.resize(self.0.len().next_multiple_of(ALIGNMENT_BYTES), 0);
        self
    }

    /// Netfilter's integers are big-endian.
    pub fn add_integer(self, kind: u16, value: i32) -> Self {
        self.add_bytes(kind, &value.to_be_bytes())
    }

    pub fn add_string(self, kind: u16, value: &str) -> Self {
        self.add_bytes(kind, &[value.as_bytes(), &[0]].concat())
    }

    pub fn add_nested(self, kind: u16, value: Self) -> Self {
        self.add_bytes(kind | libc::NLA_F_NESTED as u16, &value.0)
    }

    pub fn into_message(self, kind: i32, flags: i32) -> Vec<u8> {
        let length = (HEADER_BYTES + self.0.len()) as u32;
        let (kind, flags) = (kind as u16, (flags | libc::NLM_F_REQUEST) as u16);
        [&length.to_ne_bytes()[..], &kind.to_ne_bytes(), &flags.to_ne_bytes(), &[0; 8], &self.0]
            .concat()
    }
}

/// Starts a body with `struct nfgenmsg`.
pub fn start_netfilter_body(family: i32, resource_id: u16) -> Attributes {
    Attributes([[family as u8, 0], resource_id.to_be_bytes()].concat())
}

pub fn open_socket(protocol: i32) -> io::Result<Socket> {
    Socket::new(Domain::from(libc::AF_NETLINK), Type::RAW, Some(Protocol::from(protocol)))
}

/// Sends `messages`, and returns the first error among their `reply_count` acknowledgements.
pub fn send_requests(mut socket: &Socket, messages: &[u8], reply_count: usize) -> io::Result<()> {
    socket.send(messages)?;
    let mut buffer = [0; MAX_REPLY_BYTES];
    for _ in 0..reply_count {
        let byte_count = socket.read(&mut buffer)?;
        match split_message(&buffer[..byte_count]) {
            Some((libc::NLMSG_ERROR, &[a, b, c, d, ..])) => {
                match i32::from_ne_bytes([a, b, c, d]) {
                    0 => {}
                    error => return Err(io::Error::from_raw_os_error(-error)),
                }
            }
            _ => return Err(io::Error::other("expected a netlink acknowledgement")),
        }
    }
    Ok(())
}

/// Returns the type and the body of the first message.
pub fn split_message(datagram: &[u8]) -> Option<(i32, &[u8])> {
    let &[a, b, c, d, low, high] = datagram.first_chunk()?;
    let body = datagram.get(HEADER_BYTES..u32::from_ne_bytes([a, b, c, d]) as usize)?;
    Some((u16::from_ne_bytes([low, high]).into(), body))
}

pub fn find_attribute(mut attributes: &[u8], expected_kind: u16) -> Option<&[u8]> {
    loop {
        let &[a, b, c, d] = attributes.first_chunk()?;
        let length = usize::from(u16::from_ne_bytes([a, b]));
        let value = attributes.get(ATTRIBUTE_HEADER_BYTES..length)?;
        if u16::from_ne_bytes([c, d]) & libc::NLA_TYPE_MASK as u16 == expected_kind {
            return Some(value);
        }
        attributes = attributes.get(length.next_multiple_of(ALIGNMENT_BYTES)..)?;
    }
}
