//! Moves established links to another process.

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use splice_gateway_core::LinkKey;
use splice_proto::route::Placement;

use super::{LinkDriver, link::Link};
use crate::{
    descriptors::{ExportedDescriptors, ExportedStream, ImportedDescriptors},
    token::Source,
};

#[derive(Serialize, Deserialize)]
pub(crate) struct LinkState {
    stream: ExportedStream,
    #[serde(with = "serde_bytes")]
    partial_input: Vec<u8>,
    #[serde(with = "serde_bytes")]
    unsent_output: Vec<u8>,
}

impl LinkDriver {
    pub(crate) fn export_link<'a>(
        &'a self,
        key: LinkKey,
        descriptors: &mut ExportedDescriptors<'a>,
    ) -> Result<LinkState> {
        let link = &self.links[key];
        Ok(LinkState {
            stream: descriptors
                .push_stream(link.stream.as_ref().context("a link has no socket")?)?,
            partial_input: link.partial_input.clone(),
            unsent_output: link.unsent_output.clone(),
        })
    }

    pub(crate) fn import_link(
        &mut self,
        key: LinkKey,
        placement: Placement,
        state: LinkState,
        descriptors: &mut ImportedDescriptors,
    ) -> Result<()> {
        let mut stream = descriptors.take_stream(state.stream)?;
        Source::Link(key).register_socket(&self.registry, &mut stream)?;
        let mut link = Link::new(placement, self.link_counter.acquire_permit());
        (link.stream, link.is_established) = (Some(stream), true);
        (link.partial_input, link.unsent_output) = (state.partial_input, state.unsent_output);
        self.links.insert(key, link);
        self.queue_link(key);
        Ok(())
    }

    /// Drops an exported link, whose socket stays open in the successor.
    pub(crate) fn release_link(&mut self, key: LinkKey) {
        if let Some(mut stream) = self.links.remove(key).and_then(|mut link| link.stream.take()) {
            // It fails only if the socket is not registered.
            let _ = self.registry.deregister(&mut stream);
        }
    }
}
