//! Makes PostgreSQL start a new timeline after a rewind, so that it reuses the name of no archived segment.
//!
//! PostgreSQL does so at the end of an archive recovery, and takes the first number without a history file. The
//! recovery's `restore_command` restores no WAL, but reports a history file for each number that any version of
//! the volume has used. Its settings are in `recovery.signal`, so they end with the recovery.
//!
//! PostgreSQL removes that file before `pg_control` has the new timeline. So a line in the settings file names
//! the former timeline, and each start repeats the request until `pg_control` has another one.

use std::path::Path;

use super::{
    control_file::ControlFile,
    settings_file::{read_file_prefix, read_settings, write_data_file, write_settings},
};
use crate::{
    file_system::{
        Outcome, Transaction,
        format::{InodeNumber, LineageRecord, RewindState},
    },
    storage::{RequestResult, Volume},
};

const SIGNAL_FILE: &[u8] = b"recovery.signal";
const STANDBY_SIGNAL_FILE: &[u8] = b"standby.signal";
const SIGNAL_HEADER: &str = "# pagestore: this starts a new timeline after a rewind of the volume.";
/// The former timeline follows it.
const INCLUDE_PREFIX: &str = "include_if_exists 'recovery.signal' # pagestore: ends timeline ";
/// PostgreSQL writes a history file under a name with this prefix, and renames it.
const TEMPORARY_FILE_PREFIX: &[u8] = b"xlogtemp.";

/// Call it in the transaction that renames `name` to `new_name`. A timeline thus counts before the archive can
/// have any of its files, and no unused number does: a restore from the archive stops at the first gap.
pub fn record_new_timeline(
    transaction: &mut Transaction<'_>,
    name: &[u8],
    new_name: &[u8],
) -> Outcome<()> {
    if name.starts_with(TEMPORARY_FILE_PREFIX)
        && let Some(Ok(digits)) = new_name.strip_suffix(b".history").map(str::from_utf8)
        && let Ok(timeline) = u32::from_str_radix(digits, 16)
    {
        raise_max_timeline(transaction, timeline)?;
    }
    Ok(())
}

fn raise_max_timeline(transaction: &mut Transaction<'_>, timeline: u32) -> Outcome<LineageRecord> {
    transaction.update_lineage_record(|it| it.max_timeline = it.max_timeline.max(timeline))
}

/// Returns whether the next start of PostgreSQL in `data_directory` begins a new timeline. `path` is the
/// absolute path of that directory.
pub async fn prepare_timeline(
    volume: &Volume,
    data_directory: InodeNumber,
    path: &Path,
) -> RequestResult<bool> {
    let new_timeline = volume.execute(|it| update_switch_request(it, data_directory)).await?;
    if let Some(timeline) = new_timeline {
        tracing::info!(
            "PostgreSQL in {} starts timeline {timeline}, because the volume was rewound",
            path.display()
        );
    }
    Ok(new_timeline.is_some())
}

/// Returns the new timeline, if one is requested.
fn update_switch_request(
    transaction: &mut Transaction<'_>,
    directory: InodeNumber,
) -> Outcome<Option<u64>> {
    let Some(control_file) = ControlFile::read(transaction, directory)? else { return Ok(None) };
    let timeline = control_file.get_timeline();
    // The data directory can have been copied into the volume.
    let LineageRecord { max_timeline, rewind_state, .. } =
        raise_max_timeline(transaction, timeline)?;
    if rewind_state == RewindState::Complete {
        return Ok(None);
    }
    let old_settings = read_settings(transaction, directory)?;
    let include_line = format!("{INCLUDE_PREFIX}{timeline}\n");
    let (include_lines, other_lines): (Vec<_>, Vec<_>) = old_settings
        .split_inclusive(|&byte| byte == b'\n')
        .partition(|line| line.starts_with(INCLUDE_PREFIX.as_bytes()));
    // An archive recovery refuses WAL of the minimal level, which cannot be archived either.
    let needs_switch = (rewind_state == RewindState::Rewound
        || include_lines.contains(&include_line.as_bytes()))
        && !control_file.has_minimal_wal_level()
        && !has_user_recovery(transaction, directory)?;
    let mut settings = other_lines.concat();
    if needs_switch {
        control_file.complete_earlier_switch(transaction)?;
        let content = format_recovery_settings(timeline, max_timeline);
        write_data_file(transaction, directory, SIGNAL_FILE, content.as_bytes())?;
        settings.extend(settings.last().filter(|&&byte| byte != b'\n').map(|_| b'\n'));
        settings.extend(include_line.as_bytes());
    }
    if settings != old_settings {
        write_settings(transaction, directory, &settings)?;
    }
    Ok(needs_switch.then_some(u64::from(max_timeline) + 1))
}

/// A standby or a restore follows the timelines of its own source.
fn has_user_recovery(transaction: &mut Transaction<'_>, directory: InodeNumber) -> Outcome<bool> {
    if transaction.find_entry(directory, STANDBY_SIGNAL_FILE)?.is_some() {
        return Ok(true);
    }
    Ok(transaction.find_entry(directory, SIGNAL_FILE)?.is_some()
        && !read_file_prefix(transaction, directory, SIGNAL_FILE)?
            .starts_with(SIGNAL_HEADER.as_bytes()))
}

/// Returns the `restore_command`, in which `%%` stands for `%`. It restores no WAL, because the archive has the
/// discarded one.
fn format_restore_command(timeline: u32, max_timeline: u32) -> String {
    let prefix = format!("pg_wal/{:08X}", u64::from(max_timeline) + 1);
    let position = "????????????????";
    // The segments of other timelines from the switch on are incomplete, and the archive can have others with
    // their names, so they are marked as archived. The new timeline's first segment has a copy of their valid
    // part. PostgreSQL requests a history file after it has created that one, and before it uses it.
    let mark_segments = format!(
        "set -- {prefix}{position}; test -e $1 && for f in pg_wal/????????{position}; do \
         s=pg_wal/archive_status/${{f#*/}}; test $f = $1 || test -e $s.ready || \
         test $((0x${{f#*/????????}})) -lt $((0x${{1#{prefix}}})) || : > $s.done; done"
    );
    let report_used_timeline = format!(
        "f=%f; n=${{f%%.history}}; test $n != $f && test $((0x$n)) -gt {timeline} && \
         test $((0x$n)) -le {max_timeline} && : > %p"
    );
    format!("{mark_segments}; {report_used_timeline}")
}

fn format_recovery_settings(timeline: u32, max_timeline: u32) -> String {
    let restore_command = format_restore_command(timeline, max_timeline);
    format!(
        "{SIGNAL_HEADER}
restore_command = '{restore_command}'
recovery_target_timeline = current
recovery_target = ''
recovery_target_lsn = ''
recovery_target_name = ''
recovery_target_time = ''
recovery_target_xid = ''
recovery_min_apply_delay = 0
archive_cleanup_command = ''
hot_standby = off
# The checkpoint at the end of the recovery would remove segments that are not archived yet.
wal_keep_size = 1000TB
# The signal reloads the settings, which no longer include this file.
recovery_end_command = 'read id < postmaster.pid; kill -HUP ${{id#-}}'
"
    )
}
