//! The records of one commit, encoded as they are added.

use pagestore_client::{Operation, Record, RecordBatch};
use pyo3::{prelude::*, pybacked::PyBackedBytes};

use crate::error::Result;

/// An ordered list of page changes. Each method appends to the list and returns it.
#[pyclass(module = "pagestore")]
#[derive(Default)]
pub struct Records {
    pub encoded_records: Vec<u8>,
    record_count: usize,
}

type RecordsReference<'py> = PyRefMut<'py, Records>;

impl Records {
    pub fn to_batch(&self) -> RecordBatch {
        RecordBatch(self.encoded_records.clone().into())
    }
}

fn append_record<'py>(
    mut records: RecordsReference<'py>,
    page: u64,
    operation: Operation<'_>,
) -> RecordsReference<'py> {
    Record { page, operation }.encode(&mut records.encoded_records);
    records.record_count += 1;
    records
}

#[pymethods]
impl Records {
    #[new]
    fn new() -> Self {
        Self::default()
    }

    fn __len__(&self) -> usize {
        self.record_count
    }

    /// Replaces the page. `data` must have the database's page size.
    fn replace_page(
        records: PyRefMut<'_, Self>,
        page: u64,
        data: PyBackedBytes,
    ) -> PyRefMut<'_, Self> {
        append_record(records, page, Operation::Image { data: &data })
    }

    /// Overwrites the bytes at `offset`.
    fn write_bytes(
        records: PyRefMut<'_, Self>,
        page: u64,
        offset: u32,
        data: PyBackedBytes,
    ) -> PyRefMut<'_, Self> {
        append_record(records, page, Operation::Write { offset, data: &data })
    }

    /// Copies `length` bytes within the page. The ranges may overlap.
    fn copy_bytes(
        records: PyRefMut<'_, Self>,
        page: u64,
        source: u32,
        destination: u32,
        length: u32,
    ) -> PyRefMut<'_, Self> {
        append_record(records, page, Operation::Copy { source, destination, length })
    }

    /// Makes the pages from `first_page` up to `end_page` zeros.
    fn discard_pages(
        records: PyRefMut<'_, Self>,
        first_page: u64,
        end_page: u64,
    ) -> Result<PyRefMut<'_, Self>> {
        let discards = Record::create_discards(first_page..end_page)?;
        Ok(discards.fold(records, |records, it| append_record(records, it.page, it.operation)))
    }

    /// Adds `value` to the little-endian 64-bit integer at `offset`, modulo 2**64.
    fn add_integer(
        records: PyRefMut<'_, Self>,
        page: u64,
        offset: u32,
        value: i128,
    ) -> PyRefMut<'_, Self> {
        append_record(records, page, Operation::Add { offset, value: value as u64 })
    }
}
