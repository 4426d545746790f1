//! Admin tokens and signed database tokens.
//!
//! A cluster has one secret: its list of admin tokens. Each admin token is also the source of a
//! key that signs database tokens, so one rotation replaces both. The first entry is the one that
//! a node presents and signs with; all entries are accepted. The list can be replaced at any time.
//!
//! An admin token has one signing key for each of the cluster's *salts*. The first salt signs, and the
//! removal of a salt ends the tokens that it has signed. A new cluster has only the empty salt.

use std::{fmt, path::Path, sync::Arc};

use blake3::Hash;
use pagestore_platform::Environment;
use pagestore_types::{ApiError, Lsn, ProcessId, Secret, Timestamp};
use parking_lot::RwLock;
use tokio_util::sync::CancellationToken;

use crate::{
    Access, DatabaseGrant, Permission, Principal, SharedSecret, StoreBinding,
    compute_location_checksum, store_locations::StoreLocations,
};

const BASIC_TOKEN_PREFIX: &str = "psdb1";
/// Adds `token_generation` and `oldest_lsn`.
const EXTENDED_TOKEN_PREFIX: &str = "psdb2";
const PREFIX_TOKEN_PREFIX: &str = "pspx1.";
const SIGNING_KEY_CONTEXT: &str = "pagestore database token signing key, version 1";
const KEY_ID_CONTEXT: &str = "pagestore signing key id, version 1";
const MIN_ADMIN_TOKEN_BYTES: usize = 16;
const MAX_ADMIN_TOKEN_BYTES: usize = 512;

/// Judges by the format alone.
pub fn is_database_token(token: &str) -> bool {
    token
        .split_once('.')
        .is_some_and(|(prefix, _)| [BASIC_TOKEN_PREFIX, EXTENDED_TOKEN_PREFIX].contains(&prefix))
}

/// Judges by the format alone.
pub fn is_prefix_token(token: &str) -> bool {
    token.starts_with(PREFIX_TOKEN_PREFIX)
}

struct SigningKey {
    /// Is stored in manifests, so it is derived apart from `secret`.
    id: u32,
    secret: [u8; blake3::KEY_LEN],
    salt: String,
    /// Cancelled with the removal of its admin token or its salt.
    removal: CancellationToken,
}

impl SigningKey {
    fn derive(admin_token: &str, salt: &str, removal: CancellationToken) -> Self {
        let material = [admin_token.as_bytes(), salt.as_bytes()].concat();
        let [a, b, c, d, ..] = blake3::derive_key(KEY_ID_CONTEXT, &material);
        let secret = blake3::derive_key(SIGNING_KEY_CONTEXT, &material);
        Self { id: u32::from_le_bytes([a, b, c, d]), secret, salt: salt.to_owned(), removal }
    }

    fn sign_claims(&self, claims: &str) -> Hash {
        blake3::keyed_hash(&self.secret, claims.as_bytes())
    }
}

struct Key {
    /// That of the signing key with the empty salt, which is the only one that release 0.4.0 knows.
    id: u32,
    admin_token: Secret,
    /// `Hash` compares in constant time.
    admin_token_hash: Hash,
    /// Never empty.
    signing_keys: Vec<SigningKey>,
    removal: CancellationToken,
}

impl Key {
    fn new(admin_token: &str) -> Result<Self, ApiError> {
        let bytes = admin_token.as_bytes();
        if !(MIN_ADMIN_TOKEN_BYTES..=MAX_ADMIN_TOKEN_BYTES).contains(&bytes.len())
            || !bytes.iter().all(u8::is_ascii_graphic)
        {
            return Err(ApiError::invalid_argument(format!(
                "an admin token must be {MIN_ADMIN_TOKEN_BYTES} to {MAX_ADMIN_TOKEN_BYTES} \
                 printable ASCII characters without spaces; one has {} bytes",
                bytes.len()
            )));
        }
        let removal = CancellationToken::new();
        let signing_key = SigningKey::derive(admin_token, "", removal.child_token());
        Ok(Self {
            id: signing_key.id,
            admin_token: admin_token.into(),
            admin_token_hash: blake3::hash(bytes),
            signing_keys: vec![signing_key],
            removal,
        })
    }

    fn set_salts(&mut self, salts: &[String]) {
        let mut old_keys = std::mem::take(&mut self.signing_keys);
        for salt in salts {
            self.signing_keys.push(match old_keys.iter().position(|key| key.salt == *salt) {
                Some(index) => old_keys.swap_remove(index),
                None => {
                    SigningKey::derive(self.admin_token.expose(), salt, self.removal.child_token())
                }
            });
        }
        old_keys.iter().for_each(|key| key.removal.cancel());
    }

    fn list_salts(&self) -> Vec<String> {
        self.signing_keys.iter().map(|key| key.salt.clone()).collect()
    }
}

fn iter_signing_keys(keys: &[Key]) -> impl Iterator<Item = &SigningKey> {
    keys.iter().flat_map(|key| &key.signing_keys)
}

fn parse_keys(text: &str) -> Result<Vec<Key>, ApiError> {
    let lines = text.trim_start_matches('\u{feff}').lines().map(str::trim);
    let tokens = lines.filter(|line| !line.is_empty() && !line.starts_with('#'));
    let keys: Vec<Key> = tokens.map(Key::new).collect::<Result<_, _>>()?;
    if keys.is_empty() {
        return Err(ApiError::invalid_argument("at least one admin token is required"));
    }
    Ok(keys)
}

fn read_keys(path: &Path) -> Result<Vec<Key>, ApiError> {
    let text = std::fs::read_to_string(path).map_err(|error| error.to_string());
    text.and_then(|text| parse_keys(&text).map_err(|error| error.message)).map_err(|cause| {
        ApiError::invalid_argument(format!("admin token file {}: {cause}", path.display()))
    })
}

/// The result of verifying the token of a connection.
#[derive(Debug)]
pub struct Authentication {
    pub principal: Principal,
    /// Cancelled when the admin token that is, or has signed, this token is removed.
    pub key_removal: CancellationToken,
    /// Whether the peer has presented the id of a process that uses this node's store.
    pub has_process_id: bool,
    /// Whether the peer is a page server that has opened the connection to feed followers.
    pub is_follower_link: bool,
}

/// Verifies and issues tokens, and verifies that a peer uses the same store. Clones share their keys.
#[derive(Clone)]
pub struct Authenticator {
    /// Never empty.
    keys: Arc<RwLock<Vec<Key>>>,
    /// Why the salts are not known yet.
    salt_wait_reason: Arc<RwLock<Option<String>>>,
    /// That of the first key.
    admin_token: SharedSecret,
    store_binding: Option<Arc<dyn StoreBinding>>,
    accepts_prefix_tokens: bool,
    pub(crate) store_locations: StoreLocations,
}

impl Authenticator {
    fn new(keys: Vec<Key>) -> Self {
        let admin_token = keys[0].admin_token.clone().into();
        Self {
            keys: Arc::new(keys.into()),
            salt_wait_reason: Arc::default(),
            admin_token,
            store_binding: None,
            accepts_prefix_tokens: false,
            store_locations: StoreLocations::default(),
        }
    }

    /// Parses admin tokens, one per line. Blank lines and lines that start with `#` are ignored.
    pub fn parse(text: &str) -> Result<Self, ApiError> {
        parse_keys(text).map(Self::new)
    }

    /// Reads a file in the format of [`Self::parse`].
    pub fn load(path: &Path) -> Result<Self, ApiError> {
        read_keys(path).map(Self::new)
    }

    /// Replaces the admin tokens of all clones by those in a file. An error changes nothing.
    pub fn reload(&self, path: &Path) -> Result<(), ApiError> {
        let mut new_keys = read_keys(path)?;
        let mut keys = self.keys.write();
        new_keys.iter_mut().for_each(|key| key.set_salts(&keys[0].list_salts()));
        for old_key in std::mem::replace(&mut *keys, new_keys).into_iter().rev() {
            match keys.iter_mut().find(|key| key.admin_token_hash == old_key.admin_token_hash) {
                Some(key) => *key = old_key,
                None => old_key.removal.cancel(),
            }
        }
        self.admin_token.set_secret(keys[0].admin_token.clone());
        Ok(())
    }

    /// Until [`Self::set_salts`], all clones refuse a signed token that they cannot verify retryably, with `reason`.
    pub fn await_salts(&self, reason: &str) {
        *self.salt_wait_reason.write() = Some(reason.to_owned());
    }

    /// Replaces the salts of all clones by `salts`, which is not empty. Tokens that were signed with another
    /// one end, with their connections.
    pub fn set_salts(&self, salts: &[String]) {
        let mut keys = self.keys.write();
        keys.iter_mut().for_each(|key| key.set_salts(salts));
        *self.salt_wait_reason.write() = None;
    }

    pub fn list_salts(&self) -> Vec<String> {
        self.keys.read()[0].list_salts()
    }

    /// Returns a clone that does not keep the store binding alive.
    #[must_use]
    pub fn without_store_binding(&self) -> Self {
        Self { store_binding: None, ..self.clone() }
    }

    #[must_use]
    pub fn with_store_binding(self, store_binding: Arc<dyn StoreBinding>) -> Self {
        Self { store_binding: Some(store_binding), ..self }
    }

    /// For the controller, which alone can authorize their requests.
    #[must_use]
    pub fn with_prefix_tokens(self) -> Self {
        Self { accepts_prefix_tokens: true, ..self }
    }

    /// `description` is the result of `BucketConfig::describe_location`.
    #[must_use]
    pub fn with_store_location(self, description: Option<&str>) -> Self {
        let store_locations = StoreLocations::default();
        store_locations.add_locations(description.map(compute_location_checksum).as_slice());
        Self { store_locations, ..self }
    }

    pub fn get_process_id(&self) -> Option<ProcessId> {
        self.store_binding.as_ref().map(|binding| binding.get_process_id())
    }

    /// Fails if `peer_id` is not in this node's store. A client need not present an id.
    pub async fn verify_peer(&self, peer_id: Option<ProcessId>) -> Result<(), ApiError> {
        match self.store_binding.as_ref().zip(peer_id) {
            Some((binding, peer_id)) => binding.verify_peer(peer_id).await,
            None => Ok(()),
        }
    }

    /// Returns the token that this node presents to other nodes.
    pub fn get_admin_token(&self) -> &SharedSecret {
        &self.admin_token
    }

    /// Returns the id of the key of [`Self::get_admin_token`].
    pub fn get_signing_key_id(&self) -> u32 {
        self.keys.read()[0].signing_keys[0].id
    }

    /// Returns the ids of the keys with which release 0.4.0 would sign under the present admin tokens.
    pub fn list_unsalted_key_ids(&self) -> Vec<u32> {
        self.keys.read().iter().map(|key| key.id).collect()
    }

    /// Returns a signal of the removal of the key `signing_key_id`, or `None` if that is not accepted.
    pub fn find_key_removal(&self, signing_key_id: u32) -> Option<CancellationToken> {
        let keys = self.keys.read();
        iter_signing_keys(&keys).find(|key| key.id == signing_key_id).map(|key| key.removal.clone())
    }

    /// Like [`Self::find_key_removal`], for the `key_id` of [`Principal::Admin`], which no salt ends.
    pub fn find_admin_token_removal(&self, key_id: u32) -> Option<CancellationToken> {
        self.keys.read().iter().find(|key| key.id == key_id).map(|key| key.removal.clone())
    }

    pub fn issue_token(&self, grant: DatabaseGrant) -> Secret {
        self.sign_token(&format_claims(grant))
    }

    pub fn issue_prefix_token(&self, id: u64, expires_at: Timestamp) -> Secret {
        self.sign_token(&format!("{PREFIX_TOKEN_PREFIX}{id}.{expires_at}"))
    }

    fn sign_token(&self, claims: &str) -> Secret {
        format!("{claims}.{}", self.keys.read()[0].signing_keys[0].sign_claims(claims)).into()
    }

    /// Verifies a token in time that does not depend on how much of it is right.
    pub fn authenticate(
        &self,
        token: &str,
        environment: &Environment,
    ) -> Result<Principal, ApiError> {
        self.authenticate_connection(token, environment).map(|result| result.principal)
    }

    pub(crate) fn authenticate_connection(
        &self,
        token: &str,
        environment: &Environment,
    ) -> Result<Authentication, ApiError> {
        let (keys, token_hash) = (self.keys.read(), blake3::hash(token.as_bytes()));
        let (removal, principal) = (keys.iter().find(|key| key.admin_token_hash == token_hash))
            .map(|key| (&key.removal, Principal::Admin { key_id: Some(key.id) }))
            .or_else(|| verify_signed_token(&keys, token).map(|(key, it)| (&key.removal, it)))
            .filter(|(_, it)| self.accepts_prefix_tokens || !matches!(it, Principal::Prefix { .. }))
            .ok_or_else(|| {
                if let Some(reason) = &*self.salt_wait_reason.read()
                    && (is_database_token(token) || is_prefix_token(token))
                {
                    return ApiError::unavailable(reason);
                }
                let problem =
                    if token.is_empty() { "missing" } else { "not valid for this cluster" };
                ApiError::unauthenticated(format!("the token is {problem}"))
            })?;
        principal.authorize(Permission::Authenticated, environment)?;
        Ok(Authentication {
            principal,
            key_removal: removal.clone(),
            has_process_id: false,
            is_follower_link: false,
        })
    }
}

fn verify_signed_token<'a>(keys: &'a [Key], token: &str) -> Option<(&'a SigningKey, Principal)> {
    let (claims, signature) = token.rsplit_once('.')?;
    // Caches take the text of a token for its identity, so it has one spelling.
    let signature =
        Hash::from_hex(signature).ok().filter(|it| it.to_hex().as_str() == signature)?;
    let key = iter_signing_keys(keys).find(|key| key.sign_claims(claims) == signature)?;
    if let Some(claims) = claims.strip_prefix(PREFIX_TOKEN_PREFIX) {
        let (id, expires_at) = claims.split_once('.')?;
        let expires_at = Timestamp(expires_at.parse().ok()?);
        return Some((key, Principal::Prefix { id: id.parse().ok()?, expires_at }));
    }
    Some((key, Principal::Database(parse_claims(claims, key.id)?)))
}

fn format_claims(grant: DatabaseGrant) -> String {
    let DatabaseGrant { database_id, access, expires_at, token_generation, oldest_lsn, .. } = grant;
    let basic_claims = format!("{database_id}.{access}.{expires_at}");
    match token_generation == 0 && oldest_lsn == Lsn::ZERO {
        true => format!("{BASIC_TOKEN_PREFIX}.{basic_claims}"),
        false => format!("{EXTENDED_TOKEN_PREFIX}.{basic_claims}.{token_generation}.{oldest_lsn}"),
    }
}

fn parse_claims(claims: &str, signing_key_id: u32) -> Option<DatabaseGrant> {
    let fields: Vec<&str> = claims.split('.').collect();
    let (&[prefix, database_id, access, expires_at], extension) = fields.split_first_chunk()?;
    let [token_generation, oldest_lsn] = match (prefix, extension) {
        (BASIC_TOKEN_PREFIX, []) => [0, 0],
        (EXTENDED_TOKEN_PREFIX, [generation, lsn]) => [generation.parse().ok()?, lsn.parse().ok()?],
        _ => return None,
    };
    Some(DatabaseGrant {
        database_id: database_id.parse().ok()?,
        access: [Access::Read, Access::Write]
            .into_iter()
            .find(|level| level.to_string() == access)?,
        expires_at: Timestamp(expires_at.parse().ok()?),
        token_generation,
        oldest_lsn: Lsn(oldest_lsn),
        signing_key_id: Some(signing_key_id),
    })
}

impl fmt::Debug for Authenticator {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Authenticator").field("key_count", &self.keys.read().len()).finish()
    }
}
