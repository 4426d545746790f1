//! Reports the rollbacks that keep a `SHARED` lock. The VFS gets no call for one that has only read its file.
//!
//! During a transaction, a function of this module takes the place of the application's rollback hook, and
//! calls it. The hook's argument stays the application's, because `sqlite3_rollback_hook` returns it.
//! Each observed connection therefore needs a function of its own.

use std::{
    ffi::c_void,
    ptr,
    sync::atomic::{
        AtomicPtr,
        Ordering::{Acquire, Relaxed, Release},
    },
};

use crate::interface::{Connection, ffi};

const ROW_LENGTH: usize = 32;
/// The rollbacks of further concurrent transactions of a process are not observed.
const SLOT_COUNT: usize = ROW_LENGTH * ROW_LENGTH;

/// Each is null, or belongs to a [`RollbackObserver`].
static SLOTS: [AtomicPtr<Target>; SLOT_COUNT] =
    [const { AtomicPtr::new(ptr::null_mut()) }; SLOT_COUNT];

macro_rules! declare_hooks {
    ($($index:literal)*) => {
        static HOOKS: [[ffi::RollbackHook; ROW_LENGTH]; ROW_LENGTH] = [$(list_hooks::<$index>()),*];

        const fn list_hooks<const ROW: usize>() -> [ffi::RollbackHook; ROW_LENGTH] {
            [$(run_hook::<ROW, $index>),*]
        }
    };
}
declare_hooks!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28 29 30 31);

#[derive(Clone, Copy)]
struct Target {
    connection: Connection,
    handle_rollback: fn(Connection),
    application_hook: Option<ffi::RollbackHook>,
}

/// Restores the application's hook when it is dropped, which must happen in a callback of its connection.
pub struct RollbackObserver {
    index: usize,
}

impl Connection {
    /// Calls `handle_rollback` after each rollback, once the virtual tables have closed their blob handles.
    /// That ends if the application sets a hook.
    pub fn observe_rollbacks(self, handle_rollback: fn(Self)) -> Option<RollbackObserver> {
        let field = self.get_rollback_hook_field()?;
        // SAFETY: the calling thread is using the connection.
        let application_hook = unsafe { field.read() };
        let connection = self.without_file();
        let target =
            Box::into_raw(Box::new(Target { connection, handle_rollback, application_hook }));
        let claim_slot = |slot: &AtomicPtr<Target>| {
            slot.load(Relaxed).is_null()
                && slot.compare_exchange(ptr::null_mut(), target, Acquire, Relaxed).is_ok()
        };
        let Some(index) = SLOTS.iter().position(claim_slot) else {
            // SAFETY: no slot has the pointer.
            drop(unsafe { Box::from_raw(target) });
            return None;
        };
        // SAFETY: as for the read.
        unsafe { field.write(Some(HOOKS.as_flattened()[index])) };
        Some(RollbackObserver { index })
    }
}

impl Drop for RollbackObserver {
    fn drop(&mut self) {
        let own_hook = HOOKS.as_flattened()[self.index];
        // SAFETY: the slot has the pointer of `observe_rollbacks`, and the calling thread is using the connection.
        unsafe {
            let target = Box::from_raw(SLOTS[self.index].swap(ptr::null_mut(), Release));
            if let Some(field) = target.connection.get_rollback_hook_field()
                && field.read().is_some_and(|hook| ptr::fn_addr_eq(hook, own_hook))
            {
                field.write(target.application_hook);
            }
        }
    }
}

unsafe extern "C" fn run_hook<const ROW: usize, const COLUMN: usize>(argument: *mut c_void) {
    // SAFETY: SQLite calls this function only while its observer exists.
    unsafe { run_target(ROW * ROW_LENGTH + COLUMN, argument) }
}

/// # Safety
///
/// The slot `index` must belong to the connection that is rolling back, whose hook has `argument`.
#[inline(never)]
unsafe fn run_target(index: usize, argument: *mut c_void) {
    // SAFETY: guaranteed by the caller.
    unsafe {
        let Target { connection, handle_rollback, application_hook } = *SLOTS[index].load(Relaxed);
        connection.host.run_callback(ffi::SQLITE_OK, || {
            handle_rollback(connection);
            Ok(ffi::SQLITE_OK)
        });
        if let Some(hook) = application_hook {
            hook(argument);
        }
    }
}
