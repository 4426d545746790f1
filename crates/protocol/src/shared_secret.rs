//! A token that can be rotated while it is in use.

use std::sync::Arc;

use pagestore_platform::sync::Mutex;
use pagestore_types::Secret;

/// Clones share the value.
#[derive(Clone, Debug)]
pub struct SharedSecret(Arc<Mutex<Secret>>);

impl SharedSecret {
    pub fn get_secret(&self) -> Secret {
        self.0.lock().clone()
    }

    pub(crate) fn set_secret(&self, secret: Secret) {
        *self.0.lock() = secret;
    }
}

impl<T: Into<Secret>> From<T> for SharedSecret {
    fn from(secret: T) -> Self {
        Self(Arc::new(Mutex::new(secret.into())))
    }
}
