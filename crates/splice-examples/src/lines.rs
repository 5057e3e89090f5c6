//! Splits byte streams into lines.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};
use splice_sdk::{Context, StreamId};

const MAX_LINE_BYTES: usize = 1 << 20;
const LINE_TOO_LONG_CODE: u64 = 1;

/// The incomplete last line of each stream. A move may fall inside a line, so this is state.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct LineBuffers(HashMap<StreamId, Vec<u8>>);

impl LineBuffers {
    /// Returns the lines that `data` completes, without newlines. An overlong line resets `stream`.
    pub(crate) fn split_lines(
        &mut self,
        context: &mut Context,
        stream: StreamId,
        data: &[u8],
    ) -> Vec<Vec<u8>> {
        let mut lines = Vec::new();
        for fragment in data.split_inclusive(|&byte| byte == b'\n') {
            let mut line = self.0.remove(&stream).unwrap_or_default();
            line.extend_from_slice(fragment);
            let is_complete = line.pop_if(|byte| *byte == b'\n').is_some();
            if line.len() > MAX_LINE_BYTES {
                context.reset(stream, LINE_TOO_LONG_CODE);
                break;
            } else if is_complete {
                lines.push(line);
            } else {
                self.0.insert(stream, line);
            }
        }
        lines
    }

    pub(crate) fn remove(&mut self, stream: StreamId) {
        self.0.remove(&stream);
    }
}
