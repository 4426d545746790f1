//! Commits that cost a server as much as possible for their size.

use anyhow::Result;
use futures::stream;
use pagestore_client::{Database, ErrorCode, Lsn, Operation, RecordBatch, RecordBatchBuilder};
use rand::{Rng, SeedableRng, rngs::StdRng};

/// Larger commits are sent one at a time, so that one which is too large can be repeated as a stream.
const MAX_PIPELINED_COMMIT_BYTES: usize = 1 << 20;
const SCATTERED_PAGE_COUNT: u64 = 1 << 40;
const DENSE_PAGE_COUNT: u64 = 1 << 16;

#[derive(Clone, Copy, Debug)]
pub(crate) enum CommitShape {
    /// Each record moves a whole page, always the same one.
    CopiesOfOnePage,
    /// The same, over as many pages as one read can name.
    CopiesOfManyPages,
    /// Each record writes one byte of a new page.
    ScatteredBytes,
    IncompressibleImages,
    /// Every second commit drops nearly all pages.
    Shrinks,
}

impl CommitShape {
    pub const ALL: [Self; 5] = [
        Self::CopiesOfOnePage,
        Self::CopiesOfManyPages,
        Self::ScatteredBytes,
        Self::IncompressibleImages,
        Self::Shrinks,
    ];

    fn get_page_count(self, lsn: Lsn) -> u64 {
        match self {
            Self::ScatteredBytes => SCATTERED_PAGE_COUNT,
            Self::Shrinks if lsn.0.is_multiple_of(2) => 1,
            _ => DENSE_PAGE_COUNT,
        }
    }

    /// Returns records of about `commit_bytes`, and at least one.
    fn generate_records(
        self,
        lsn: Lsn,
        page_bytes: usize,
        commit_bytes: usize,
    ) -> Vec<RecordBatch> {
        let (mut random, mut records) =
            (StdRng::seed_from_u64(lsn.0), RecordBatchBuilder::default());
        let copy = Operation::Copy { source: 0, destination: 1, length: page_bytes as u32 - 1 };
        let write = Operation::Write { offset: 0, data: &[1] };
        let mut image = vec![0; page_bytes];
        let record_bytes = if matches!(self, Self::IncompressibleImages) { page_bytes } else { 9 };
        for index in 0..commit_bytes.div_ceil(record_bytes) as u64 {
            let random_page = random.random_range(0..self.get_page_count(lsn));
            match self {
                Self::CopiesOfOnePage => records.push(0, copy),
                Self::CopiesOfManyPages => records.push((lsn.0 + index) % 128, copy),
                Self::ScatteredBytes | Self::Shrinks => records.push(random_page, write),
                Self::IncompressibleImages => {
                    random.fill(&mut image[..]);
                    records.push(random_page, Operation::Image { data: &image });
                }
            }
        }
        records.finish()
    }

    /// Commits as fast as the server allows, until the future is dropped.
    pub async fn send_commits(self, database: &Database, commit_bytes: usize) -> Result<()> {
        let (mut writer, page_bytes) =
            (database.open_writer().await?, database.get_page_size().as_usize());
        loop {
            let lsn = writer.get_submitted_lsn().next();
            let (page_count, records) =
                (self.get_page_count(lsn), self.generate_records(lsn, page_bytes, commit_bytes));
            writer.wait_for_capacity().await?;
            let acknowledgement = writer.submit(lsn, page_count, records.clone())?;
            tokio::task::coop::consume_budget().await;
            if commit_bytes > MAX_PIPELINED_COMMIT_BYTES {
                match acknowledgement.await {
                    Err(error) if error.code == ErrorCode::TooLarge => {
                        writer = database.open_writer().await?;
                        writer
                            .commit_stream(lsn, page_count, || stream::iter([Ok(records.clone())]))
                            .await?;
                    }
                    result => drop(result?),
                }
            }
        }
    }
}
