//! Recognizes the mounts of a volume, of its original and of their other copies, without a request to any.

use std::{path::Path, sync::OnceLock};

use super::{callers::format_guard_name, mount_point::identify_file, process_tree::list_ids};
use crate::{file_system::format::ROOT_INODE, process_status::read_process_status};

pub struct FamilyMounts<'a> {
    pub own_path: &'a Path,
    family_id: u32,
    /// The device id and the inode number of each root directory.
    root_ids: OnceLock<Vec<(u64, u64)>>,
}

impl<'a> FamilyMounts<'a> {
    pub fn new(own_path: &'a Path, family_id: u32) -> Self {
        Self { own_path, family_id, root_ids: OnceLock::new() }
    }

    /// Returns `false` for the mount of an unrelated volume, and for a bind mount of a subdirectory.
    pub fn is_root_directory(&self, path: &Path) -> bool {
        identify_file(path)
            .is_ok_and(|id| self.root_ids.get_or_init(|| self.list_root_ids()).contains(&id))
    }

    /// Each guard keeps its root directory open. That of this instance has not started yet.
    fn list_root_ids(&self) -> Vec<(u64, u64)> {
        let guard_name = format_guard_name(self.family_id);
        let is_guard = |&id: &i32| read_process_status(id).is_ok_and(|it| it.name == guard_name);
        let descriptor_paths = list_ids("/proc").filter(is_guard).flat_map(|id| {
            list_ids(&format!("/proc/{id}/fd"))
                .map(move |number| format!("/proc/{id}/fd/{number}").into())
        });
        (descriptor_paths.chain([self.own_path.to_owned()]))
            .filter_map(|path| identify_file(&path).ok())
            .filter(|id| id.1 == u64::from(ROOT_INODE))
            .collect()
    }
}
