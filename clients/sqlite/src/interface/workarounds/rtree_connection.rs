//! Fails the connection of an R-tree with auxiliary columns whose statistics could not be read.
//!
//! Earlier versions of SQLite overwrite that error with the result of preparing an `UPDATE` of those columns,
//! and keep the table without its other statements. Only an authorizer runs in between.

use std::{
    ffi::{CStr, c_char, c_int, c_void},
    ptr,
};

use super::connection_layout::AuthorizerFields;
use crate::interface::{Connection, ffi, host::create_c_string};

struct ReplacedAuthorizer {
    connection: Connection,
    authorizer: AuthorizerFields,
}

impl Connection {
    /// Is called when the statistics query fails. It wraps the authorizer until its first call after that query.
    pub fn fail_rtree_connection(self) {
        let Some(fields) = self.get_authorizer_fields() else { return };
        if !self.list_running_statements().any(|(sql, _)| self.has_auxiliary_column(sql)) {
            return;
        }
        // SAFETY: the calling thread is using the connection.
        unsafe {
            let authorizer = fields.read();
            // SQLite clears the function while it resolves a view, and then restores only that field.
            if authorizer.function.is_none() && !authorizer.argument.is_null() {
                return;
            }
            let replaced = ReplacedAuthorizer { connection: self.without_file(), authorizer };
            let argument = Box::into_raw(Box::new(replaced)).cast();
            fields.write(AuthorizerFields { function: Some(authorize_action), argument });
        }
    }

    /// Returns whether `sql` is the statistics query of such an R-tree.
    fn has_auxiliary_column(self, sql: &[u8]) -> bool {
        let sql = String::from_utf8_lossy(sql);
        let names = sql.strip_prefix("SELECT stat FROM '").and_then(|rest| rest.strip_suffix('\''));
        let Some(names) = names.and_then(|it| it.split_once("'.sqlite_stat1 WHERE tbl = '")) else {
            return false;
        };
        let [schema, table] = [names.0, names.1].map(|it| create_c_string(&it.replace("''", "'")));
        let (text, flag) = (ptr::null_mut(), ptr::null_mut());
        // SAFETY: the names are NUL-terminated, and each output may be null. The R-tree has loaded the schema.
        let result_code = unsafe {
            self.host.api.table_column_metadata()(
                self.pointer,
                schema.as_ptr(),
                table.as_ptr(),
                c"a0".as_ptr(),
                text,
                text,
                flag,
                flag,
                flag,
            )
        };
        result_code == ffi::SQLITE_OK
    }
}

unsafe extern "C" fn authorize_action(
    argument: *mut c_void,
    action: c_int,
    table: *const c_char,
    column: *const c_char,
    schema: *const c_char,
    trigger: *const c_char,
) -> c_int {
    // SAFETY: `argument` comes from `fail_rtree_connection`, and an `UPDATE` names its table.
    unsafe {
        let ReplacedAuthorizer { connection, authorizer } = *argument.cast();
        if let Some(fields) = connection.get_authorizer_fields()
            && !connection.is_connecting_rtree()
        {
            fields.write(authorizer);
            drop(Box::from_raw(argument.cast::<ReplacedAuthorizer>()));
            if action == ffi::SQLITE_UPDATE && CStr::from_ptr(table).to_bytes().ends_with(b"_rowid")
            {
                // The statement then has the result code of later versions, unless the function is denied.
                return if connection.fail_allocation() {
                    ffi::SQLITE_OK
                } else {
                    ffi::SQLITE_DENY
                };
            }
        }
        authorizer.function.map_or(ffi::SQLITE_OK, |function| {
            function(authorizer.argument, action, table, column, schema, trigger)
        })
    }
}
