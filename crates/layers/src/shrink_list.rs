//! The commits that lowered the page count, with a search that skips most of them.

use std::ops::Deref;

use pagestore_types::Lsn;
use serde::{Deserialize, Serialize};

use crate::Shrink;

const GROUP_LENGTH: usize = 512;

/// In LSN order. It is stored as a plain list.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Vec<Shrink>", into = "Vec<Shrink>")]
pub struct ShrinkList {
    shrinks: Vec<Shrink>,
    /// The lowest page count of each group of shrinks.
    group_minimums: Vec<u64>,
    min_page_count: Option<u64>,
}

impl ShrinkList {
    pub(crate) fn push(&mut self, shrink: Shrink) {
        match self.group_minimums.get_mut(self.shrinks.len() / GROUP_LENGTH) {
            Some(minimum) => *minimum = shrink.page_count.min(*minimum),
            None => self.group_minimums.push(shrink.page_count),
        }
        self.min_page_count = Some(shrink.page_count.min(self.min_page_count.unwrap_or(u64::MAX)));
        self.shrinks.push(shrink);
    }

    /// Returns the LSN of the last shrink through `lsn` that dropped `page`.
    #[inline]
    pub(crate) fn find_last_drop(&self, page: u64, lsn: Lsn) -> Option<Lsn> {
        self.min_page_count.filter(|&page_count| page_count <= page)?;
        let shrinks = &self.shrinks[..self.shrinks.partition_point(|shrink| shrink.lsn <= lsn)];
        (shrinks.chunks(GROUP_LENGTH).zip(&self.group_minimums).rev())
            .filter(|&(_, &minimum)| minimum <= page)
            .find_map(|(group, _)| group.iter().rfind(|shrink| shrink.page_count <= page))
            .map(|shrink| shrink.lsn)
    }
}

impl Deref for ShrinkList {
    type Target = [Shrink];

    fn deref(&self) -> &[Shrink] {
        &self.shrinks
    }
}

impl From<Vec<Shrink>> for ShrinkList {
    fn from(shrinks: Vec<Shrink>) -> Self {
        let mut list = Self { shrinks: Vec::with_capacity(shrinks.len()), ..Self::default() };
        shrinks.into_iter().for_each(|shrink| list.push(shrink));
        list
    }
}

impl From<ShrinkList> for Vec<Shrink> {
    fn from(list: ShrinkList) -> Self {
        list.shrinks
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn agrees_with_a_linear_search() {
        let create_shrink = |lsn| Shrink { lsn: Lsn(lsn), page_count: 5 + lsn * 7919 % 3001 };
        let list = ShrinkList::from(Vec::from_iter((1..2000).map(create_shrink)));
        for (page, lsn) in
            (0..40).flat_map(|page| [0, 511, 512, 513, 1500, 2500].map(|lsn| (page, Lsn(lsn))))
        {
            let expected =
                list.iter().rfind(|shrink| shrink.lsn <= lsn && shrink.page_count <= page);
            assert_eq!(list.find_last_drop(page, lsn), expected.map(|shrink| shrink.lsn));
        }
    }
}
