//! Conversions between the operations of the reference and those of the product.

use pagestore_types as product;

use crate::{Operation, Record};

impl<'a> From<&'a Operation> for product::Operation<'a> {
    fn from(operation: &'a Operation) -> Self {
        match *operation {
            Operation::Image { ref data } => Self::Image { data },
            Operation::Write { offset, ref data } => Self::Write { offset: offset as u32, data },
            Operation::Copy { source, destination, length } => Self::Copy {
                source: source as u32,
                destination: destination as u32,
                length: length as u32,
            },
            Operation::Add { offset, value } => Self::Add { offset: offset as u32, value },
            Operation::Discard => Self::Discard,
        }
    }
}

impl From<product::Operation<'_>> for Operation {
    fn from(operation: product::Operation<'_>) -> Self {
        match operation {
            product::Operation::Image { data } => Self::Image { data: data.to_vec() },
            product::Operation::Write { offset, data } => {
                Self::Write { offset: offset as usize, data: data.to_vec() }
            }
            product::Operation::Copy { source, destination, length } => Self::Copy {
                source: source as usize,
                destination: destination as usize,
                length: length as usize,
            },
            product::Operation::Add { offset, value } => {
                Self::Add { offset: offset as usize, value }
            }
            product::Operation::Discard => Self::Discard,
        }
    }
}

/// Encodes `records` as the product's clients do.
pub fn encode_records(records: &[Record]) -> Vec<product::RecordBatch> {
    let mut builder = product::RecordBatchBuilder::default();
    records.iter().for_each(|record| builder.push(record.page, (&record.operation).into()));
    builder.finish()
}
