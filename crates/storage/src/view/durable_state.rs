//! The end of a database's log.

use std::sync::Arc;

use pagestore_manifest::Manifest;
use pagestore_types::{ApiError, CommitInfo, Lsn, WriterEpoch, WriterEpochStart};

use super::epoch_history::{find_epoch_lsns, get_last_epoch};
use crate::Result;

/// The last commit and the writer epochs. The two fields change in log order.
#[derive(Clone)]
pub(crate) struct DurableState {
    pub commit: CommitInfo,
    pub writer_epochs: Arc<Vec<WriterEpochStart>>,
}

impl DurableState {
    pub fn get_writer_epoch(&self) -> WriterEpoch {
        get_last_epoch(&self.writer_epochs)
    }

    /// Returns the LSN at which `epoch` started, if it is the current one.
    pub fn check_epoch(&self, epoch: WriterEpoch) -> Result<Lsn> {
        let (current_epoch, lsns) =
            (self.get_writer_epoch(), find_epoch_lsns(&self.writer_epochs, self.commit.lsn, epoch));
        match lsns {
            _ if epoch == WriterEpoch::ZERO => {
                Err(ApiError::invalid_argument("epoch 0 is invalid; open a writer to get an epoch"))
            }
            Some(lsns) if epoch == current_epoch => Ok(*lsns.start()),
            _ => Err(ApiError {
                final_lsn: lsns.map(|lsns| *lsns.end()),
                ..ApiError::writer_fenced(format!(
                    "epoch {epoch} is not the current writer epoch, which is {current_epoch}"
                ))
            }),
        }
    }

    pub fn is_covered_by(&self, manifest: &Manifest) -> bool {
        self.commit.lsn <= manifest.flushed.lsn
            && self.get_writer_epoch() <= manifest.get_writer_epoch()
    }
}
