//! The compiled functions that have led to a call. Python's own stack does not show them.

use std::ffi::{CStr, c_int};
use std::ptr::null_mut;

use pyo3::prelude::*;

const MOST_CALLERS: usize = 48;

/// The symbols of the nearest functions on this thread's stack, as far as their libraries export them.
#[pyfunction]
#[expect(unsafe_code, reason = "only the C library names a function without reading its whole file")]
pub fn compiled_callers() -> Vec<String> {
    let mut addresses = [null_mut(); MOST_CALLERS];
    // SAFETY: the array has room for that many.
    let count = unsafe { libc::backtrace(addresses.as_mut_ptr(), MOST_CALLERS as c_int) };
    // SAFETY: the structure is only pointers, which may be null. A name lasts while its function is on the stack.
    let symbol = |address| unsafe {
        let mut found = std::mem::zeroed::<libc::Dl_info>();
        (libc::dladdr(address, &mut found) != 0 && !found.dli_sname.is_null())
            .then(|| CStr::from_ptr(found.dli_sname).to_string_lossy().into_owned())
    };
    addresses.into_iter().take(count as usize).filter_map(|address| symbol(address.cast_const())).collect()
}
