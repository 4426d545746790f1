//! The copy of a layer, or of some of its blocks, on the local disk.
//!
//! Invariants:
//! - Each copy has a name of its own, so a late unlink cannot hit a newer copy of the same layer.
//! - The file is unlinked, or renamed and overwritten, by whoever releases the last reference.
//! - Nothing depends on a local file being complete or intact, so it is never synced: every block
//!   is verified against the manifest's checksum tree when it is read.

use std::{
    collections::BTreeMap,
    io,
    ops::Range,
    path::{Path, PathBuf},
    sync::{Arc, Weak, atomic::Ordering},
    time::Duration,
};

use bytes::Bytes;
use pagestore_layers::{FileContent, LayerHandle};
use pagestore_manifest::{LayerId, ObjectName};
use pagestore_platform::{Backoff, DiskFile, DiskRead, is_disk_unavailable};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::Layer;
use crate::{
    byte_budget::Reservation,
    disk_cache::{SpareDirectory, copy_usage::CopyUsage, evictable_layer::UnusedFile},
    process::Priority,
    store::LayerStore,
};

const TEMPORARY_EXTENSION: &str = "tmp";
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_UNLINK_DELAY: Duration = Duration::from_millis(500);
const MAX_UNLINK_DELAY: Duration = Duration::from_secs(10);

pub(super) struct LocalFile {
    store: Arc<LayerStore>,
    copy_id: u64,
    path: PathBuf,
    usage: Arc<CopyUsage>,
    /// What the cache of open files returned last, and the clock at that time.
    open_file: Mutex<Option<(Weak<dyn DiskFile>, u32)>>,
    /// `None` once the unlink has been started.
    reservation: Mutex<Option<Reservation>>,
}

impl LocalFile {
    fn new(
        store: &Arc<LayerStore>,
        layer: Option<&Arc<Layer>>,
        copy_id: u64,
        path: PathBuf,
        reservation: Reservation,
    ) -> Self {
        let layer = layer.map_or_else(Weak::new, Arc::downgrade);
        let usage =
            CopyUsage::new(layer, reservation.get_byte_count(), store.disk_cache.get_clock_s());
        let (open_file, reservation) = (Mutex::default(), Some(reservation).into());
        Self { store: store.clone(), copy_id, path, usage, open_file, reservation }
    }

    /// Returns the handle of a file that does not exist yet, with a name that no attachment adopts.
    fn new_temporary(layer: &Arc<Layer>, reservation: Reservation) -> Self {
        let (store, name) = (&layer.store, layer.descriptor.get_file_name());
        let LayerId { log_id, sequence: copy_id } = store.process.allocate_id();
        let path = store.directory.join(format!("{name}.{log_id}-{copy_id}.{TEMPORARY_EXTENSION}"));
        Self::new(store, Some(layer), copy_id, path, reservation)
    }

    /// Returns an empty copy of `layer`, whose file the first [`Self::extend`] creates.
    pub fn new_partial(layer: &Arc<Layer>) -> Arc<Self> {
        let disk_cache = &layer.store.disk_cache;
        let file = Self::new_temporary(layer, disk_cache.reserve_existing(0));
        disk_cache.register(file.copy_id, file.usage.clone());
        Arc::new(file)
    }

    /// Writes `content` at `offset`, which adds `space` to the file. Calls must not overlap.
    pub async fn extend(&self, offset: u64, content: Bytes, space: Reservation) -> io::Result<()> {
        let (store, priority) = (&self.store, Priority::Prefetch);
        if let Some(reservation) = &mut *self.reservation.lock() {
            reservation.merge(space);
        }
        self.usage.record_read(store.disk_cache.get_clock_s());
        let is_new = self.usage.replace_length(offset + content.len() as u64) == 0;
        if is_new {
            store.create_directory(priority).await?;
        }
        let (disk, guard) = store.enter_disk(priority, "write file")?;
        let write = match is_new {
            true => disk.write_file(&self.path, vec![content], guard),
            false => disk.extend_file(&self.path, offset, vec![content], guard),
        };
        timeout(WRITE_TIMEOUT, write).await?
    }

    async fn open(&self, priority: Priority) -> io::Result<Arc<dyn DiskFile>> {
        let (disk, guard) = self.store.enter_disk(priority, "open file")?;
        let file = disk.open_file(&self.path, guard).await?;
        self.store.disk_cache.open_files.insert(self.copy_id, file.clone());
        Ok(file)
    }

    /// The cache of open files owns the descriptor, and learns once per second that it is in use. A lookup
    /// there takes a shared lock and three dependent loads.
    #[inline]
    fn get_open_file(&self, clock_s: u32) -> Option<Arc<dyn DiskFile>> {
        let mut open_file = self.open_file.lock();
        let recent_file = open_file.as_ref().filter(|(_, lookup_s)| *lookup_s == clock_s);
        recent_file.and_then(|(file, _)| file.upgrade()).or_else(|| {
            let file = self.store.disk_cache.open_files.get(&self.copy_id)?;
            *open_file = Some((Arc::downgrade(&file), clock_s));
            Some(file)
        })
    }

    pub async fn read_range(&self, priority: Priority, range: Range<u64>) -> io::Result<Bytes> {
        self.usage.record_read(self.store.disk_cache.get_clock_s());
        let file = match self.store.disk_cache.open_files.get(&self.copy_id) {
            Some(file) => file,
            None => self.open(priority).await?,
        };
        let (_, guard) = self.store.enter_disk(priority, "read file")?;
        file.read_range(range.start, (range.end - range.start) as usize, guard).await
    }

    /// Drops a reference and, if it was the last, waits for the unlink.
    pub async fn release(file: Arc<Self>) {
        if let Some(unlink) = Arc::into_inner(file).and_then(|mut file| file.take_unlink()) {
            unlink.await;
        }
    }

    fn take_unlink(&mut self) -> Option<impl Future<Output = ()> + use<>> {
        let reservation = self.reservation.get_mut().take()?;
        self.store.disk_cache.unregister(self.copy_id);
        let (store, path) = (self.store.clone(), std::mem::take(&mut self.path));
        Some(async move {
            let _ = store.reach_failpoint("local_file.before_unlink").await;
            let Err(error) = store.unlink_file(&path).await else { return };
            if !store.is_lease_expired() {
                tracing::warn!(?path, %error, "cannot remove a local layer file yet");
            }
            let task_store = store.clone();
            let retry = async move {
                let environment = &task_store.process.environment;
                let mut backoff = Backoff::new(environment, MIN_UNLINK_DELAY, MAX_UNLINK_DELAY);
                loop {
                    backoff.sleep().await;
                    if task_store.unlink_file(&path).await.is_ok() {
                        return drop(reservation);
                    }
                }
            };
            let _ = store.spawn(&store.scope, Priority::Flush, "unlink", retry);
        })
    }
}

impl AsRef<Path> for LocalFile {
    fn as_ref(&self) -> &Path {
        &self.path
    }
}

impl Drop for LocalFile {
    /// Once the gate is closed the file stays, and is kept or removed with its directory.
    fn drop(&mut self) {
        if let Some(unlink) = self.take_unlink() {
            let _ = self.store.spawn(&self.store.scope, Priority::Flush, "unlink", unlink);
        }
    }
}

impl Layer {
    /// Prepares a client's read of `range`. Returns `None` unless that is in an open local file, or if
    /// the layer should be loaded whole. The caller must verify the bytes. The guard keeps the file from being
    /// unlinked or overwritten.
    #[inline]
    pub fn prepare_local_read(&self, range: Range<u64>) -> Option<DiskRead> {
        let (copy, range) = self.locate_range(range).filter(|_| !self.needs_load())?;
        let clock_s = self.store.disk_cache.get_clock_s();
        let file = copy.get_open_file(clock_s)?;
        let guard = copy.store.enter_file_read(copy.clone()).ok()?;
        copy.usage.record_read(clock_s);
        let (offset, length) = (range.start, (range.end - range.start) as usize);
        Some(DiskRead { file, offset, length, guard })
    }

    fn set_local_file(self: &Arc<Self>, file: LocalFile) {
        let disk_cache = &self.store.disk_cache;
        disk_cache.register(file.copy_id, file.usage.clone());
        self.record_access(disk_cache.get_clock_s());
        self.local_file.store(Some(Arc::new(file)));
        self.block_file.store(None);
    }

    /// Stores a local copy if the disk has or can make room. A failure only costs later reads time.
    pub(super) async fn write_local_file(
        self: &Arc<Self>,
        content: FileContent,
        priority: Priority,
    ) {
        let cache_id = self.get_cache_id();
        let store = &self.store;
        let byte_count = content.get_byte_count();
        let reusable_file = self.take_reusable_file();
        let Some(reservation) = store.disk_cache.reserve(byte_count).await else { return };
        let write = timeout(
            WRITE_TIMEOUT,
            self.create_local_file(content, reservation, reusable_file, priority),
        );
        match write.await.unwrap_or_else(|elapsed| Err(elapsed.into())) {
            // The layer was evicted meanwhile.
            Ok(_) if self.get_cache_id() != cache_id => {}
            Ok(file) => {
                store.counters.local_written_bytes.add(byte_count);
                self.set_local_file(file);
            }
            Err(error) => self.report_write_error(&error),
        }
    }

    pub(super) fn report_write_error(&self, error: &io::Error) {
        let store = &self.store;
        if store.scope.is_cancelled() || store.is_lease_expired() || is_disk_unavailable(error) {
            return;
        }
        tracing::warn!(layer = self.get_key(), %error, "cannot write a local layer file");
        store.counters.local_file_errors.add(1);
        if error.kind() == io::ErrorKind::StorageFull {
            store.disk_cache.evict_layers(self.descriptor.byte_count);
        }
    }

    /// Evicts the obsolete layer of this database whose file has the most similar size, if any, and
    /// returns that file unless a read is using it.
    fn take_reusable_file(&self) -> Option<UnusedFile> {
        let (clock_s, byte_count) =
            (self.store.disk_cache.get_clock_s(), self.descriptor.byte_count);
        let layers: Vec<_> =
            self.store.superseded_layers.lock().iter().filter_map(Weak::upgrade).collect();
        let layers = layers.iter().filter(|layer| {
            layer.is_obsolete(clock_s)
                && layer.has_local_file()
                && layer.get_byte_count() <= 2 * byte_count
        });
        let layer = layers.min_by_key(|layer| layer.get_byte_count().abs_diff(byte_count))?;
        layer.take_unused_file()
    }

    async fn create_local_file(
        self: &Arc<Self>,
        content: FileContent,
        reservation: Reservation,
        reusable_file: Option<UnusedFile>,
        priority: Priority,
    ) -> io::Result<LocalFile> {
        let store = &self.store;
        store.create_directory(priority).await?;
        let mut file = LocalFile::new_temporary(self, reservation);
        let path = file.path.with_extension("");
        let (disk, guard) = store.enter_disk(priority, "write file")?;
        match reusable_file {
            Some(reusable_file) => {
                // Dropping `reusable_file` unlinks its old name, which is harmless after the rename.
                disk.rename((*reusable_file).as_ref(), &file.path, guard).await?;
                drop(reusable_file);
                let (disk, guard) = store.enter_disk(priority, "write file")?;
                disk.overwrite_file(&file.path, content.list_pieces(), guard).await?;
            }
            None => disk.write_file(&file.path, content.list_pieces(), guard).await?,
        }
        let (disk, guard) = store.enter_disk(priority, "rename file")?;
        disk.rename(&file.path, &path, guard).await?;
        file.path = path;
        if !store.block_cache.has_free_space(self.descriptor.byte_count) {
            // Reads will need the file, and concurrent ones would each open it. They report a failure.
            let _ = file.open(priority).await;
        }
        Ok(file)
    }
}

impl LayerStore {
    /// Takes over the spare directory of this database, if any. Files that are not a complete
    /// copy of one of `layers` are removed.
    pub async fn adopt_spare_directory(self: &Arc<Self>, layers: &[Arc<Layer>]) {
        let disk_cache = &self.disk_cache;
        let Some(spare) = disk_cache.take_spare_directory(self.database_id) else { return };
        if let Err(error) = self.rename_directory(&spare).await {
            tracing::warn!(path = ?spare.path, %error, "cannot reuse a cache directory");
            disk_cache.defer_removal(spare.path, pagestore_lifecycle::Gate::new());
            return;
        }
        let mut layers: BTreeMap<_, _> = layers.iter().map(|l| (l.descriptor.name, l)).collect();
        for entry in &spare.files {
            let reservation = disk_cache.reserve_existing(entry.byte_count);
            let copy_id = self.process.allocate_id().sequence;
            let layer = ObjectName::parse(&entry.name)
                .filter(|_| !entry.name.ends_with(TEMPORARY_EXTENSION))
                .and_then(|name| layers.remove(&name))
                .filter(|layer| entry.byte_count >= layer.descriptor.byte_count);
            let file =
                LocalFile::new(self, layer, copy_id, self.directory.join(&entry.name), reservation);
            if let Some(layer) = layer {
                layer.set_local_file(file);
            }
        }
    }

    /// Succeeds once the gate is closed, because the file is then removed with its directory.
    async fn unlink_file(&self, path: &Path) -> io::Result<()> {
        let (disk, guard) = match self.enter_disk(Priority::Flush, "unlink file") {
            Err(_) if self.scope.get_gate().is_closed() => return Ok(()),
            result => result?,
        };
        match disk.remove_file(path, guard).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            outcome => outcome,
        }
    }

    async fn create_directory(&self, priority: Priority) -> io::Result<()> {
        // Set first, so that shutdown removes the directory even if this task is cancelled.
        self.has_directory.store(true, Ordering::Release);
        let (disk, guard) = self.enter_disk(priority, "create directory")?;
        disk.create_directory(&self.directory, guard).await
    }

    /// Merges `spare` into a directory that may have files already.
    async fn move_files(&self, spare: &SpareDirectory) -> io::Result<()> {
        self.create_directory(Priority::Handover).await?;
        for entry in &spare.files {
            let (disk, guard) = self.enter_disk(Priority::Handover, "rename file")?;
            disk.rename(&spare.path.join(&entry.name), &self.directory.join(&entry.name), guard)
                .await?;
        }
        self.disk_cache.defer_removal(spare.path.clone(), pagestore_lifecycle::Gate::new());
        Ok(())
    }

    async fn rename_directory(&self, spare: &SpareDirectory) -> io::Result<()> {
        if self.has_directory.swap(true, Ordering::AcqRel) {
            return timeout(WRITE_TIMEOUT, self.move_files(spare)).await?;
        }
        let (disk, guard) = self.enter_disk(Priority::Handover, "rename directory")?;
        timeout(WRITE_TIMEOUT, disk.rename(&spare.path, &self.directory, guard)).await?
    }
}
