//! Lets the command of a copy write only to its mount and a few other paths. The kernel enforces that with
//! Landlock, so it holds for each path that the copy has inherited, in whichever file and format.

use std::{
    env,
    fs::{self, Permissions},
    io,
    os::{
        fd::{AsFd, OwnedFd},
        unix::fs::{PermissionsExt, chown},
    },
    path::{Path, PathBuf},
    process::Command,
};

use landlock::{
    ABI, AccessFs, BitFlags, CompatLevel, Compatible, PathBeneath, Ruleset, RulesetAttr,
    RulesetCreated, RulesetCreatedAttr, make_bitflags,
};
use nix::unistd::{User, geteuid};
use rustix::fs::{FileType, Mode, OFlags, fstat, open};
use tempfile::TempDir;

use crate::{Result, VolumeError, storage::TemporaryDirectory};

/// That of Linux 6.2. Earlier ones do not restrict `truncate`, with which PostgreSQL drops a table.
const REQUIRED_ABI: ABI = ABI::V3;

const FILE_ACCESS: BitFlags<AccessFs> = make_bitflags!(AccessFs::{WriteFile | Truncate});
/// Block devices are missing, because InnoDB can keep a tablespace on one.
const SYSTEM_FILES: [&str; 7] =
    ["/dev/null", "/dev/zero", "/dev/full", "/dev/tty", "/dev/ptmx", "/dev/pts", "/proc"];
/// The engines keep their shared memory, sockets and lock files here, but no directories.
const RUNTIME_DIRECTORIES: [&str; 4] =
    ["/dev/shm", "/var/run/postgresql", "/var/run/mysqld", "/var/run/mariadb"];
const RUNTIME_ACCESS: BitFlags<AccessFs> =
    make_bitflags!(AccessFs::{WriteFile | Truncate | MakeReg | MakeSock | RemoveFile});

/// The canonical paths that the user lets a copy change.
pub struct WritablePaths(Vec<PathBuf>);

impl WritablePaths {
    /// `paths` must exist. Call it before the mount, which this process must not access.
    pub fn resolve(paths: &[PathBuf]) -> Result<Self> {
        let resolve_path = |path: &PathBuf| {
            let action = format!("use --allow-write {}", path.display());
            path.canonicalize().map_err(VolumeError::wrap_io(action))
        };
        paths.iter().map(resolve_path).collect::<Result<_>>().map(Self)
    }

    fn is_unrestricted(&self) -> bool {
        self.0.iter().any(|path| path == Path::new("/"))
    }

    /// Fails if the kernel cannot confine a copy to these paths.
    pub fn check_support(&self) -> Result<()> {
        if self.is_unrestricted() || create_ruleset().is_ok() {
            return Ok(());
        }
        Err(VolumeError::InvalidArgument(
            "it is a copy, whose command could change the files of its original, and preventing that needs \
             Landlock of Linux 6.2 or later; if this machine has none of the original's files, pass \
             `--allow-write /`"
                .to_owned(),
        ))
    }

    /// Makes `guard` confine its command. Returns the command's `TMPDIR`, which must outlive it.
    pub fn configure_guard(
        mut self,
        guard: &mut Command,
        mount_point: &Path,
        temporary_directory: &TemporaryDirectory,
        user: Option<&User>,
    ) -> io::Result<Option<TempDir>> {
        if self.is_unrestricted() {
            return Ok(None);
        }
        // The shared directory can have files of the original.
        let directory = tempfile::Builder::new()
            .prefix("pagestore-copy-")
            .permissions(Permissions::from_mode(0o700))
            .tempdir_in(temporary_directory.get_path()?)?;
        if let Some(user) = user {
            chown(&directory, Some(user.uid.as_raw()), None)?;
        } else if geteuid().is_root() {
            // The command can become another user, as `mariadbd --user` does.
            fs::set_permissions(&directory, Permissions::from_mode(0o1777))?;
        }
        if !temporary_directory.is_tmpdir_on_volume {
            guard.env("TMPDIR", directory.path());
        }
        tracing::info!(
            "this volume is a copy, so its command can write only to its mount, its own TMPDIR, {} and \
             the paths of --allow-write",
            RUNTIME_DIRECTORIES.join(", ")
        );
        self.0.extend([mount_point, directory.path()].map(Path::to_owned));
        for (index, path) in self.0.iter().enumerate() {
            guard.env(format_path_variable(index), path);
        }
        Ok(Some(directory))
    }
}

/// The guard gets each writable path in a variable of its own, because a path can contain any separator.
fn format_path_variable(index: usize) -> String {
    format!("VOLUME_GUARD_WRITABLE_PATH_{index}")
}

fn create_ruleset() -> io::Result<RulesetCreated> {
    let ruleset = Ruleset::default().set_compatibility(CompatLevel::HardRequirement);
    let ruleset = ruleset.handle_access(AccessFs::from_write(REQUIRED_ABI));
    ruleset.and_then(Ruleset::create).map_err(io::Error::other)
}

fn open_path(path: &Path) -> io::Result<OwnedFd> {
    Ok(open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?)
}

fn get_file_type(descriptor: impl AsFd) -> io::Result<FileType> {
    Ok(FileType::from_raw_mode(fstat(descriptor)?.st_mode))
}

/// Confines this process, which is about to execute `command`, if the supervisor has requested that.
pub fn confine_process(command: &mut Command) -> io::Result<()> {
    let mut rules = Vec::new();
    for variable in (0..).map(format_path_variable) {
        let Some(path) = env::var_os(&variable) else { break };
        command.env_remove(variable);
        let descriptor = open_path(path.as_ref())?;
        let is_directory = get_file_type(&descriptor)? == FileType::Directory;
        let access = if is_directory { AccessFs::from_write(REQUIRED_ABI) } else { FILE_ACCESS };
        rules.push((descriptor, access));
    }
    if rules.is_empty() {
        return Ok(());
    }
    for (paths, access) in
        [(&SYSTEM_FILES[..], FILE_ACCESS), (&RUNTIME_DIRECTORIES, RUNTIME_ACCESS)]
    {
        rules.extend(paths.iter().filter_map(|it| Some((open_path(it.as_ref()).ok()?, access))));
    }
    // A write to `/dev/stdout` opens the file again. Pipes and sockets need no rule.
    for descriptor in [io::stdout().as_fd(), io::stderr().as_fd()] {
        if matches!(get_file_type(descriptor)?, FileType::RegularFile | FileType::CharacterDevice) {
            rules.push((descriptor.try_clone_to_owned()?, FILE_ACCESS));
        }
    }
    let mut ruleset = create_ruleset()?;
    for (descriptor, access) in rules {
        ruleset =
            ruleset.add_rule(PathBeneath::new(descriptor, access)).map_err(io::Error::other)?;
    }
    // With privileges, Landlock need not disable set-user-ID programs.
    let ruleset = ruleset.no_new_privs(!geteuid().is_root());
    ruleset.restrict_self().map(drop).map_err(io::Error::other)
}
