//! Notices that credential files have changed.
//!
//! It compares contents, so it works however a file is replaced: in place, by a rename or through a
//! symbolic link. It has its own thread, so a blocked read delays no request.

use std::{fs, path::PathBuf, thread, time::Duration};

use pagestore_types::ApiError;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// `None` stands for a file that cannot be read.
type Contents = Vec<Option<Vec<u8>>>;

pub(crate) struct FileWatcher {
    paths: Vec<PathBuf>,
    reported_contents: Contents,
    previous_contents: Contents,
    /// The last reload has failed for a reason that can end without a change of the files.
    is_retrying: bool,
}

impl FileWatcher {
    /// Must be called before the files are first loaded, so that no change is missed.
    pub fn new(paths: Vec<PathBuf>) -> Self {
        // A pipe can be read only once.
        let paths = if paths.iter().all(|path| path.is_file()) { paths } else { Vec::new() };
        let contents = read_files(&paths);
        Self {
            paths,
            reported_contents: contents.clone(),
            previous_contents: contents,
            is_retrying: false,
        }
    }

    /// Reports each change once, when two consecutive polls agree, so a partial write is skipped.
    fn poll_change(&mut self) -> bool {
        let contents = read_files(&self.paths);
        let has_changed = contents == self.previous_contents && contents != self.reported_contents;
        if has_changed {
            self.reported_contents.clone_from(&contents);
        }
        self.previous_contents = contents;
        has_changed
    }

    /// Reloads after a change or a retryable error. Returns the outcome, unless a retry has failed.
    fn poll_reload(
        &mut self,
        reload: impl FnOnce() -> Result<(), ApiError>,
    ) -> Option<Result<(), ApiError>> {
        let has_changed = self.poll_change();
        let is_retry = self.is_retrying && self.previous_contents == self.reported_contents;
        let outcome = (has_changed || is_retry).then(reload)?;
        self.is_retrying = outcome.as_ref().is_err_and(ApiError::is_retryable);
        (has_changed || !self.is_retrying).then_some(outcome)
    }

    /// Calls `reload` after each change, until the process exits.
    pub fn start_thread(
        mut self,
        description: &'static str,
        reload: impl Fn() -> Result<(), ApiError> + Send + 'static,
    ) -> Result<(), ApiError> {
        if self.paths.is_empty() {
            return Ok(());
        }
        let watch_files = move || {
            loop {
                thread::sleep(POLL_INTERVAL);
                match self.poll_reload(&reload) {
                    Some(Ok(())) => tracing::info!(target: "audit", "reloaded the {description}"),
                    Some(Err(error)) => tracing::error!(
                        error = error.message,
                        "cannot reload the {description}; the previous ones stay in use"
                    ),
                    None => {}
                }
            }
        };
        let thread = thread::Builder::new().name("file-watcher".into()).spawn(watch_files);
        thread.map(drop).map_err(|error| {
            ApiError::unavailable(format!("cannot watch the {description}: {error}"))
        })
    }
}

fn read_files(paths: &[PathBuf]) -> Contents {
    paths.iter().map(|path| fs::read(path).ok()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_is_reported_once_and_only_when_it_is_stable() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut watcher = FileWatcher::new(vec![file.path().into()]);
        let reports = ["", "par", "partial", "partial", "partial"].map(|content| {
            fs::write(&file, content).unwrap();
            watcher.poll_change()
        });
        assert_eq!(reports, [false, false, false, true, false]);
    }

    #[test]
    fn a_retryable_error_is_reported_once_and_retried_until_the_reload_succeeds() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut watcher = FileWatcher::new(vec![file.path().into()]);
        fs::write(&file, "not valid yet").unwrap();
        let error = Err(ApiError::unavailable("not valid yet"));
        let reports = [error.clone(), error.clone(), error.clone(), Ok(()), Ok(())]
            .map(|outcome| watcher.poll_reload(|| outcome));
        assert_eq!(reports, [None, Some(error), None, Some(Ok(())), None]);
    }
}
