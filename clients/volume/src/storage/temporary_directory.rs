//! The directory of the instance's lock file and of a past version's changes.

use std::{
    env, io,
    path::{self, Path, PathBuf},
};

const DEFAULT_PATH: &str = "/tmp";

pub struct TemporaryDirectory {
    /// It has no symbolic links, and does not lead into the mount.
    path: Option<PathBuf>,
    pub is_tmpdir_on_volume: bool,
}

impl TemporaryDirectory {
    /// Selects `TMPDIR`, or the default if that is on the volume. `mount_point` is canonical, and must not
    /// be mounted yet.
    pub fn select(mount_point: &Path) -> Self {
        let is_outside = |path: &PathBuf| !path.starts_with(mount_point);
        let paths = [env::temp_dir(), DEFAULT_PATH.into()].map(|path| resolve_path(&path));
        let is_tmpdir_on_volume = paths[0].as_ref().is_some_and(|path| !is_outside(path));
        let path = paths.into_iter().flatten().find(is_outside);
        Self { path: path.and_then(|it| it.canonicalize().ok()), is_tmpdir_on_volume }
    }

    pub fn get_path(&self) -> io::Result<&Path> {
        let message = "TMPDIR is not an existing directory outside the mount point";
        self.path.as_deref().ok_or_else(|| io::Error::other(message))
    }
}

/// Resolves the symbolic links in the part of `path` that exists.
fn resolve_path(path: &Path) -> Option<PathBuf> {
    let path = path::absolute(path).ok()?;
    path.ancestors()
        .find_map(|base| Some(base.canonicalize().ok()?.join(path.strip_prefix(base).ok()?)))
}
