//! Sees to it that a job gets each signal once.
//!
//! A terminal or a scheduler may signal `keel run` alone, or the job too, and a signal does not say which. Many programs
//! give up saving their state at a second one. So the job has a sibling in the same process group, the *witness*. A
//! signal that reached the witness has reached the job, and any other is passed on.

use std::io::{self, Read, Write};
use std::os::fd::AsFd;
use std::process::{ExitStatus, Stdio};
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::select_all;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::signal::{SigSet, SigmaskHow};
use nix::sys::signalfd::{SfdFlags, SignalFd};
use rustix::process::{Pid, Signal, getpgid, getpgrp, kill_process};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::{Child, Command};
use tokio::signal::unix::{Signal as Listener, SignalKind, signal};

/// The name under which this program is the witness. It lacks "keel", so that `pkill keel` passes it over.
pub const WITNESS: &str = "signal-witness";

/// The signals with which people and schedulers stop or warn a job.
const PASSED_ON: [Signal; 6] =
    [Signal::TERM, Signal::HUP, Signal::INT, Signal::QUIT, Signal::USR1, Signal::USR2];

/// How long a scheduler may take to signal a job's processes one by one.
const SPREAD: Duration = Duration::from_millis(50);

/// The witness forgets a signal that it is not asked about for so long. `keel run` cannot have got that one.
const MEMORY: Duration = Duration::from_secs(5);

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
    // Without a witness, every signal is passed on.
    let mut witness = start_witness().ok();
    let pass_on = async {
        loop {
            let signals = listeners.iter_mut().map(|(it, listener)| Box::pin(listener.recv().map(|_| *it)));
            let (received, ..) = select_all(signals).await;
            tokio::time::sleep(SPREAD).await;
            let has_it =
                ask(witness.as_mut(), received).await == Some(true) && getpgid(Some(id)) == Ok(getpgrp());
            if !has_it {
                _ = kill_process(id, received);
            }
        }
    };
    tokio::select! {
        status = job.wait() => status,
        never = pass_on => never,
    }
}

fn passed_on() -> nix::Result<SigSet> {
    PASSED_ON.iter().map(|it| nix::sys::signal::Signal::try_from(it.as_raw())).collect()
}

/// The witness inherits the signals blocked, so that none ends it while it starts.
fn start_witness() -> io::Result<Child> {
    let mut command = Command::new("/proc/self/exe");
    command
        .arg0(WITNESS)
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::null())
        .kill_on_drop(true);
    let mask = passed_on()?.thread_swap_mask(SigmaskHow::SIG_BLOCK)?;
    let witness = command.spawn();
    mask.thread_set_mask()?;
    witness
}

/// Whether the witness has got this signal too.
async fn ask(witness: Option<&mut Child>, signal: Signal) -> Option<bool> {
    let witness = witness?;
    witness.stdin.as_mut()?.write_u8(signal.as_raw() as u8).await.ok()?;
    Some(witness.stdout.as_mut()?.read_u8().await.ok()? == 1)
}

/// Answers each signal's number on its input with whether that signal has come, until the input ends.
pub fn witness() -> io::Result<()> {
    let (signals, mut input) = (SignalFd::with_flags(&passed_on()?, SfdFlags::SFD_NONBLOCK)?, io::stdin());
    let mut received = Vec::<(u32, Instant)>::new();
    loop {
        let mut sources = [input.as_fd(), signals.as_fd()].map(|it| PollFd::new(it, PollFlags::POLLIN));
        poll(&mut sources, PollTimeout::NONE)?;
        let (is_asked, mut number) = (sources[0].any() == Some(true), [0]);
        received.retain(|(_, when)| when.elapsed() < MEMORY);
        while let Some(signal) = signals.read_signal()? {
            received.push((signal.ssi_signo, Instant::now()));
        }
        if is_asked {
            input.read_exact(&mut number)?;
            let found = received.iter().position(|(signal, _)| *signal == u32::from(number[0]));
            io::stdout().write_all(&[found.map(|at| received.remove(at)).is_some().into()])?;
            io::stdout().flush()?;
        }
    }
}
