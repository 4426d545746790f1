//! Charges an attach for its layers once it has read the manifest, and before it loads them.
//!
//! An attach that waited for that memory while it holds some could deadlock with the others. So one that
//! finds none gives up its permits, and queues again for the whole amount.

use pagestore_layer_store::FileServices;
use pagestore_manifest::Manifest;
use pagestore_scheduler::Permit;

use crate::{Result, attachment::compute_attachment_bytes};

/// Attachments may exceed the capacity by one part in this many, which the cache yields.
const MAX_EXCESS_DIVISOR: u64 = 4;

/// Returns the limit for the use of `attachment_bytes` with `capacity`.
pub(super) fn compute_max_usage(capacity: u64) -> u64 {
    capacity + capacity / MAX_EXCESS_DIVISOR
}

/// The permit of `attachment_bytes` of one attach.
pub(super) struct AttachMemory {
    pub permit: Permit,
    /// The cost that [`Self::charge_layers`] has refused, if any.
    pub refused_bytes: Option<u64>,
}

impl AttachMemory {
    /// Fails with a retryable error if the layers of `manifest` do not fit.
    pub fn charge_layers(&mut self, files: &FileServices, manifest: &Manifest) -> Result<()> {
        let layer_count = manifest.layers.inline.len()
            + manifest.layers.lists.len() * files.config.layer_list_length;
        let byte_count = compute_attachment_bytes(&files.config, manifest, layer_count);
        let (resource, held_bytes) = (&files.memory.attachments, self.permit.get_cost());
        if byte_count <= held_bytes {
            return Ok(());
        }
        // The charge precedes the check, so that concurrent attaches see each other.
        self.permit.set_cost(byte_count);
        if resource.get_usage() > compute_max_usage(resource.get_capacity()) {
            self.permit.set_cost(held_bytes);
            self.refused_bytes = Some(byte_count);
            return Err(resource.record_refusal().into());
        }
        Ok(())
    }
}
