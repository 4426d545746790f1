//! Forwards calls to the components of an attachment.

use std::time::Duration;

use bytes::Bytes;
use pagestore_types::Lsn;

use super::Attachment;
use crate::Result;

impl Attachment {
    #[inline]
    pub fn count_served_pages(&self, page_count: usize) {
        self.view.count_served_pages(page_count)
    }

    #[inline]
    pub fn is_readable(&self) -> bool {
        self.view.is_readable()
    }

    #[inline]
    pub fn get_durable_lsn(&self) -> Lsn {
        self.view.get_durable_lsn()
    }

    #[inline]
    pub fn try_read_page(&self, page: u64, lsn: Lsn) -> Result<Option<Bytes>> {
        self.view.try_read_page(page, lsn)
    }

    #[inline]
    pub async fn inspect_page(&self, page: u64, lsn: Lsn) -> Result<Bytes> {
        self.view.inspect_page(page, lsn).await
    }

    #[inline]
    pub async fn wait_for_lsn(
        &self,
        pages: &[u64],
        lsn: Lsn,
        not_modified_since: Option<Lsn>,
        max_wait: Duration,
    ) -> Result<Lsn> {
        self.view.wait_for_lsn(pages, lsn, not_modified_since, max_wait).await
    }
}
