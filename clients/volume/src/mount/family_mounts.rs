//! Recognizes the mounts of a volume, of its original and of their other copies, without a request to any.

use std::{path::Path, sync::OnceLock};

use rustc_hash::FxHashMap;

use super::{
    callers::{GUARD_NAME_PREFIX, format_guard_name},
    mount_point::identify_file,
    process_tree::list_ids,
};
use crate::{file_system::format::ROOT_INODE, process_status::read_process_status};

pub struct FamilyMounts<'a> {
    pub own_path: &'a Path,
    family_id: u32,
    /// Whether a mount belongs to the family, by its device id. It lacks those without a visible guard.
    memberships: OnceLock<FxHashMap<u64, bool>>,
}

fn find_root_device(path: &Path) -> Option<u64> {
    identify_file(path).ok().filter(|id| id.1 == u64::from(ROOT_INODE)).map(|id| id.0)
}

impl<'a> FamilyMounts<'a> {
    pub fn new(own_path: &'a Path, family_id: u32) -> Self {
        Self { own_path, family_id, memberships: OnceLock::new() }
    }

    /// Returns whether `path` below the volume at `mount_point` stands for the same path of this volume, if that
    /// exists. It does not in an unrelated volume, or in a bind mount of a subdirectory.
    pub fn has_same_path(&self, mount_point: &Path, path: &Path) -> bool {
        find_root_device(mount_point).is_some_and(|device_id| {
            let is_member =
                self.memberships.get_or_init(|| self.find_memberships()).get(&device_id);
            // The original can have crashed. But every volume has a root directory, so that is no evidence.
            is_member.copied().unwrap_or(path.file_name().is_some())
        })
    }

    /// Each guard keeps its root directory open. That of this instance has not started yet.
    fn find_memberships(&self) -> FxHashMap<u64, bool> {
        let (guard_name, mut memberships) =
            (format_guard_name(self.family_id), FxHashMap::default());
        for id in list_ids("/proc") {
            if let Ok(status) = read_process_status(id)
                && status.name.starts_with(GUARD_NAME_PREFIX)
            {
                let device_ids = list_ids(&format!("/proc/{id}/fd")).filter_map(|number| {
                    find_root_device(format!("/proc/{id}/fd/{number}").as_ref())
                });
                memberships.extend(device_ids.map(|it| (it, status.name == guard_name)));
            }
        }
        memberships.extend(find_root_device(self.own_path).map(|it| (it, true)));
        memberships
    }
}
