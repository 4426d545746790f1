//! What a recovery tells the operator.

use pagestore_types::{DatabaseId, DatabaseName, Lsn};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// Nothing is lost.
    Repaired,
    /// The cluster or database is usable again, without what `detail` describes.
    PossibleLoss,
    /// Nothing was changed, and the requests that need the object still fail.
    NotRecovered,
}

/// One damaged object, or its effect on one database.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finding {
    pub outcome: Outcome,
    pub key: String,
    pub problem: String,
    pub detail: String,
    pub database_id: Option<DatabaseId>,
    pub database_name: Option<DatabaseName>,
    /// The database's durable LSN after the recovery.
    pub recovered_lsn: Option<Lsn>,
}

impl Finding {
    pub(crate) fn new(
        outcome: Outcome,
        key: impl Into<String>,
        problem: impl Into<String>,
        detail: impl Into<String>,
    ) -> Self {
        Self {
            outcome,
            key: key.into(),
            problem: problem.into(),
            detail: detail.into(),
            database_id: None,
            database_name: None,
            recovered_lsn: None,
        }
    }

    pub(crate) fn with_database(self, id: DatabaseId, recovered_lsn: Option<Lsn>) -> Self {
        Self { database_id: Some(id), recovered_lsn, ..self }
    }
}
