//! Frees the memory that the engine does not need.

use bytes::Bytes;

use super::Engine;
use crate::{Disk, memory::Pools, overlay::Content};

impl<D: Disk> Engine<D> {
    /// Drops the data of blocks that are durable on their side. That leaves them as a restart would.
    pub(super) fn release_bypassed_data(&mut self) {
        let durable_position = self.wal.get_durable_position();
        while let Some((_, id, blocks)) =
            self.bypassed_ranges.pop_front_if(|(position, ..)| *position <= durable_position)
        {
            let replica = self.state.replicas.get_mut(&id);
            let Some(replica) = replica.filter(|replica| !replica.has_failed_bypass) else {
                continue;
            };
            for (_, overlay) in &mut replica.overlays {
                for (_, block) in overlay.blocks.range_mut(blocks.clone()) {
                    if let Content::Data { side: Some(_), bytes, .. } = &mut block.content
                        && block.position <= durable_position
                    {
                        *bytes = Bytes::new();
                    }
                }
            }
        }
    }

    pub(super) fn enforce_memory_budget(&mut self) {
        let Self { table_cache, block_cache, write_arena, io_arena, .. } = self;
        let pools = Pools { table_cache, block_cache, write_arena, io_arena };
        self.budget.enforce(self.now, !self.queries.is_empty(), pools);
    }
}
