//! Gives a generator thread an allocator arena of its own.
//!
//! The executable has one jemalloc arena, which suits a server. Generator threads allocate a large
//! receive buffer for every few responses, and would spend a quarter of their time on its lock.

use std::{ffi::c_uint, ptr::null_mut};

use tikv_jemalloc_sys::mallctl;

/// If this fails the thread keeps the shared arena, which is only slower.
pub(super) fn use_private_arena() {
    // A thread's memory grows with its samples and any backlog, and the fault of a huge page would
    // delay its arrivals by milliseconds. It applies to the process; nodes undo it at their start.
    let _ = rustix::thread::disable_transparent_huge_pages(true);
    let (mut index, mut size): (c_uint, _) = (0, size_of::<c_uint>());
    let value = (&raw mut index).cast();
    // SAFETY: both settings have the type `unsigned`, and `value` points to one of `size` bytes.
    unsafe {
        if mallctl(c"arenas.create".as_ptr(), value, &mut size, null_mut(), 0) == 0 {
            mallctl(c"thread.arena".as_ptr(), null_mut(), null_mut(), value, size);
        }
    }
}
