//! Issues and revokes database tokens.

use std::time::Duration;

use pagestore_protocol::{
    Access,
    control::{ControllerRequest, DatabaseSelector, IssuedToken, ServerRequest},
};
use pagestore_types::{ApiError, Lsn};

use crate::Client;

impl Client {
    /// Issues a token for one database that expires after `ttl`.
    pub async fn issue_token(
        &self,
        database: impl Into<DatabaseSelector>,
        access: Access,
        ttl: Duration,
    ) -> Result<IssuedToken, ApiError> {
        self.request_token(database.into(), access, ttl, Lsn::ZERO).await
    }

    /// Like [`Self::issue_token`], but the token gives no access to versions before the current one.
    pub async fn issue_token_without_history(
        &self,
        database: impl Into<DatabaseSelector>,
        access: Access,
        ttl: Duration,
    ) -> Result<IssuedToken, ApiError> {
        let status = self.open_database(database).await?.get_status().await?;
        self.request_token(status.id.into(), access, ttl, status.durable_lsn).await
    }

    async fn request_token(
        &self,
        database: DatabaseSelector,
        access: Access,
        ttl: Duration,
        oldest_lsn: Lsn,
    ) -> Result<IssuedToken, ApiError> {
        let request =
            ControllerRequest::IssueToken { database, access, ttl_s: ttl.as_secs(), oldest_lsn };
        self.call_controller(request).await
    }

    /// Revokes every token that has been issued for a database, also on open connections. After an
    /// error they may still work, so repeat the call.
    pub async fn revoke_tokens(
        &self,
        database: impl Into<DatabaseSelector>,
    ) -> Result<(), ApiError> {
        let info = self.get_database(database).await?;
        let (database_id, next_generation) = (info.id, info.token_generation.saturating_add(1));
        let database = self.open_database_from_info(info);
        let config = database.get_config();
        // The time also exceeds a generation that a recovered catalog has lost.
        let token_generation = next_generation.max(config.environment.get_wall_time().0);
        self.call_controller::<()>(ControllerRequest::RevokeTokens {
            database_id,
            token_generation,
        })
        .await?;
        database
            .call_server(ServerRequest::RevokeTokens { token_generation }, config.request_timeout)
            .await
    }
}
