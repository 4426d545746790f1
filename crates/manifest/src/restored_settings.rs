//! Marks an import that has started with the settings of its backup, so that the restore can take
//! every difference for the result of a call.
//!
//! The marker is a writer epoch, because every format level stores those. No writer opens epoch 1
//! in this release, whose first epochs are timestamps.

use pagestore_types::{DatabaseLimits, Lsn, WriterEpoch, WriterEpochStart, WriterToken};

use crate::Manifest;

impl Manifest {
    /// `self` must be the first manifest of an empty database.
    pub fn set_restored_settings(&mut self, retention_s: Option<u64>, limits: DatabaseLimits) {
        (self.retention_s, self.settings.limits) = (retention_s, limits);
        self.writer_epochs = vec![self.create_marker_epoch()];
    }

    /// A recovery, or many later writer epochs, can remove the marker.
    pub fn has_restored_settings(&self) -> bool {
        self.writer_epochs.first() == Some(&self.create_marker_epoch())
    }

    fn create_marker_epoch(&self) -> WriterEpochStart {
        let token = WriterToken(self.database_id.0);
        WriterEpochStart { epoch: WriterEpoch(1), start_lsn: Lsn::ZERO, token }
    }
}
