//! Makes PostgreSQL start a new timeline after a rewind, so that it reuses the name of no archived segment.
//!
//! PostgreSQL does so at the end of an archive recovery, and takes the first number without a history file. The
//! recovery's `restore_command` restores no WAL, but reports a history file for each number that any version of
//! the volume has used. Its settings are in `recovery.signal`, so they end with the recovery.
//!
//! PostgreSQL removes that file before `pg_control` has the new timeline. So a line in the settings file names
//! the former timeline, and each lookup of the signal file finds it until `pg_control` has another one. No archive
//! recovery starts without that lookup, so it also checks that nothing overrides the file's settings.

use std::path::Path;

use super::{
    control_file::ControlFile,
    settings_file::{
        LOCK_FILE, read_file_prefix, read_regular_file, read_settings, write_data_file,
        write_settings,
    },
};
use crate::{
    VolumeError,
    file_system::{
        Outcome, Transaction,
        format::{InodeNumber, LineageRecord, RewindState},
    },
    storage::{RequestResult, Volume},
};

pub const SIGNAL_FILE: &[u8] = b"recovery.signal";
const STANDBY_SIGNAL_FILE: &[u8] = b"standby.signal";
/// PostgreSQL writes its command line into it, before it looks for the signal files.
const OPTIONS_FILE: &[u8] = b"postmaster.opts";
// The former timeline follows each of these.
const SIGNAL_PREFIX: &str = "# pagestore: after a rewind of the volume, this ends timeline ";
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
    let lines = old_settings.split_inclusive(|&byte| byte == b'\n');
    let mut settings =
        Vec::from_iter(lines.filter(|it| !it.starts_with(INCLUDE_PREFIX.as_bytes()))).concat();
    // An archive recovery refuses WAL of the minimal level, which cannot be archived either.
    let needs_switch = (rewind_state == RewindState::Rewound
        || has_switch_request(transaction, directory, timeline)?)
        && !control_file.has_minimal_wal_level()
        && !has_user_recovery(transaction, directory)?;
    if needs_switch {
        control_file.complete_earlier_switch(transaction)?;
        let content = format_recovery_settings(timeline, max_timeline);
        write_data_file(transaction, directory, SIGNAL_FILE, content.as_bytes())?;
        settings.extend(settings.last().filter(|&&byte| byte != b'\n').map(|_| b'\n'));
        settings.extend(format!("{INCLUDE_PREFIX}{timeline}\n").as_bytes());
    } else {
        remove_own_signal_file(transaction, directory)?;
    }
    if settings != old_settings {
        write_settings(transaction, directory, &settings)?;
    }
    Ok(needs_switch.then_some(u64::from(max_timeline) + 1))
}

/// Call it before each lookup of [`SIGNAL_FILE`] in `directory`. It changes no existing file, whose content the
/// kernel may have cached. After the inner error, PostgreSQL must not continue.
pub fn refresh_signal_file(
    transaction: &mut Transaction<'_>,
    directory: InodeNumber,
) -> Outcome<Result<(), VolumeError>> {
    let LineageRecord { max_timeline, rewind_state, .. } =
        transaction.update_lineage_record(|_| ())?;
    if rewind_state == RewindState::Complete || has_user_recovery(transaction, directory)? {
        return Ok(Ok(()));
    }
    let Some(control_file) = ControlFile::read(transaction, directory)? else { return Ok(Ok(())) };
    let timeline = control_file.get_timeline();
    if !has_switch_request(transaction, directory, timeline)? {
        return remove_own_signal_file(transaction, directory).map(Ok);
    }
    let content = format_recovery_settings(timeline, max_timeline);
    if transaction.find_entry(directory, SIGNAL_FILE)?.is_none() {
        write_data_file(transaction, directory, SIGNAL_FILE, content.as_bytes())?;
    }
    // Without the lock file, the options are those of an earlier start.
    if transaction.find_entry(directory, LOCK_FILE)?.is_none() {
        return Ok(Ok(()));
    }
    let options = read_regular_file(transaction, directory, OPTIONS_FILE, u64::MAX)?;
    let settings = read_settings(transaction, directory)?;
    let [options, settings] = [&options, &settings].map(|it| String::from_utf8_lossy(it));
    Ok(check_precedence(&content, &options, &settings).map_err(|cause| {
        VolumeError::InvalidArgument(format!(
            "PostgreSQL cannot start its new timeline after the rewind, because {cause}; its data is \
             unchanged, so start it once without that"
        ))
    }))
}

/// Fails unless PostgreSQL uses each setting of `signal_content`. Only its `options`, and the lines of `settings`
/// after the one that includes the signal file, take precedence.
fn check_precedence(signal_content: &str, options: &str, settings: &str) -> Result<(), String> {
    let Some((_, later_settings)) = settings.rsplit_once(INCLUDE_PREFIX) else {
        return Err("the line of pagestore was removed from postgresql.auto.conf".to_owned());
    };
    let names = signal_content.lines().filter_map(|line| Some(line.split_once(" = ")?.0));
    for (text, source) in [
        (options, "an option of its command"),
        (later_settings, "a new line of postgresql.auto.conf"),
    ] {
        let text = text.to_ascii_lowercase().replace('-', "_");
        let words = text.split(|it: char| !it.is_ascii_alphanumeric() && it != '_');
        // A name can follow `--` or `-c` directly.
        if let Some(name) = names.clone().find(|name| words.clone().any(|it| it.ends_with(name))) {
            return Err(format!("{source} sets {name}"));
        }
    }
    Ok(())
}

/// Returns whether either file requests the end of `timeline`. PostgreSQL removes one, and a script that
/// generates the settings can replace the other.
fn has_switch_request(
    transaction: &mut Transaction<'_>,
    directory: InodeNumber,
    timeline: u32,
) -> Outcome<bool> {
    let has_line = |content: Vec<u8>, prefix: &str| {
        let expected_line = format!("{prefix}{timeline}");
        content.split(|&byte| byte == b'\n').any(|line| line == expected_line.as_bytes())
    };
    Ok(has_line(read_settings(transaction, directory)?, INCLUDE_PREFIX)
        || has_line(read_file_prefix(transaction, directory, SIGNAL_FILE)?, SIGNAL_PREFIX))
}

fn has_own_signal_file(transaction: &mut Transaction<'_>, directory: InodeNumber) -> Outcome<bool> {
    Ok(read_file_prefix(transaction, directory, SIGNAL_FILE)?.starts_with(SIGNAL_PREFIX.as_bytes()))
}

fn remove_own_signal_file(
    transaction: &mut Transaction<'_>,
    directory: InodeNumber,
) -> Outcome<()> {
    if has_own_signal_file(transaction, directory)? {
        transaction.remove_file(directory, SIGNAL_FILE, false)?;
    }
    Ok(())
}

/// A standby or a restore follows the timelines of its own source.
fn has_user_recovery(transaction: &mut Transaction<'_>, directory: InodeNumber) -> Outcome<bool> {
    if transaction.find_entry(directory, STANDBY_SIGNAL_FILE)?.is_some() {
        return Ok(true);
    }
    Ok(transaction.find_entry(directory, SIGNAL_FILE)?.is_some()
        && !has_own_signal_file(transaction, directory)?)
}

/// Returns the `restore_command`, in which `%%` stands for `%`. It restores no WAL, because the archive has the
/// discarded one.
fn format_restore_command(timeline: u32, max_timeline: u32) -> String {
    let (segments, position) = (format!("pg_wal/{}", "?".repeat(24)), "?".repeat(16));
    // The segments of other timelines from the switch on are incomplete, and the archive can have others with
    // their names, so they are marked as archived. The new timeline's first segment has a copy of their valid
    // part. PostgreSQL requests a history file after it has created that one, and before it uses it.
    // The new timeline is the last one, because a postmaster that repeats the recovery still has this command.
    let mark_segments = format!(
        "for f in {segments}; do t=${{f%%{position}}}; done; set -- ${{t}}{position}; \
         test $((0x${{t#*/}})) -gt {max_timeline} && for f in {segments}; do \
         s=pg_wal/archive_status/${{f#*/}}; test $f = $1 || test -e $s.ready || \
         test $((0x${{f#*/????????}})) -lt $((0x${{1#$t}})) || : > $s.done; done"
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
        "{SIGNAL_PREFIX}{timeline}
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_later_setting_with_a_name_of_the_signal_file_is_an_override() {
        let check = |options: &str, later_settings: &str| {
            let settings = format!("restore_command = false\n{INCLUDE_PREFIX}1\n{later_settings}");
            check_precedence(&format_recovery_settings(1, 1), options, &settings)
        };
        for text in [
            r#"postgres "-c" "restore_command=cp a b""#,
            r#"postgres "-crestore_command=false""#,
            r#"postgres "--Restore-Command=false""#,
            "restore_command 'false'\n",
        ] {
            for result in [check(text, ""), check("", text)] {
                assert!(result.unwrap_err().ends_with("sets restore_command"), "{text}");
            }
        }
        let text = r#"postgres "-D" "data" "--hot_standby_feedback=on" "--archive_command=true""#;
        assert_eq!(check(text, text), Ok(()));
    }
}
