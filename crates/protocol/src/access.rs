//! Who may do what.

use std::fmt;

use pagestore_platform::Environment;
use pagestore_types::{ApiError, DatabaseId, Lsn, Timestamp};
use serde::{Deserialize, Serialize};

/// The highest token generation that a revocation may set.
pub const MAX_TOKEN_GENERATION: u64 = i64::MAX as u64;

/// What a database token allows. `Write` includes `Read`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Access {
    Read,
    Write,
}

impl fmt::Display for Access {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Read => "read",
            Self::Write => "write",
        })
    }
}

/// The content of a database token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseGrant {
    pub database_id: DatabaseId,
    pub access: Access,
    pub expires_at: Timestamp,
    /// The database's token generation at the issue. A higher one revokes the token.
    pub token_generation: u64,
    /// The token gives no access to versions below this LSN.
    pub oldest_lsn: Lsn,
    /// Identifies the admin token that has signed the token. Its verification sets this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub signing_key_id: Option<u32>,
}

/// What a request requires of its sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Permission {
    /// Any unexpired token. A lookup by name also needs [`Principal::authorize_lookup`].
    Authenticated,
    Database(DatabaseId, Access),
    Admin,
}

/// The holder of a verified token.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Principal {
    Admin {
        /// Identifies the admin token, whose removal ends its holds and reservations.
        key_id: Option<u32>,
    },
    Database(DatabaseGrant),
    /// Only a controller accepts it. The catalog has its prefix and rights.
    Prefix {
        id: u64,
        expires_at: Timestamp,
    },
}

/// The tokens that share one part of a node's resources. Revoked tokens do not share it with later ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tenant {
    Database { id: DatabaseId, token_generation: u64 },
    Prefix { token_id: u64 },
}

impl Principal {
    /// For work that does not end with any token.
    pub const NODE: Self = Self::Admin { key_id: None };

    #[inline]
    pub fn is_admin(&self) -> bool {
        matches!(self, Self::Admin { .. })
    }

    pub fn get_admin_key_id(&self) -> Option<u32> {
        if let Self::Admin { key_id } = *self { key_id } else { None }
    }

    /// Returns `None` for the admin token.
    pub fn get_tenant(&self) -> Option<Tenant> {
        match *self {
            Self::Admin { .. } => None,
            Self::Database(DatabaseGrant { database_id: id, token_generation, .. }) => {
                Some(Tenant::Database { id, token_generation })
            }
            Self::Prefix { id, .. } => Some(Tenant::Prefix { token_id: id }),
        }
    }

    /// Checks one request. It is called for every request, so a token also expires on an
    /// established connection. The admin path does not read the clock.
    #[inline]
    pub fn authorize(
        &self,
        permission: Permission,
        environment: &Environment,
    ) -> Result<(), ApiError> {
        match self {
            Self::Admin { .. } => Ok(()),
            Self::Database(grant) => grant.authorize(permission, environment.get_wall_time()),
            Self::Prefix { expires_at, .. } => {
                check_expiration(*expires_at, environment.get_wall_time())?;
                match permission {
                    Permission::Authenticated => Ok(()),
                    _ => Err(ApiError::permission_denied("a prefix token cannot make the request")),
                }
            }
        }
    }

    /// Fails if the token is revoked. `get_token_generation` returns that of the token's database.
    #[inline]
    pub fn check_revocation(
        &self,
        get_token_generation: impl FnOnce() -> u64,
    ) -> Result<(), ApiError> {
        match self {
            Self::Database(grant) if grant.token_generation < get_token_generation() => {
                Err(ApiError::unauthenticated("the token has been revoked"))
            }
            _ => Ok(()),
        }
    }

    /// Returns `None` for the admin token.
    #[inline]
    pub fn get_grant(&self) -> Option<DatabaseGrant> {
        match self {
            Self::Admin { .. } | Self::Prefix { .. } => None,
            Self::Database(grant) => Some(*grant),
        }
    }

    /// Keeps a database token from using up the LSNs, after which nobody could rewind its commits.
    #[inline]
    pub fn authorize_commit_lsn(&self, previous_lsn: Lsn, lsn: Lsn) -> Result<(), ApiError> {
        const MAX_SKIP_LSN: Lsn = Lsn((1 << 63) - (1 << 48));
        if lsn <= MAX_SKIP_LSN || lsn.0 - 1 == previous_lsn.0 || self.is_admin() {
            return Ok(());
        }
        Err(ApiError::invalid_argument(format!(
            "lsn {lsn} is above {MAX_SKIP_LSN}, where a database token can commit only at \
             previous_lsn + 1"
        )))
    }

    /// Returns the lowest LSN to which the token gives access.
    #[inline]
    pub fn get_oldest_lsn(&self) -> Lsn {
        match self {
            Self::Admin { .. } | Self::Prefix { .. } => Lsn::ZERO,
            Self::Database(grant) => grant.oldest_lsn,
        }
    }

    /// Fails if the token excludes the version at `lsn`. The refusal does not reveal `lsn`.
    #[inline]
    pub fn authorize_lsn(&self, lsn: Lsn) -> Result<(), ApiError> {
        let oldest_lsn = self.get_oldest_lsn();
        if lsn >= oldest_lsn {
            return Ok(());
        }
        Err(ApiError::permission_denied(format!(
            "the token excludes the history before lsn {oldest_lsn}"
        )))
    }

    /// Checks the result of a lookup by name. The refusal does not reveal the id that was found.
    pub fn authorize_lookup(&self, found_id: DatabaseId) -> Result<(), ApiError> {
        match self {
            Self::Database(grant) if grant.database_id != found_id => {
                Err(grant.create_lookup_denial())
            }
            _ => Ok(()),
        }
    }
}

impl fmt::Display for Principal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Admin { .. } => formatter.write_str("admin"),
            Self::Prefix { id, .. } => write!(formatter, "prefix:{id}"),
            Self::Database(grant) => write!(formatter, "{}:{}", grant.access, grant.database_id),
        }
    }
}

#[inline]
fn check_expiration(expires_at: Timestamp, now: Timestamp) -> Result<(), ApiError> {
    match now.0.checked_sub(expires_at.0) {
        Some(age_us) => Err(ApiError::unauthenticated(format!(
            "the token expired {} s ago",
            age_us / 1_000_000
        ))),
        None => Ok(()),
    }
}

impl DatabaseGrant {
    /// Returns a grant of the whole history of a database whose tokens have never been revoked.
    pub fn new(database_id: DatabaseId, access: Access, expires_at: Timestamp) -> Self {
        Self {
            database_id,
            access,
            expires_at,
            token_generation: 0,
            oldest_lsn: Lsn::ZERO,
            signing_key_id: None,
        }
    }

    fn authorize(&self, permission: Permission, now: Timestamp) -> Result<(), ApiError> {
        check_expiration(self.expires_at, now)?;
        let requirement = match permission {
            Permission::Authenticated => return Ok(()),
            Permission::Database(id, _) if id != self.database_id => "a token for another database",
            Permission::Database(_, access) if access <= self.access => return Ok(()),
            Permission::Database(..) => "write access",
            Permission::Admin => "the admin token",
        };
        Err(self.create_denial(requirement))
    }

    /// Returns the refusal of a lookup that does not select this grant's database.
    pub fn create_lookup_denial(&self) -> ApiError {
        self.create_denial("a token for another database")
    }

    fn create_denial(&self, requirement: &str) -> ApiError {
        ApiError::permission_denied(format!(
            "the request requires {requirement}; the token grants {} access to database {}",
            self.access, self.database_id
        ))
    }
}
