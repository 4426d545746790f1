//! The entries of one database in the logs of consecutive generations.

use std::ops::RangeInclusive;

use pagestore_commit_log::EntrySpan;
use pagestore_manifest::{LogStream, Manifest};
use pagestore_types::Lsn;

use super::DatabaseRecovery;
use crate::RecoveryError;

/// Streams in ascending order, each with its entries.
#[derive(Default)]
pub(super) struct LogChain(pub Vec<(LogStream, Vec<EntrySpan>)>);

/// The part of a stream that continues a manifest without a gap.
pub(super) struct StreamPrefix {
    pub stream: LogStream,
    /// The LSNs from which and to which it leads.
    pub lsns: RangeInclusive<Lsn>,
    /// The stream has entries that end above `lsns`.
    pub has_later_entries: bool,
}

impl LogChain {
    pub fn iter_spans(&self) -> impl Iterator<Item = EntrySpan> {
        self.0.iter().flat_map(|(_, spans)| spans).copied()
    }

    /// Returns the sequences of consecutive entries, which may span streams.
    pub fn list_ranges(&self) -> Vec<RangeInclusive<Lsn>> {
        EntrySpan::merge_into_ranges(self.iter_spans().filter(|span| span.lsn > Lsn::ZERO))
    }

    /// Follows the commits from `flushed_lsn` to the first gap, as an attach does, or to `max_lsn`.
    pub fn list_prefixes(&self, flushed_lsn: Lsn, max_lsn: Lsn) -> Vec<StreamPrefix> {
        let (mut prefixes, mut last_lsn, mut has_gap) = (Vec::new(), flushed_lsn, false);
        for (stream, spans) in &self.0 {
            let (start_lsn, mut has_later_entries) = (last_lsn, false);
            for span in spans.iter().filter(|span| span.lsn > flushed_lsn) {
                has_gap |= span.previous_lsn != last_lsn || span.lsn > max_lsn;
                has_later_entries |= has_gap;
                last_lsn = if has_gap { last_lsn } else { span.lsn };
            }
            prefixes.push(StreamPrefix {
                stream: *stream,
                lsns: start_lsn..=last_lsn,
                has_later_entries,
            });
        }
        prefixes
    }

    /// Returns the LSN to which the chain continues `flushed_lsn`.
    pub fn find_last_lsn(&self, flushed_lsn: Lsn) -> Lsn {
        self.list_prefixes(flushed_lsn, Lsn::MAX)
            .last()
            .map_or(flushed_lsn, |prefix| *prefix.lsns.end())
    }

    /// Ends each stream for which `may_exceed` holds where the next one with an entry, its second argument, begins.
    pub fn truncate_at_successors(&mut self, may_exceed: impl Fn(LogStream, LogStream) -> bool) {
        let mut successor = None::<(LogStream, Lsn)>;
        for (stream, spans) in self.0.iter_mut().rev() {
            if let Some((_, max_lsn)) = successor.filter(|&(next, _)| may_exceed(*stream, next)) {
                spans.retain(|span| span.lsn <= max_lsn);
            }
            successor = spans.first().map(|span| (*stream, span.previous_lsn)).or(successor);
        }
    }
}

impl DatabaseRecovery<'_> {
    /// Omits the commits through `above_lsn`. A stream of a damaged log ends where a later one begins,
    /// because its owner may have sent further commits after the seal.
    pub(super) async fn read_log_chain(
        &self,
        streams: &[LogStream],
        above_lsn: Lsn,
    ) -> Result<LogChain, RecoveryError> {
        let mut chain = LogChain::default();
        for &stream in streams {
            let spans =
                self.logs.list_entry_spans(self.cluster, self.id, stream, above_lsn).await?;
            chain.0.push((stream, spans));
        }
        chain.truncate_at_successors(|stream, _| !self.logs.is_intact(stream.log_id));
        Ok(chain)
    }

    pub(super) async fn read_listed_chain(
        &self,
        manifest: &Manifest,
    ) -> Result<LogChain, RecoveryError> {
        self.read_log_chain(&manifest.owner.list_log_streams(), manifest.flushed.lsn).await
    }

    /// Returns the LSN at which the process that owns `manifest` has logged a later generation. It has refused
    /// any commit above that, and no server has read those since, because an attach changes the manifest.
    pub(super) async fn find_owner_end_lsn(
        &self,
        manifest: &Manifest,
    ) -> Result<Option<Lsn>, RecoveryError> {
        let Some(own) = manifest.owner.list_log_streams().pop() else { return Ok(None) };
        for stream in self.logs.list_streams(self.id) {
            if stream.log_id == own.log_id && stream.generation > own.generation {
                let spans = self.logs.list_entry_spans(self.cluster, self.id, stream, Lsn::ZERO);
                if let Some(first) = spans.await?.first() {
                    return Ok(Some(first.previous_lsn.max(manifest.flushed.lsn)));
                }
            }
        }
        Ok(None)
    }

    /// Returns the LSN to which the log continues `manifest`.
    pub(super) async fn find_last_logged_lsn(
        &self,
        manifest: &Manifest,
    ) -> Result<Lsn, RecoveryError> {
        Ok(self.read_listed_chain(manifest).await?.find_last_lsn(manifest.flushed.lsn))
    }
}
