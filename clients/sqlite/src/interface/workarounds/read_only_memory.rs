//! Makes a constant of another library writable for a moment.

use std::{
    ffi::{c_int, c_void},
    io,
    ops::Range,
    ptr, slice,
};

/// Each page that has been made writable, and the protection that it gets back when this is dropped.
pub struct WritableRange(Vec<(Range<usize>, c_int)>);

impl WritableRange {
    /// # Safety
    ///
    /// `pointer` must lead to a static structure.
    pub unsafe fn new<T>(pointer: *mut T) -> io::Result<Self> {
        let (mut range, page_size) = (Self(Vec::new()), get_page_size());
        let first_address = pointer.addr() / page_size * page_size;
        for address in (first_address..pointer.addr() + size_of::<T>()).step_by(page_size) {
            let mut search = (address.max(pointer.addr()), libc::PROT_WRITE);
            // SAFETY: the callback gets `search`, which outlives the call.
            unsafe { libc::dl_iterate_phdr(Some(find_protection), (&raw mut search).cast()) };
            let (page, protection) = (address..address + page_size, search.1);
            if protection & libc::PROT_WRITE == 0 {
                set_protection(&page, protection | libc::PROT_WRITE)?;
                range.0.push((page, protection));
            }
        }
        Ok(range)
    }
}

impl Drop for WritableRange {
    fn drop(&mut self) {
        for (page, protection) in &self.0 {
            // A page that stays writable still works.
            let _ = set_protection(page, *protection);
        }
    }
}

fn get_page_size() -> usize {
    // SAFETY: the call has no precondition.
    unsafe { libc::sysconf(libc::_SC_PAGESIZE) as usize }
}

fn set_protection(page: &Range<usize>, protection: c_int) -> io::Result<()> {
    // SAFETY: `protection` includes all that the loader has given to the page.
    match unsafe { libc::mprotect(ptr::without_provenance_mut(page.start), page.len(), protection) }
    {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// `argument` has an address, and gets its protection if `object` contains it.
unsafe extern "C" fn find_protection(
    object: *mut libc::dl_phdr_info,
    _: usize,
    argument: *mut c_void,
) -> c_int {
    // SAFETY: the loader passes a valid object, and `argument` comes from `WritableRange::new`.
    let (object, (address, protection)) =
        unsafe { (&*object, &mut *argument.cast::<(usize, c_int)>()) };
    // SAFETY: the object has that many segments.
    let segments = unsafe { slice::from_raw_parts(object.dlpi_phdr, object.dlpi_phnum.into()) };
    // The loader protects relocated constants only up to the last page boundary.
    let find_segment = |kind, alignment: usize| {
        segments.iter().find(|segment| {
            let start = object.dlpi_addr.wrapping_add(segment.p_vaddr) as usize;
            let end = (start + segment.p_memsz as usize) / alignment * alignment;
            segment.p_type == kind && (start..end).contains(address)
        })
    };
    let Some(segment) = find_segment(libc::PT_LOAD, 1) else { return 0 };
    let is_constant = find_segment(libc::PT_GNU_RELRO, get_page_size()).is_some();
    *protection = libc::PROT_READ;
    if segment.p_flags & libc::PF_W != 0 && !is_constant {
        *protection |= libc::PROT_WRITE;
    }
    if segment.p_flags & libc::PF_X != 0 {
        *protection |= libc::PROT_EXEC;
    }
    1
}
