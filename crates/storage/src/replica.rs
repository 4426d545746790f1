//! What serves a page read: the attachment of a database, or its follower.

use std::sync::Arc;

use pagestore_platform::PrefetchList;
use pagestore_types::{Lsn, PageSize, ReadTarget};

use crate::{Attachment, DatabaseView, Result, follower::Follower};

#[derive(Clone)]
pub enum Replica {
    Owner(Arc<Attachment>),
    Follower(Arc<Follower>),
}

impl Replica {
    #[inline]
    pub fn get_view(&self) -> &Arc<DatabaseView> {
        match self {
            Self::Owner(attachment) => &attachment.view,
            Self::Follower(follower) => &follower.view,
        }
    }

    #[inline]
    pub fn get_attachment(&self) -> Option<&Arc<Attachment>> {
        match self {
            Self::Owner(attachment) => Some(attachment),
            Self::Follower(_) => None,
        }
    }

    #[inline]
    pub fn get_page_size(&self) -> PageSize {
        self.get_view().get_page_size()
    }

    /// Adds the memory that every read touches.
    pub fn list_read_lines(&self, list: &mut PrefetchList) {
        list.add_line(self.get_view());
        self.get_view().list_read_lines(list);
    }

    /// Tokens of a lower generation are revoked. It must be loaded after the check of the lease.
    #[inline]
    pub fn get_token_generation(&self) -> u64 {
        match self {
            Self::Owner(attachment) => attachment.settings.get_settings().token_generation,
            Self::Follower(follower) => follower.get_token_generation(),
        }
    }

    /// Charges a request for `page_count` pages against `max_reads_per_s`, or refuses it.
    #[inline]
    pub fn charge_reads(&self, page_count: usize) -> Result<()> {
        Ok(self.get_view().read_limit.try_charge_cost(page_count as u64)?)
    }

    /// Returns whether a read that has just arrived may be answered. It includes [`Self::check_lease`].
    #[inline]
    pub fn serves_reads(&self, target: ReadTarget) -> bool {
        match self {
            Self::Owner(attachment) => attachment.view.is_readable(),
            Self::Follower(follower) => follower.serves_reads(target),
        }
    }

    /// Returns whether only the owner can tell if `lsn` has expired. It must follow the check of the lease.
    #[inline]
    pub fn is_expiring(&self, lsn: Lsn) -> bool {
        matches!(self, Self::Follower(follower) if follower.is_expiring(lsn))
    }

    /// Must precede the response to a read that has waited.
    #[inline]
    pub fn check_lease(&self) -> Result<()> {
        match self {
            Self::Owner(attachment) => attachment.view.check_read_deadline(),
            Self::Follower(follower) => follower.check_lease(),
        }
    }

    /// Returns whether the view can be read at `lsn` now. Otherwise a follower starts to catch up.
    #[inline]
    pub fn prepare_read(&self, lsn: Lsn, target: ReadTarget) -> bool {
        lsn <= self.get_view().get_durable_lsn()
            || matches!(self, Self::Follower(follower) if follower.prepare_read(lsn, target))
    }

    /// Returns whether a read above the durable LSN should wait in this view, and not for an attach.
    pub fn accepts_waits(&self, target: ReadTarget) -> bool {
        match self {
            Self::Owner(attachment) => attachment.is_active(),
            Self::Follower(_) => target != ReadTarget::Owner,
        }
    }
}
