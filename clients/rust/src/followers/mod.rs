//! What the client knows of a database's followers, and its connections to them.
//!
//! A follower's answer is as good as the owner's, since a page at a durable LSN never changes. Its
//! refusal proves nothing, so every error that a caller sees comes from the owner.

pub(crate) mod directory;
pub(crate) mod replicas;
