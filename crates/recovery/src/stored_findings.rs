//! Keeps the findings of a recovery in the bucket until they have been printed. A repeated run no
//! longer sees what an interrupted one has repaired.

use crate::{ClusterRecovery, Finding, Outcome, RecoveryError};

const FINDING_PREFIX: &str = "recovery-findings/";

impl ClusterRecovery {
    /// Stores the findings of one change, which must not have been made yet if it can lose anything.
    pub(crate) async fn store_findings(&self, findings: &[Finding]) -> Result<(), RecoveryError> {
        let Some(first) = findings.first() else { return Ok(()) };
        let content = serde_json::to_vec(findings).expect("a finding has no map");
        // Several databases can have a finding about one log.
        let suffix = first.database_id.map(|id| format!("@{id}")).unwrap_or_default();
        Ok(self.bucket.put(&format!("{FINDING_PREFIX}{}{suffix}", first.key), content).await?)
    }

    pub(crate) async fn load_stored_findings(&self) -> Result<Vec<Finding>, RecoveryError> {
        let mut findings = Vec::new();
        for listed in self.bucket.list(FINDING_PREFIX).await? {
            let Some(object) = self.bucket.get(&listed.key).await? else { continue };
            findings.extend(serde_json::from_slice(&object.content).unwrap_or_else(|error| {
                let detail = "a part of its report is lost";
                vec![Finding::new(Outcome::PossibleLoss, listed.key, error.to_string(), detail)]
            }));
        }
        for finding in &mut findings {
            finding.detail.insert_str(0, "in an interrupted run: ");
        }
        Ok(findings)
    }

    /// Call it once the operator has the result of [`Self::recover_cluster`].
    pub async fn remove_stored_findings(&self) -> Result<(), RecoveryError> {
        let objects = self.bucket.list(FINDING_PREFIX).await?;
        Ok(self.bucket.delete(&Vec::from_iter(objects.into_iter().map(|it| it.key))).await?)
    }
}
