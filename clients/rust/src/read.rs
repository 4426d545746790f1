//! Reads of pages.
//!
//! A read is first sent with no wait. Only if its LSN is not durable yet is it sent again as a wait,
//! which takes another kind of credit, so reads that wait never delay reads that need not.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{pin::pin, time::Duration};

use bytes::{Bytes, BytesMut};
use futures::{StreamExt, TryStreamExt, stream};
use pagestore_protocol::{MAX_PAGES_PER_READ, PageNumbers, Pages, ReadRequest, Request, Response};
use pagestore_types::{ApiError, ErrorCode, Lsn, ReadTarget};
use tokio::time::timeout;

use crate::{Database, retry::Retry, route::LookupCause, servers::congestion_window::Demand};

/// How many requests of one long `read_pages` call are in flight.
const MAX_CONCURRENT_READS: usize = 8;
/// How many reads of one database wait in the server. By default, the databases of a connection
/// then take at most half of its credit for waits.
pub(crate) const MAX_SERVER_WAIT_COUNT: usize = 8;
/// A cancelled read keeps its credit until the server answers, so a longer wait takes several requests.
const MAX_SERVER_WAIT: Duration = Duration::from_secs(2);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Optional parameters of a read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReadOptions {
    /// The caller's promise that the pages did not change after this LSN through the requested
    /// one. The server then waits only for this LSN.
    pub not_modified_since: Option<Lsn>,
    /// How long the read waits for the LSN before it fails with `lsn_not_durable`. It is added to
    /// `request_timeout`. By default the wait takes 90% of `request_timeout`.
    pub lsn_timeout: Option<Duration>,
}

impl Database {
    /// Returns a page as of `lsn`. It waits for `lsn` to become durable.
    ///
    /// The result can share a receive buffer of up to 256 KiB. Copy pages that enter a cache.
    pub async fn read_page(&self, page: u64, lsn: Lsn) -> Result<Bytes, ApiError> {
        let pages = self.read_batch(&[page], lsn, ReadOptions::default(), false).await?;
        Ok(pages.content)
    }

    /// Returns one or more pages as of `lsn`, in the order of `pages`.
    pub async fn read_pages(&self, pages: &[u64], lsn: Lsn) -> Result<Pages, ApiError> {
        self.read_pages_with_options(pages, lsn, ReadOptions::default()).await
    }

    /// Like [`Self::read_pages`], for one of several concurrent reads of a scan. It is repeated after
    /// its timeout if another has succeeded meanwhile. `success_count` is shared by all of them.
    pub async fn read_pages_in_scan(
        &self,
        pages: &[u64],
        lsn: Lsn,
        success_count: &AtomicU64,
    ) -> Result<Pages, ApiError> {
        loop {
            let earlier_count = success_count.load(Relaxed);
            match self.read_pages(pages, lsn).await {
                Err(error)
                    if error.is_retryable() && success_count.load(Relaxed) > earlier_count => {}
                result => return result.inspect(|_| _ = success_count.fetch_add(1, Relaxed)),
            }
        }
    }

    pub async fn read_pages_with_options(
        &self,
        pages: &[u64],
        lsn: Lsn,
        options: ReadOptions,
    ) -> Result<Pages, ApiError> {
        if pages.len() <= MAX_PAGES_PER_READ {
            self.read_batch(pages, lsn, options, false).await
        } else {
            Box::pin(self.read_batches(pages, lsn, options)).await
        }
    }

    async fn read_batches(
        &self,
        pages: &[u64],
        lsn: Lsn,
        options: ReadOptions,
    ) -> Result<Pages, ApiError> {
        let page_size = self.get_page_size();
        let mut batches = stream::iter((0..pages.len()).step_by(MAX_PAGES_PER_READ))
            .map(|start| {
                let end = pages.len().min(start + MAX_PAGES_PER_READ);
                self.read_batch(&pages[start..end], lsn, options, true)
            })
            .buffered(MAX_CONCURRENT_READS);
        let mut content = BytesMut::with_capacity(pages.len() * page_size.as_usize());
        let mut lowest_lsn = lsn;
        while let Some(batch) = batches.try_next().await? {
            content.extend_from_slice(&batch.content);
            lowest_lsn = lowest_lsn.min(batch.lsn);
        }
        Ok(Pages { lsn: lowest_lsn, page_size, content: content.freeze() })
    }

    /// A congestion window refuses no part of a longer read, which limits its own concurrency.
    async fn read_batch(
        &self,
        pages: &[u64],
        lsn: Lsn,
        options: ReadOptions,
        is_part: bool,
    ) -> Result<Pages, ApiError> {
        let request_timeout = self.get_config().request_timeout;
        let (lsn_timeout, timeout) = match options.lsn_timeout {
            Some(lsn_timeout) => (lsn_timeout, lsn_timeout.saturating_add(request_timeout)),
            None => (request_timeout - request_timeout / 10, request_timeout),
        };
        let read = ReadRequest {
            database_id: self.get_id(),
            lsn,
            not_modified_since: options.not_modified_since,
            timeout_ms: 0,
            pages: PageNumbers::from_slice(pages),
            deadline_ms: None,
            target: ReadTarget::Owner,
        };
        let mut retry = Retry::new(timeout, request_timeout);
        (retry.uses_budget, retry.is_read) = (self.uses_retry_budget, true);
        retry.is_refusable = retry.uses_budget && !is_part;
        let pacer = &self.get_route().read_pacer;
        if pacer.paces_new_reads() {
            Box::pin(pacer.admit_new_read(&mut retry)).await?;
        }
        match self.send_read(&read, Duration::ZERO, &mut retry).await {
            Err(error) if error.code == ErrorCode::LsnNotDurable => {
                Box::pin(self.wait_and_read(&read, lsn_timeout, &mut retry, error)).await
            }
            result => result,
        }
    }

    /// Repeats a read that was refused with `refusal` until its LSN is durable or `lsn_timeout`
    /// has elapsed.
    ///
    /// A read that holds a permit waits in the server. The others wait for a permit, and poll at
    /// doubling intervals in case the holders wait for higher LSNs.
    async fn wait_and_read(
        &self,
        read: &ReadRequest,
        lsn_timeout: Duration,
        retry: &mut Retry,
        mut refusal: ApiError,
    ) -> Result<Pages, ApiError> {
        let required_lsn = read.not_modified_since.unwrap_or(read.lsn);
        let is_known_durable = || self.get_known_durable_lsn() >= required_lsn;
        while let remaining_ms @ 1.. = retry.get_remaining_ms(lsn_timeout) {
            let poll_interval = (retry.start_time.elapsed().max(MIN_POLL_INTERVAL))
                .min(Duration::from_millis(remaining_ms.into()));
            let was_known_durable = is_known_durable();
            let permit = timeout(poll_interval, self.get_wait_permits().acquire()).await.ok();
            // If another read has seen the LSN meanwhile, the permit goes to the next one at once.
            let permit = permit.filter(|_| was_known_durable || !is_known_durable());
            let server_wait = match permit {
                Some(_) => lsn_timeout.min(retry.start_time.elapsed() + MAX_SERVER_WAIT),
                None => Duration::ZERO,
            };
            match self.send_read(read, server_wait, retry).await {
                Err(error) if error.code == ErrorCode::LsnNotDurable => refusal = error,
                result => return result.inspect(|pages| self.record_durable_lsn(pages.lsn)),
            }
            if permit.is_some() {
                retry.record_recovery();
            }
        }
        // A former owner that has not noticed its fence answers this way too.
        self.get_route().start_lookup(retry.start_time, LookupCause::Failure);
        Err(refusal)
    }

    /// The server waits for the LSN until `lsn_timeout` after the start of the call.
    #[inline]
    async fn send_read(
        &self,
        read: &ReadRequest,
        lsn_timeout: Duration,
        retry: &mut Retry,
    ) -> Result<Pages, ApiError> {
        let create_request = |retry: &Retry| {
            let timeout_ms = retry.get_remaining_ms(lsn_timeout);
            Request::ReadPages(ReadRequest { timeout_ms, ..read.clone() })
        };
        let expected_bytes = read.pages.len() * self.get_page_size().as_usize();
        let backlog_entry = self.get_route().read_backlog.add_read(expected_bytes);
        retry.is_overflow = backlog_entry.is_overflow();
        let demand = Demand::new(expected_bytes, backlog_entry.earlier_bytes, retry.is_refusable);
        // A read that waits for its LSN occupies no link meanwhile.
        retry.demand = lsn_timeout.is_zero().then_some(demand);
        let (route, times) = (self.get_route(), (retry.start_time, retry.deadline));
        let call = pin!(route.call(retry, Duration::ZERO, create_request));
        let response = match lsn_timeout.is_zero() && self.uses_followers {
            true => route.hedge_read((read, demand), times, call).await,
            false => call.await,
        };
        match response? {
            Response::Pages(pages) if pages.content.len() == expected_bytes => Ok(pages),
            _ => Err(Response::create_kind_error("Pages, with the requested page count")),
        }
    }
}
