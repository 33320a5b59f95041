//! Sees to it that a job gets each signal once.
//!
//! A terminal or a scheduler may signal `keel run` alone, or the job too, and a signal does not say which. Many programs
//! give up saving their state at a second one. So the job has a sibling in the same process group, the *witness*. A
//! signal that reached the witness has reached the job, and any other is passed on.

use std::process::{ExitStatus, Stdio};
use std::time::{Duration, Instant};
use std::{fs, io};

use futures_util::FutureExt;
use futures_util::future::select_all;
use nix::sys::signal::{SigSet, SigmaskHow};
use rustix::process::{Pid, Signal, getpgid, getpgrp, kill_process};
use tokio::process::{Child, Command};
use tokio::signal::unix::{Signal as Listener, SignalKind, signal};
use tokio::time::{sleep, timeout};

/// The signals with which people and schedulers stop or warn a job.
const PASSED_ON: [Signal; 6] =
    [Signal::TERM, Signal::HUP, Signal::INT, Signal::QUIT, Signal::USR1, Signal::USR2];

/// How long a scheduler may take to signal a job's processes one by one.
const SPREAD: Duration = Duration::from_millis(50);

/// The witness forgets a signal that it is not asked about for so long. `keel run` cannot have got that one.
const MEMORY: Duration = Duration::from_secs(1);

/// A signal that is ignored, as under `nohup`, is left so. The job then ignores it too.
pub fn listen() -> io::Result<Vec<(Signal, Listener)>> {
    let heeded = PASSED_ON.into_iter().filter(|it| *it == Signal::TERM || !super::stop::is_ignored(*it));
    heeded.map(|it| Ok((it, signal(SignalKind::from_raw(it.as_raw()))?))).collect()
}

/// Waits for the job, which can so go on saving after it has been told to stop.
pub async fn pass_signals_on(
    mut job: Child,
    mut listeners: Vec<(Signal, Listener)>,
) -> io::Result<ExitStatus> {
    let id = job.id().and_then(|id| Pid::from_raw(id as i32)).expect("nobody has waited for the job");
    let mut witness = Witness { process: Witness::start(), received: Vec::new() };
    let pass_on = async {
        loop {
            let signals = listeners.iter_mut().map(|(_, listener)| Box::pin(listener.recv()));
            let Ok(which) = timeout(MEMORY, select_all(signals).map(|(_, which, _)| which)).await else {
                witness.look();
                continue;
            };
            let (received, listener) = &mut listeners[which];
            sleep(SPREAD).await;
            // `timeout` signals its child, and at once that child's group. Without Keel the two would merge.
            _ = listener.recv().now_or_never();
            let has_it = witness.got(*received) && getpgid(Some(id)) == Ok(getpgrp());
            if !has_it {
                _ = kill_process(id, *received);
            }
        }
    };
    tokio::select! {
        status = job.wait() => status,
        never = pass_on => never,
    }
}

struct Witness {
    /// Without it, every signal is passed on.
    process: Option<Child>,
    received: Vec<(Signal, Instant)>,
}

impl Witness {
    /// A process that has the signals blocked, so that they stay pending. It ends with its input.
    ///
    /// ⚠ It is another program than this one, or whoever signals all that run `keel` would reach it and not the job.
    fn start() -> Option<Child> {
        let blocked = SigSet::from_iter(PASSED_ON.iter().flat_map(|it| it.as_raw().try_into()));
        let mut command = Command::new("cat");
        command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).kill_on_drop(true);
        let mask = blocked.thread_swap_mask(SigmaskHow::SIG_BLOCK).ok()?;
        let process = command.spawn().ok();
        mask.thread_set_mask().expect("a former mask is valid");
        process
    }

    /// Whether the witness has just got this signal. It says so once.
    fn got(&mut self, signal: Signal) -> bool {
        self.look();
        self.received.extract_if(.., |(it, _)| *it == signal).count() > 0
    }

    /// Notes the pending signals. Nothing can clear those, so the process is then replaced.
    fn look(&mut self) {
        self.received.retain(|(_, when)| when.elapsed() < MEMORY);
        if pending(self.process.as_ref()).next().is_some() {
            let old = std::mem::replace(&mut self.process, Self::start());
            self.received.extend(pending(old.as_ref()).map(|signal| (signal, Instant::now())));
        }
    }
}

fn pending(process: Option<&Child>) -> impl Iterator<Item = Signal> {
    let read = || {
        let status = fs::read_to_string(format!("/proc/{}/status", process?.id()?)).ok()?;
        u64::from_str_radix(status.lines().find_map(|line| line.strip_prefix("ShdPnd:"))?.trim(), 16).ok()
    };
    let mask = read().unwrap_or_default();
    PASSED_ON.into_iter().filter(move |signal| mask >> (signal.as_raw() - 1) & 1 == 1)
}
