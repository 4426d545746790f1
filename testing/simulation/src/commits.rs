//! Random commits, in the types of the reference replay and of the product.

use pagestore_reference as reference;
use pagestore_types::{RecordBatch, RecordBatchBuilder};

use crate::{context::Context, random::Random};

const LARGE_COMMIT_BYTES: usize = 5 * RecordBatchBuilder::TARGET_BATCH_BYTES / 2;
const HOT_PAGE_COUNT: u64 = 64;

/// Returns a commit that follows `previous_lsn`, at which the database has `page_count` pages.
pub(crate) fn generate_commit(
    context: &Context,
    previous_lsn: u64,
    page_count: u64,
) -> reference::Commit {
    let Context { random, scenario, .. } = context;
    let page_count = match random.generate_in_range(0..20) {
        0 => random.generate_in_range(0..=page_count),
        1..=3 => random.generate_in_range(page_count..=scenario.max_page_count),
        _ => page_count.max(scenario.max_page_count.div_ceil(100)),
    };
    let record_count = if page_count == 0 {
        0
    } else if random.generate_bool(scenario.large_commit_probability) {
        // A record averages about a seventh of a page.
        LARGE_COMMIT_BYTES * 7 / scenario.page_size.as_usize()
    } else {
        random.choose_one(&[0, 1, 1, 2, 3, 5, scenario.max_record_count])
    };
    let records = (0..record_count).map(|_| reference::Record {
        page: choose_page(random, page_count),
        operation: generate_operation(context),
    });
    let records = records.collect();
    reference::Commit { lsn: previous_lsn + random.generate_in_range(1..=3), page_count, records }
}

/// Half of the records go to the first pages, so that pages of a large database have a history too.
fn choose_page(random: &Random, page_count: u64) -> u64 {
    random.generate_in_range(0..random.choose_one(&[page_count, page_count.min(HOT_PAGE_COUNT)]))
}

/// Favors `Add` and `Copy`: they are not idempotent, so a doubled or missing record shows.
fn generate_operation(Context { random, scenario, .. }: &Context) -> reference::Operation {
    let page_size = scenario.page_size.as_usize();
    let length = random.generate_in_range(8..=page_size / 4);
    let generate_offset = || random.generate_in_range(0..=page_size - length);
    match random.generate_in_range(0..10) {
        9 if length.is_multiple_of(4) => reference::Operation::Discard,
        0 => reference::Operation::Image { data: random.generate_bytes(page_size) },
        1..=3 => reference::Operation::Write {
            offset: generate_offset(),
            data: random.generate_bytes(length),
        },
        4..=5 => reference::Operation::Copy {
            source: generate_offset(),
            destination: generate_offset(),
            length,
        },
        _ => reference::Operation::Add { offset: generate_offset(), value: random.generate_u64() },
    }
}

/// Encodes `records` in batches of at most `batch_length` records.
pub(crate) fn encode_records(
    records: &[reference::Record],
    batch_length: usize,
) -> Vec<RecordBatch> {
    records.chunks(batch_length).flat_map(reference::encode_records).collect()
}
