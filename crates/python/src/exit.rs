//! The exit code of a program that has dropped a file without saving it.

use std::ffi::{c_int, c_void};
use std::ptr::null_mut;
use std::sync::Once;
use std::sync::atomic::{AtomicIsize, Ordering};

use pyo3::prelude::*;

static UNSAVED: AtomicIsize = AtomicIsize::new(0);

/// Changes the count of unsaved files, and returns it. If any is left in the end, this process exits with 1 in place
/// of 0. Python has no way to do that which lets the interpreter finish first, and close the program's other files.
#[pyfunction]
#[expect(unsafe_code, reason = "only C's `on_exit` is told the exit code")]
pub fn count_unsaved(change: isize) -> isize {
    unsafe extern "C" {
        fn on_exit(handler: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
    }
    extern "C" fn fail(code: c_int, process: *mut c_void) {
        // A child of a fork inherits the handler, and has lost nothing.
        if code == 0 && process as usize == std::process::id() as usize && UNSAVED.load(Ordering::Relaxed) > 0
        {
            let words = "keel: a file was never closed, and so was not saved; exiting with 1\n";
            // SAFETY: a null stream means all streams, the text is that long, and the last call only ends the process.
            unsafe {
                libc::fflush(null_mut());
                libc::write(libc::STDERR_FILENO, words.as_ptr().cast(), words.len());
                libc::_exit(1);
            }
        }
    }
    static ONCE: Once = Once::new();
    // SAFETY: Python never unloads this library, and the handler takes its argument for a number.
    ONCE.call_once(|| _ = unsafe { on_exit(fail, std::process::id() as usize as *mut c_void) });
    UNSAVED.fetch_add(change, Ordering::Relaxed) + change
}
