//! The compiled functions that have led to a call. Python's own stack does not show them.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ffi::{CStr, c_int, c_void};
use std::ptr::null_mut;

use pyo3::prelude::*;

const MOST_CALLERS: usize = 4096;

thread_local! {
    /// To name an address, the C library searches all of its library's symbols.
    static SYMBOLS: RefCell<BTreeMap<*mut c_void, Option<String>>> = const { RefCell::new(BTreeMap::new()) };
}

/// The symbols of the functions on this thread's stack, nearest first, as far as their libraries export them.
#[pyfunction]
#[expect(unsafe_code, reason = "only the C library lists the stack without reading each library's file")]
pub fn compiled_callers() -> Vec<String> {
    let mut addresses = vec![null_mut(); MOST_CALLERS];
    // SAFETY: the vector has room for that many.
    let count = unsafe { libc::backtrace(addresses.as_mut_ptr(), MOST_CALLERS as c_int) };
    SYMBOLS.with_borrow_mut(|symbols| {
        let name = |address| symbols.entry(address).or_insert_with(|| symbol_at(address)).clone();
        addresses.into_iter().take(count as usize).filter_map(name).collect()
    })
}

#[expect(unsafe_code, reason = "only the C library names a function without reading its whole file")]
fn symbol_at(address: *mut c_void) -> Option<String> {
    // SAFETY: the structure is only pointers, which may be null. A name lasts while its function is on the stack.
    unsafe {
        let mut found = std::mem::zeroed::<libc::Dl_info>();
        (libc::dladdr(address, &mut found) != 0 && !found.dli_sname.is_null())
            .then(|| CStr::from_ptr(found.dli_sname).to_string_lossy().into_owned())
    }
}
