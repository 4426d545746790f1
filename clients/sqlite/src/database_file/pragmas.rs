//! The pragmas that the VFS answers, refuses or takes note of.

use std::sync::atomic::Ordering::Relaxed;

use pagestore_client::Lsn;
use pagestore_session::Credentials;

use super::DatabaseFile;
use crate::{
    error::{Error, Result},
    failpoint::arm_failpoint,
    interface::get_last_error,
    options::parse_value,
    sql_text::{contains_text, starts_with_keyword},
    virtual_file::PragmaResult,
};

/// The pragmas whose results change.
const STATE_PRAGMAS: [&str; 6] = [
    "pagestore_check_commit",
    "pagestore_commit_lsn",
    "pagestore_is_writing",
    "pagestore_last_error",
    "pagestore_lsn",
    "pagestore_rollback_state",
];

impl DatabaseFile {
    pub(super) fn answer_pragma(
        &mut self,
        name: &str,
        argument: Option<&str>,
    ) -> Result<PragmaResult> {
        match (name, argument) {
            ("pagestore_lsn", None) => {
                if !self.has_confirmed_snapshot {
                    self.select_snapshot()?;
                }
                self.connection_state.has_prepared_pragma.store(true, Relaxed);
                let lsn = self.reader.as_ref().map_or(Lsn::ZERO, |reader| reader.snapshot.lsn);
                return Ok(PragmaResult::Value(self.commit_lsn.unwrap_or(lsn).to_string()));
            }
            // Release 0.5.0 told drivers to pass that argument, which no longer has an effect.
            ("pagestore_commit_lsn", None | Some("schema")) => {
                self.connection_state.has_prepared_pragma.store(true, Relaxed);
                return Ok(PragmaResult::Value(self.last_commit_lsn.to_string()));
            }
            ("min_lsn" | "pagestore_min_lsn", Some(lsn)) => {
                self.advance_to_lsn(Lsn(parse_value(name, lsn)?))?;
                return Ok(PragmaResult::Value("ok".to_owned()));
            }
            ("pagestore_last_error", None) => {
                self.connection_state.has_prepared_pragma.store(true, Relaxed);
                return Ok(PragmaResult::Value(get_last_error()));
            }
            ("pagestore_check_commit", None) => {
                self.connection_state.has_prepared_pragma.store(true, Relaxed);
                self.connection_state.take_unreported_failure()?;
                self.rekey.check_failure()?;
                return Ok(PragmaResult::Value("ok".to_owned()));
            }
            ("pagestore_is_writing", None) => {
                self.connection_state.has_prepared_pragma.store(true, Relaxed);
                let is_writing = self.connection_state.has_write_transaction();
                return Ok(PragmaResult::Value(u8::from(is_writing).to_string()));
            }
            ("pagestore_rollback_state", None | Some("0")) => {
                if argument.is_some() {
                    self.connection_state.acknowledge_rollback();
                }
                self.connection_state.has_prepared_pragma.store(true, Relaxed);
                return Ok(PragmaResult::Value(
                    self.connection_state.get_rollback_state().to_string(),
                ));
            }
            ("pagestore_token", Some(token)) => {
                let credentials =
                    Credentials { token: token.to_owned(), ..self.locator.credentials.clone() };
                self.set_credentials(credentials.clone())?;
                self.options.credentials.token = Some(token.to_owned());
                if self.is_main {
                    self.connection_state.set_credentials(credentials);
                }
                // SQLite names the column after the value, and drivers refuse a column without a name.
                return Ok(PragmaResult::Value("ok".to_owned()));
            }
            ("pagestore_failpoint", Some(count)) if cfg!(debug_assertions) => {
                let remaining_count = arm_failpoint(parse_value(name, count)?);
                return Ok(PragmaResult::Value(remaining_count.to_string()));
            }
            _ if name.starts_with("pagestore_") => {
                let usage = if argument.is_some() { "with" } else { "without" };
                let message = format!("there is no PRAGMA {name} {usage} an argument");
                return Err(Error::InvalidOption(message));
            }
            ("locking_mode", Some(mode)) if mode.eq_ignore_ascii_case("exclusive") => {
                return Err(Error::ExclusiveLocking);
            }
            // Without a transaction, the `SHARED` lock follows and makes the copy.
            ("page_count", None)
                if self.read_transaction.is_some()
                    && self.connection.is_preparing_unchecked_serialize() =>
            {
                self.inherit_credentials()?;
                self.copy_snapshot_for_serialize()?;
            }
            ("key" | "hexkey" | "textkey" | "rekey" | "hexrekey" | "textrekey", Some(key))
                if !key.is_empty() && !self.is_main && self.connection.ignores_keys() =>
            {
                return Err(Error::IgnoredKey);
            }
            ("rekey" | "hexrekey" | "textrekey", Some(key)) => {
                return Ok(self.wrap_rekey_pragma(name, key));
            }
            // SQLCipher would open the path with the default VFS, and find an empty local file.
            ("cipher_migrate", None) => {
                return Err(Error::Unsupported(
                    "PRAGMA cipher_migrate is not supported; open the database with PRAGMA \
                     cipher_compatibility, and copy it with sqlcipher_export()",
                ));
            }
            // SQLCipher reads the whole file without a lock.
            ("cipher_integrity_check", None) if self.read_transaction.is_none() => {
                self.select_snapshot()?;
            }
            ("journal_mode", Some(mode)) => self.connection_state.record_journal_mode(mode),
            _ => {}
        }
        Ok(PragmaResult::NotHandled)
    }

    /// Makes every later transaction see `min_lsn`. No state is needed for that, because a transaction
    /// never starts before the latest snapshot that the process knows.
    pub(super) fn advance_to_lsn(&mut self, min_lsn: Lsn) -> Result<()> {
        if min_lsn == Lsn::ZERO {
            return Ok(());
        }
        self.inherit_credentials()?;
        if self.reader.is_none() && !self.options.has_fixed_version() {
            self.look_up_database()?;
        }
        let lsn = match &self.reader {
            None => Lsn::ZERO,
            Some(reader) if self.options.has_fixed_version() => reader.snapshot.lsn,
            Some(reader) if reader.database.get_latest_snapshot().lsn >= min_lsn => return Ok(()),
            Some(reader) => self.run_request(reader.database.clone().confirm_snapshot())?.lsn,
        };
        if lsn < min_lsn {
            let message = format!("min_lsn {min_lsn} is above the database's LSN {lsn}");
            return Err(Error::InvalidOption(message));
        }
        Ok(())
    }

    /// SQLite evaluates a pragma when it is prepared, so this follows each change of the results.
    pub(super) fn expire_prepared_pragmas(&mut self) {
        if self.connection_state.has_prepared_pragma.swap(false, Relaxed) {
            self.connection.expire_unused_pragmas(|sql| {
                starts_with_keyword(sql, "pragma")
                    && !sql.contains(&b'(')
                    && STATE_PRAGMAS.iter().any(|name| contains_text(sql, name))
            });
        }
    }
}
