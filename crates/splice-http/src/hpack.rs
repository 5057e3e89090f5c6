//! Decodes the header blocks of HTTP/2 (RFC 7541). No library exports its dynamic table, which an
//! upgrade must pass on.

use std::collections::VecDeque;

use httlib_huffman::DecoderSpeed;
use serde::{Deserialize, Serialize};

pub const DEFAULT_TABLE_SIZE: usize = 4096;
const MAX_TABLE_SIZE: usize = 1 << 20;
/// What a field counts besides its name and value.
const FIELD_OVERHEAD: usize = 32;
/// Limit on a header block, both encoded and decoded.
pub const MAX_BLOCK_LEN: usize = 256 << 10;

#[rustfmt::skip]
const STATIC_TABLE: [(&str, &str); 61] = [
    (":authority", ""), (":method", "GET"), (":method", "POST"), (":path", "/"),
    (":path", "/index.html"), (":scheme", "http"), (":scheme", "https"), (":status", "200"),
    (":status", "204"), (":status", "206"), (":status", "304"), (":status", "400"),
    (":status", "404"), (":status", "500"), ("accept-charset", ""),
    ("accept-encoding", "gzip, deflate"), ("accept-language", ""), ("accept-ranges", ""),
    ("accept", ""), ("access-control-allow-origin", ""), ("age", ""), ("allow", ""),
    ("authorization", ""), ("cache-control", ""), ("content-disposition", ""),
    ("content-encoding", ""), ("content-language", ""), ("content-length", ""),
    ("content-location", ""), ("content-range", ""), ("content-type", ""), ("cookie", ""),
    ("date", ""), ("etag", ""), ("expect", ""), ("expires", ""), ("from", ""), ("host", ""),
    ("if-match", ""), ("if-modified-since", ""), ("if-none-match", ""), ("if-range", ""),
    ("if-unmodified-since", ""), ("last-modified", ""), ("link", ""), ("location", ""),
    ("max-forwards", ""), ("proxy-authenticate", ""), ("proxy-authorization", ""), ("range", ""),
    ("referer", ""), ("refresh", ""), ("retry-after", ""), ("server", ""), ("set-cookie", ""),
    ("strict-transport-security", ""), ("transfer-encoding", ""), ("user-agent", ""),
    ("vary", ""), ("via", ""), ("www-authenticate", ""),
];

/// A name and its value.
pub type Field = (Vec<u8>, Vec<u8>);

/// Its serialized form is positional, and other versions read it.
#[derive(Serialize, Deserialize)]
pub struct Decoder {
    /// The dynamic table, newest first.
    entries: VecDeque<Field>,
    size: usize,
    max_size: usize,
}

impl Default for Decoder {
    fn default() -> Self {
        Self { entries: VecDeque::new(), size: 0, max_size: DEFAULT_TABLE_SIZE }
    }
}

impl Decoder {
    /// Returns by how much the table exceeds the size that every client may use.
    pub fn get_excess_size(&self) -> usize {
        self.size.saturating_sub(DEFAULT_TABLE_SIZE)
    }

    /// Returns `None` if `block` is malformed, or exceeds [`MAX_BLOCK_LEN`].
    pub fn decode_block(&mut self, mut block: &[u8]) -> Option<Vec<Field>> {
        let (mut fields, mut available_len, input) = (Vec::new(), MAX_BLOCK_LEN, &mut block);
        while let Some(&first_byte) = input.first() {
            let field = match first_byte {
                0x80.. => self.get_field(read_integer(input, 7)?)?,
                0x40.. => {
                    let field = self.read_literal(input, 6)?;
                    self.size += get_field_size(&field);
                    self.entries.push_front(field.clone());
                    self.evict_entries();
                    field
                }
                0x20.. => {
                    self.max_size = read_integer(input, 5)?.min(MAX_TABLE_SIZE);
                    self.evict_entries();
                    continue;
                }
                _ => self.read_literal(input, 4)?,
            };
            available_len = available_len.checked_sub(get_field_size(&field))?;
            fields.push(field);
        }
        self.entries.shrink_to(2 * self.entries.len());
        Some(fields)
    }

    fn get_field(&self, index: usize) -> Option<Field> {
        let index = index.checked_sub(1)?;
        match STATIC_TABLE.get(index) {
            Some(&(name, value)) => Some((name.into(), value.into())),
            None => self.entries.get(index - STATIC_TABLE.len()).cloned(),
        }
    }

    fn read_literal(&self, input: &mut &[u8], prefix_bits: u32) -> Option<Field> {
        let name = match read_integer(input, prefix_bits)? {
            0 => read_string(input, 7)?,
            index => self.get_field(index)?.0,
        };
        Some((name, read_string(input, 7)?))
    }

    fn evict_entries(&mut self) {
        while self.size > self.max_size
            && let Some(oldest) = self.entries.pop_back()
        {
            self.size -= get_field_size(&oldest);
        }
    }
}

/// Encodes `fields` as literals, which a decoder reads whatever its dynamic table contains.
pub fn encode_literals(fields: &[Field]) -> Vec<u8> {
    // A table size of 0 satisfies every `SETTINGS_HEADER_TABLE_SIZE`.
    let mut block = encode_size_update(0);
    for (name, value) in fields {
        block.push(0);
        for text in [name, value] {
            append_integer(&mut block, 0, 7, text.len());
            block.extend(text);
        }
    }
    block
}

/// Encodes the instruction that sets the size of the dynamic table.
pub fn encode_size_update(size: usize) -> Vec<u8> {
    let mut block = Vec::new();
    append_integer(&mut block, 0x20, 5, size);
    block
}

fn append_integer(block: &mut Vec<u8>, flags: u8, prefix_bits: u32, value: usize) {
    let mask = (1 << prefix_bits) - 1;
    block.push(flags | value.min(mask) as u8);
    if let Some(mut remainder) = value.checked_sub(mask) {
        while remainder > 0x7f {
            block.push(remainder as u8 | 0x80);
            remainder >>= 7;
        }
        block.push(remainder as u8);
    }
}

fn get_field_size((name, value): &Field) -> usize {
    name.len() + value.len() + FIELD_OVERHEAD
}

pub fn read_integer(input: &mut &[u8], prefix_bits: u32) -> Option<usize> {
    let mask = (1 << prefix_bits) - 1;
    let mut value = u64::from(*input.split_off_first()?) & mask;
    let (mut has_more, mut shifts) = (value == mask, (0..=28).step_by(7));
    while has_more {
        let byte = *input.split_off_first()?;
        value += u64::from(byte & 0x7f) << shifts.next()?;
        has_more = byte > 0x7f;
    }
    value.try_into().ok()
}

pub fn read_string(input: &mut &[u8], prefix_bits: u32) -> Option<Vec<u8>> {
    let (is_huffman, len) =
        (input.first()? >> prefix_bits & 1 == 1, read_integer(input, prefix_bits)?);
    let (bytes, mut text) = (input.split_off(..len)?, Vec::new());
    if !is_huffman {
        return Some(bytes.to_vec());
    }
    httlib_huffman::decode(bytes, &mut text, DecoderSpeed::FourBits).ok().map(|()| text)
}
