//! Finds the `:authority` of an HTTP/3 request (RFC 9204). The `qpack` crate has no dynamic table.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use splice_http::hpack::{read_integer, read_string};

const AUTHORITY_NAME: &[u8] = b":authority";
const AUTHORITY_STATIC_INDEX: usize = 0;
const MIN_ENTRY_SIZE: usize = 32;

/// Follows the dynamic table of a client's encoder, and keeps only its authorities.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct AuthorityDecoder {
    /// From the service's `SETTINGS_QPACK_MAX_TABLE_CAPACITY`.
    pub max_table_capacity: usize,
    /// An incomplete instruction of the encoder stream.
    unparsed: Vec<u8>,
    insert_count: usize,
    /// Each with its absolute index, in ascending order.
    authorities: VecDeque<(usize, Vec<u8>)>,
}

impl AuthorityDecoder {
    pub fn get_held_len(&self) -> usize {
        let sizes = self.authorities.iter().map(|(_, value)| MIN_ENTRY_SIZE + value.len());
        self.unparsed.len() + sizes.sum::<usize>()
    }

    /// Applies the next bytes of the encoder stream. Returns false if it holds more than `max_len`.
    pub fn push_instructions(&mut self, data: &[u8], max_len: usize) -> bool {
        let bytes = [&self.unparsed, data].concat();
        let (mut input, mut rest) = (&bytes[..], &bytes[..]);
        while self.get_held_len() <= max_len && self.apply_instruction(&mut input).is_some() {
            rest = input;
        }
        self.unparsed = rest.to_vec();
        self.get_held_len() <= max_len
    }

    /// Returns the authority of a field section, which is empty if it has none. Returns `None` if
    /// the section refers to entries that have not arrived, or is malformed.
    pub fn decode_authority(&self, mut section: &[u8]) -> Option<Vec<u8>> {
        let input = &mut section;
        let required_count = self.decode_insert_count(read_integer(input, 8)?)?;
        let base = match (*input.first()?, read_integer(input, 7)?) {
            (0x80.., delta) => required_count.checked_sub(delta + 1)?,
            (_, delta) => required_count + delta,
        };
        let find_entry = |index| (index < self.insert_count).then(|| self.get_authority(index));
        while let Some(&first_byte) = input.first() {
            let (prefix_bits, is_static, has_value) = match first_byte {
                0x80.. => (6, first_byte & 0x40 != 0, false),
                0x40.. => (4, first_byte & 0x10 != 0, true),
                0x20.. => match (read_string(input, 3)?, read_string(input, 7)?) {
                    (name, value) if name == AUTHORITY_NAME => return Some(value),
                    _ => continue,
                },
                0x10.. => (4, false, false),
                _ => (3, false, true),
            };
            let index = read_integer(input, prefix_bits)?;
            let entry = match first_byte {
                _ if is_static => (index == AUTHORITY_STATIC_INDEX).then(Vec::new),
                0x40.. => find_entry(base.checked_sub(index + 1)?)?,
                _ => find_entry(base + index)?,
            };
            let value = if has_value { Some(read_string(input, 7)?) } else { None };
            if entry.is_some() {
                return value.or(entry);
            }
        }
        Some(Vec::new())
    }

    /// See RFC 9204, section 4.5.1.1.
    fn decode_insert_count(&self, encoded_count: usize) -> Option<usize> {
        let Some(remainder) = encoded_count.checked_sub(1) else { return Some(0) };
        let max_entry_count = self.max_table_capacity / MIN_ENTRY_SIZE;
        let (range, max_count) = (2 * max_entry_count, self.insert_count + max_entry_count);
        let count = max_count.checked_div(range)? * range + remainder;
        count.checked_sub(if count > max_count { range } else { 0 })
    }

    fn apply_instruction(&mut self, input: &mut &[u8]) -> Option<()> {
        let get_relative =
            |index: usize| self.get_authority(self.insert_count.checked_sub(index + 1)?);
        let authority = match *input.first()? {
            first_byte @ 0x40.. => {
                let is_authority = match first_byte {
                    0xc0.. => read_integer(input, 6)? == AUTHORITY_STATIC_INDEX,
                    0x80.. => get_relative(read_integer(input, 6)?).is_some(),
                    _ => read_string(input, 5)? == AUTHORITY_NAME,
                };
                is_authority.then_some(read_string(input, 7)?)
            }
            0x20.. => return read_integer(input, 5).map(drop),
            _ => get_relative(read_integer(input, 5)?),
        };
        self.authorities.extend(authority.map(|value| (self.insert_count, value)));
        self.insert_count += 1;
        let min_index = self.insert_count.saturating_sub(self.max_table_capacity / MIN_ENTRY_SIZE);
        self.authorities.pop_front_if(|(index, _)| *index < min_index);
        Some(())
    }

    fn get_authority(&self, index: usize) -> Option<Vec<u8>> {
        let position = self.authorities.binary_search_by_key(&index, |entry| entry.0).ok()?;
        Some(self.authorities[position].1.clone())
    }
}
