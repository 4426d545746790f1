//! The queue of the reads that wait for the reactor or the disk. It orders them and refuses the excess.
//!
//! Each stage gives its databases equal numbers of pages, and serves a database's reads in order. A
//! database's reads in both stages count toward its overload. The queue is generic over its entries.

use std::time::Duration;

use pagestore_scheduler::{Consumer, WorkClass, WorkQueue};
use pagestore_types::DatabaseId;
use tokio::time::Instant;

use super::shedding::{LoadShedder, QueueSummary};

/// What a queued read waits for.
#[derive(Clone, Copy)]
pub(crate) enum ReadStage {
    /// Reactor time, to look its pages up in memory.
    Lookup,
    /// Room to fetch the missing pages.
    Fetch,
}

impl ReadStage {
    pub const ALL: &[Self] = &[Self::Lookup, Self::Fetch];
}

pub(crate) trait QueuedRead {
    fn get_database_id(&self) -> DatabaseId;
    /// Returns when it entered its first stage, by [`ReadQueue::get_queue_time`].
    fn get_entry_time(&self) -> Instant;
    fn count_pages(&self) -> usize;
    fn get_retained_bytes(&self) -> usize;
}

#[derive(Default)]
struct StageState {
    read_count: usize,
    retained_bytes: usize,
}

/// The arrays are indexed by [`ReadStage`].
pub(crate) struct ReadQueue<Read> {
    /// `None` while there is no read, as on most connections.
    queues: Option<Box<[WorkQueue<Read>; 2]>>,
    stages: [StageState; 2],
    shedder: LoadShedder,
}

impl<Read: QueuedRead> ReadQueue<Read> {
    pub fn new(queue_timeout: Duration) -> Self {
        Self { queues: None, stages: Default::default(), shedder: LoadShedder::new(queue_timeout) }
    }

    /// `blocked_time` is the time since the previous slice in which no response could be sent.
    #[inline]
    pub fn start_slice(&mut self, now: Instant, blocked_time: Duration) {
        self.shedder.blocked_time += blocked_time;
        self.shedder.remove_expired_queues(now);
    }

    /// Converts `now` to the clock of the queue, which stops while no response can be sent.
    #[inline]
    pub fn get_queue_time(&self, now: Instant) -> Instant {
        self.shedder.get_queue_time(now)
    }

    #[inline]
    pub fn count_reads(&self, stage: ReadStage) -> usize {
        self.stages[stage as usize].read_count
    }

    #[inline]
    pub fn get_retained_bytes(&self, stage: ReadStage) -> usize {
        self.stages[stage as usize].retained_bytes
    }

    pub fn push_read(&mut self, stage: ReadStage, read: Read) {
        let state = &mut self.stages[stage as usize];
        state.read_count += 1;
        state.retained_bytes += read.get_retained_bytes();
        let queues = self.queues.get_or_insert_with(|| Box::new([0; 2].map(WorkQueue::new)));
        queues[stage as usize].push_item(create_consumer(read.get_database_id()), read);
    }

    #[inline]
    pub fn peek_read(&mut self, stage: ReadStage) -> Option<&Read> {
        Some(self.queues.as_mut()?[stage as usize].peek_item()?.1)
    }

    #[inline]
    pub fn pop_read(&mut self, stage: ReadStage) -> Option<Read> {
        let queue = &mut self.queues.as_mut()?[stage as usize];
        let (consumer, read) = queue.pop_item()?;
        queue.charge_cost(consumer, read.count_pages() as u64);
        self.queues.take_if(|queues| queues.iter().all(WorkQueue::is_empty));
        let state = &mut self.stages[stage as usize];
        state.read_count -= 1;
        state.retained_bytes -= read.get_retained_bytes();
        Some(read)
    }

    /// Returns whether a read is refused that would wait behind those of its database in `stages`.
    #[inline]
    pub fn refuses_new_read(
        &mut self,
        database_id: DatabaseId,
        stages: &[ReadStage],
        now: Instant,
    ) -> bool {
        let summary = self.summarize_reads(database_id, stages);
        summary.is_some_and(|summary| self.shedder.refuses_new_read(summary, now))
    }

    /// Returns whether the read that [`Self::pop_read`] returns next is refused.
    pub fn refuses_next_read(&mut self, stage: ReadStage, now: Instant) -> bool {
        let Some(read) = self.peek_read(stage) else { return false };
        let (database_id, entry_time) = (read.get_database_id(), read.get_entry_time());
        let summary = self.summarize_reads(database_id, ReadStage::ALL);
        summary.is_some_and(|summary| self.shedder.refuses_queued_read(summary, entry_time, now))
    }

    /// Records that `read` is answered or starts its fetch.
    pub fn record_service(&mut self, read: &Read, now: Instant) {
        self.shedder.record_service(read.get_database_id(), read.get_entry_time(), now);
    }

    pub fn is_overloaded(&self, database_id: DatabaseId) -> bool {
        self.shedder.is_overloaded(database_id)
    }

    /// Returns `None` if the database has no read in `stages`.
    #[inline]
    fn summarize_reads(
        &self,
        database_id: DatabaseId,
        stages: &[ReadStage],
    ) -> Option<QueueSummary> {
        let (queues, consumer) = (self.queues.as_ref()?, create_consumer(database_id));
        let (oldest_entry_time, read_count) = (stages.iter())
            .filter_map(|&stage| queues[stage as usize].get_oldest_item(consumer))
            .map(|(read, read_count)| (read.get_entry_time(), read_count))
            .reduce(|left, right| (left.0.min(right.0), left.1 + right.1))?;
        Some(QueueSummary { database_id, read_count, oldest_entry_time })
    }
}

#[inline]
fn create_consumer(database_id: DatabaseId) -> Consumer {
    Consumer::new(WorkClass::Read, database_id)
}

#[cfg(test)]
mod tests {
    use super::{ReadStage::*, *};

    const QUEUE_TIMEOUT: Duration = Duration::from_millis(20);

    struct TestRead {
        database_id: DatabaseId,
        index: usize,
        entry_time: Instant,
    }

    impl QueuedRead for TestRead {
        fn get_database_id(&self) -> DatabaseId {
            self.database_id
        }

        fn get_entry_time(&self) -> Instant {
            self.entry_time
        }

        fn count_pages(&self) -> usize {
            1
        }

        fn get_retained_bytes(&self) -> usize {
            10
        }
    }

    fn create_queue(reads: &[(ReadStage, DatabaseId)], entry_time: Instant) -> ReadQueue<TestRead> {
        let mut queue = ReadQueue::new(QUEUE_TIMEOUT);
        for (index, &(stage, database_id)) in reads.iter().enumerate() {
            queue.push_read(stage, TestRead { database_id, index, entry_time });
        }
        queue
    }

    #[test]
    fn each_stage_serves_its_databases_round_robin() {
        let reads = [(Lookup, 1), (Lookup, 1), (Fetch, 1), (Lookup, 2), (Fetch, 1), (Fetch, 3)];
        let mut queue =
            create_queue(&reads.map(|(stage, id)| (stage, DatabaseId(id))), Instant::now());
        for (stage, expected) in [(Lookup, [0, 3, 1]), (Fetch, [2, 5, 4])] {
            assert_eq!((queue.count_reads(stage), queue.get_retained_bytes(stage)), (3, 30));
            let indexes = std::iter::from_fn(|| queue.pop_read(stage)).map(|read| read.index);
            assert_eq!(Vec::from_iter(indexes), expected);
            assert_eq!((queue.count_reads(stage), queue.get_retained_bytes(stage)), (0, 0));
        }
        assert!(queue.queues.is_none());
    }

    #[test]
    fn both_stages_count_toward_an_overload_but_blocked_time_does_not() {
        let (id, start_time, interval) =
            (DatabaseId(1), Instant::now(), Duration::from_millis(100));
        for (fetch_count, blocked_time, expected) in
            [(20, Duration::ZERO, true), (0, Duration::ZERO, false), (20, interval, false)]
        {
            let reads = [vec![(Lookup, id); 20], vec![(Fetch, id); fetch_count]].concat();
            let mut queue = create_queue(&reads, start_time);
            let refusals = Vec::from_iter((1..=10).map(|slice_number| {
                let now = start_time + slice_number * interval;
                queue.start_slice(now, blocked_time);
                queue.refuses_next_read(Lookup, now)
            }));
            assert_eq!(
                [refusals[0], refusals[9]],
                [false, expected],
                "{fetch_count}, {blocked_time:?}"
            );
        }
    }
}
