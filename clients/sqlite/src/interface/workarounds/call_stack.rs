//! Finds out which function of SQLite has led to the current callback.

use std::{
    ffi::{CStr, c_int, c_void},
    mem, ptr,
};

use crate::interface::host::copy_string;

/// Covers the frames of this library and of SQLite's parser, in a debug build too.
const MAX_FRAME_COUNT: usize = 64;
const CONTINUE_UNWINDING: c_int = 0;
const STOP_UNWINDING: c_int = 4;

type FrameVisitor = unsafe extern "C" fn(*mut c_void, *mut c_void) -> c_int;

// The standard library links the system's unwinder.
unsafe extern "C" {
    fn _Unwind_Backtrace(visit_frame: FrameVisitor, argument: *mut c_void) -> c_int;
    fn _Unwind_GetRegionStart(context: *mut c_void) -> usize;
}

/// Returns whether the function at `function_address` is running on this thread.
pub fn has_caller(function_address: usize) -> bool {
    list_callers().contains(&function_address)
}

/// Like [`has_caller`], for a function that its library or executable exports as `name`.
pub fn has_exported_caller(name: &CStr) -> bool {
    list_callers().into_iter().filter_map(describe_address).any(|symbol| {
        // SAFETY: the name is null or NUL-terminated.
        !symbol.dli_sname.is_null() && unsafe { CStr::from_ptr(symbol.dli_sname) } == name
    })
}

/// Like [`has_caller`], for any function of a library whose path contains `text`.
pub fn has_caller_in_object(text: &str) -> bool {
    list_callers().into_iter().filter_map(find_object_path).any(|path| path.contains(text))
}

/// Returns the path of the library or executable that contains `address`.
pub fn find_object_path(address: usize) -> Option<String> {
    // SAFETY: the path is null or NUL-terminated.
    unsafe { copy_string(describe_address(address)?.dli_fname) }
}

fn describe_address(address: usize) -> Option<libc::Dl_info> {
    // SAFETY: `dladdr` accepts any address.
    unsafe {
        let mut symbol = mem::zeroed();
        (libc::dladdr(ptr::without_provenance(address), &mut symbol) != 0).then_some(symbol)
    }
}

/// The list ends at the first frame without unwind information.
fn list_callers() -> Vec<usize> {
    unsafe extern "C" fn record_frame(context: *mut c_void, argument: *mut c_void) -> c_int {
        // SAFETY: the unwinder passes a valid context, and `argument` is the vector below.
        let (addresses, address) =
            unsafe { (&mut *argument.cast::<Vec<usize>>(), _Unwind_GetRegionStart(context)) };
        addresses.push(address);
        if addresses.len() < MAX_FRAME_COUNT { CONTINUE_UNWINDING } else { STOP_UNWINDING }
    }
    let mut addresses = Vec::<usize>::with_capacity(MAX_FRAME_COUNT);
    // SAFETY: the vector outlives the call.
    unsafe { _Unwind_Backtrace(record_frame, ptr::from_mut(&mut addresses).cast()) };
    addresses
}
