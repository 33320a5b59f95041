//! Asks the kernel to run a thread sooner once it wakes, and for less long at a time. Its share of a core stays the same.
//!
//! Where cores are short, a woken thread otherwise waits until the running one has had its 3 ms. A vote passes two such
//! threads in each phase. Linux takes the hint from 6.12 on, and it needs no privilege.

use std::time::Duration;

/// Threads that this one starts inherit the hint.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "neither libc nor rustix wraps sched_setattr")]
pub fn take_short_turns(turn: Duration) {
    let Ok(sched_nice) = rustix::process::getpriority_process(None) else { return };
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: 0,
        sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
        sched_nice,
        sched_priority: 0,
        sched_runtime: turn.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel reads `size` bytes of `attributes`, which outlives the call. A refusal changes nothing.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}

#[cfg(not(target_os = "linux"))]
pub fn take_short_turns(_: Duration) {}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use rustix::process::{getpriority_process, setpriority_process};

    use super::*;

    #[test]
    fn the_operators_priority_is_kept() {
        setpriority_process(None, 19).unwrap();
        take_short_turns(Duration::from_millis(1));
        assert_eq!(getpriority_process(None), Ok(19));
    }
}
