//! A classic BPF socket filter that selects UDP datagrams by their source. It needs no privilege.
//!
//! The program hashes the source with a random key. A binary search on that hash finds one word of
//! a Bloom filter, which is a constant of the program.

use std::{
    hash::{BuildHasher, RandomState},
    io,
    net::{IpAddr, SocketAddr},
    os::fd::BorrowedFd,
};

use libc::{
    BPF_ABS, BPF_ALU, BPF_AND, BPF_H, BPF_IMM, BPF_JA, BPF_JEQ, BPF_JGE, BPF_JMP, BPF_LD, BPF_LSH,
    BPF_MEM, BPF_MISC, BPF_MUL, BPF_OR, BPF_RET, BPF_RSH, BPF_ST, BPF_TAX, BPF_W, BPF_X, BPF_XOR,
    SKF_AD_OFF, SKF_AD_RANDOM, SKF_NET_OFF, sock_filter,
};

use crate::syscalls::attach_socket_filter;

/// A word takes three of the 4,096 instructions that a program may have.
const MAX_WORD_COUNT: usize = 1200;
/// Each five bits of the hash from these offsets select a bit of the word.
const BIT_OFFSETS: [u32; 3] = [0, 5, 10];
const HASH_SLOT: u32 = 0;
const MASK_SLOT: u32 = 1;

/// What a socket receives.
pub struct SourceFilter<'a> {
    /// Their datagrams pass. So do those of a few others: under 1% for 1,000 sources, and 5% for 5,000.
    pub accepted_sources: &'a [SocketAddr],
    /// These are never among those others. At most 64.
    pub excluded_sources: &'a [SocketAddr],
    /// The probability with which any other datagram passes.
    pub pass_ratio: f64,
}

#[derive(Default)]
struct Program(Vec<sock_filter>);

impl SourceFilter<'_> {
    /// Replaces the filter of `socket`.
    pub(crate) fn attach(&self, socket: BorrowedFd, is_ipv4: bool) -> io::Result<()> {
        let (key, mut word_count) = (RandomState::new().hash_one(0) as u32 | 1, MAX_WORD_COUNT);
        loop {
            match attach_socket_filter(socket, &self.build_program(key, word_count, is_ipv4).0) {
                // The old and the new program must fit in `net.core.optmem_max`.
                Err(error) if error.kind() == io::ErrorKind::OutOfMemory && word_count > 1 => {
                    word_count /= 2
                }
                result => return result,
            }
        }
    }

    fn build_program(&self, key: u32, max_word_count: usize, is_ipv4: bool) -> Program {
        let mut hashes =
            Vec::from_iter(self.accepted_sources.iter().map(|it| hash_source(it, key)));
        hashes.sort_unstable();
        hashes.dedup();
        let build_word = |hashes: &[u32]| {
            let bits = hashes.iter().flat_map(|hash| BIT_OFFSETS.map(|it| (hash >> it) & 31));
            (hashes[0], bits.fold(0, |word, bit| word | 1 << bit))
        };
        let chunks = hashes.chunks(hashes.len().div_ceil(max_word_count).max(1));
        let mut words: Vec<_> = chunks.map(build_word).collect();
        words.resize(words.len().max(1), (0, 0));

        let mut program = Program::default();
        let threshold = (self.pass_ratio * f64::from(u32::MAX)) as u32;
        program.push(BPF_LD | BPF_W | BPF_ABS, (SKF_AD_OFF + SKF_AD_RANDOM) as u32);
        program.push_jump(BPF_JGE, threshold, [1, 0]);
        program.push(BPF_RET, u32::MAX);
        program.push_hash(key, is_ipv4);
        for source in self.excluded_sources {
            let hash = hash_source(source, key);
            if hashes.binary_search(&hash).is_err() {
                program.push_jump(BPF_JEQ, hash, [0, 1]);
                program.push(BPF_RET, 0);
            }
        }
        program.push_mask();
        program.push(BPF_LD | BPF_MEM, HASH_SLOT);
        program.0.append(&mut build_search(&words, 0).0);
        program.push(BPF_ALU | BPF_AND | BPF_X, 0);
        program.push_jump(BPF_JEQ | BPF_X, 0, [0, 1]);
        program.push(BPF_RET, u32::MAX);
        program.push(BPF_RET, 0);
        program
    }
}

impl Program {
    fn push(&mut self, code: u32, k: u32) {
        self.0.push(sock_filter { code: code as u16, jt: 0, jf: 0, k });
    }

    /// Skips `jt` instructions if `condition` holds, and otherwise `jf`.
    fn push_jump(&mut self, condition: u32, k: u32, [jt, jf]: [u8; 2]) {
        self.0.push(sock_filter { code: (BPF_JMP | condition) as u16, jt, jf, k });
    }

    /// Computes [`hash_source`] into the accumulator and [`HASH_SLOT`].
    fn push_hash(&mut self, key: u32, is_ipv4: bool) {
        // The packet starts at the UDP header, and these offsets are in the IP header.
        let ip_offsets: &[i32] = if is_ipv4 { &[12] } else { &[8, 12, 16, 20] };
        let ip_loads = ip_offsets.iter().map(|offset| (BPF_W, (SKF_NET_OFF + offset) as u32));
        self.push(BPF_LD | BPF_IMM, key);
        for (size, offset) in ip_loads.chain([(BPF_H, 0), (BPF_H, 0)]) {
            self.push(BPF_MISC | BPF_TAX, 0);
            self.push(BPF_LD | size | BPF_ABS, offset);
            self.push(BPF_ALU | BPF_XOR | BPF_X, 0);
            self.push(BPF_ALU | BPF_MUL, key);
            self.push(BPF_MISC | BPF_TAX, 0);
            self.push(BPF_ALU | BPF_RSH, 16);
            self.push(BPF_ALU | BPF_XOR | BPF_X, 0);
        }
        self.push(BPF_ST, HASH_SLOT);
    }

    /// Puts the bits that the hash selects into the index register.
    fn push_mask(&mut self) {
        self.push(BPF_LD | BPF_IMM, 0);
        for offset in BIT_OFFSETS {
            self.push(BPF_ST, MASK_SLOT);
            self.push(BPF_LD | BPF_MEM, HASH_SLOT);
            self.push(BPF_ALU | BPF_RSH, offset);
            self.push(BPF_ALU | BPF_AND, 31);
            self.push(BPF_MISC | BPF_TAX, 0);
            self.push(BPF_LD | BPF_IMM, 1);
            self.push(BPF_ALU | BPF_LSH | BPF_X, 0);
            self.push(libc::BPF_LDX | BPF_MEM, MASK_SLOT);
            self.push(BPF_ALU | BPF_OR | BPF_X, 0);
        }
        self.push(BPF_MISC | BPF_TAX, 0);
    }
}

/// Returns code that replaces the hash in the accumulator with its word, and then skips
/// `trailing_len` instructions after its own end. Each of `words` follows its lowest hash.
fn build_search(words: &[(u32, u32)], trailing_len: usize) -> Program {
    let mut program = Program::default();
    if let [(_, word)] = words {
        program.push(BPF_LD | BPF_IMM, *word);
        program.push(BPF_JMP | BPF_JA, trailing_len as u32);
        return program;
    }
    let (lower_words, upper_words) = words.split_at(words.len() / 2);
    let upper = build_search(upper_words, trailing_len).0;
    let lower = build_search(lower_words, trailing_len + upper.len()).0;
    match u8::try_from(lower.len()) {
        Ok(len) => program.push_jump(BPF_JGE, upper_words[0].0, [len, 0]),
        Err(_) => {
            program.push_jump(BPF_JGE, upper_words[0].0, [0, 1]);
            program.push(BPF_JMP | BPF_JA, lower.len() as u32);
        }
    }
    program.0.extend(lower.into_iter().chain(upper));
    program
}

/// The port enters twice, so that a second round mixes its bits.
fn hash_source(source: &SocketAddr, key: u32) -> u32 {
    let (bits, word_count) = match source.ip() {
        IpAddr::V4(ip) => (ip.to_bits().into(), 1),
        IpAddr::V6(ip) => (ip.to_bits(), 4),
    };
    let ip_words = (0..word_count).rev().map(|index| (bits >> (32 * index)) as u32);
    ip_words.chain([source.port().into(); 2]).fold(key, |hash, word| {
        let product = (hash ^ word).wrapping_mul(key);
        product ^ (product >> 16)
    })
}

#[cfg(test)]
mod tests {
    use std::{net::UdpSocket, os::fd::AsFd, time::Duration};

    use super::*;

    /// Returns which of `senders` reach `receiver`. The first must.
    fn list_arrivals(receiver: &UdpSocket, senders: &[UdpSocket]) -> Vec<bool> {
        let address = receiver.local_addr().unwrap();
        let has_arrived = |sender: &UdpSocket| {
            sender.send_to(b"?", address).unwrap();
            senders[0].send_to(b"", address).unwrap();
            (0..).take_while(|_| receiver.recv(&mut [0]).unwrap() > 0).count() > 0
        };
        senders.iter().map(has_arrived).collect()
    }

    #[test]
    fn kernel_passes_every_accepted_source_and_a_share_of_the_others() {
        for (address, absent_count) in [("127.0.0.1:0", 0), ("[::1]:0", 0), ("127.0.0.1:0", 4900)] {
            let receiver = UdpSocket::bind(address).unwrap();
            receiver.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
            let senders = Vec::from_iter((0..500).map(|_| UdpSocket::bind(address).unwrap()));
            let sources = Vec::from_iter(senders.iter().map(|it| it.local_addr().unwrap()));
            let absent_sources = (0..absent_count).map(|port| ([192, 0, 2, 1], port).into());
            let accepted = Vec::from_iter(sources[..100].iter().copied().chain(absent_sources));
            for (pass_ratio, expected_counts) in [(0.0, 0..70), (0.5, 120..300)] {
                let excluded_sources = &sources[100..164];
                let filter =
                    SourceFilter { accepted_sources: &accepted, excluded_sources, pass_ratio };
                filter.attach(receiver.as_fd(), sources[0].is_ipv4()).unwrap();
                let arrivals = list_arrivals(&receiver, &senders);
                assert!(!arrivals[..100].contains(&false));
                assert!(pass_ratio > 0.0 || !arrivals[100..164].contains(&true));
                let count = arrivals[100..].iter().filter(|it| **it).count();
                assert!(expected_counts.contains(&count), "{count} passed at {pass_ratio}");
            }
        }
    }
}
