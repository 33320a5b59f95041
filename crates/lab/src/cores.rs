//! Divides a busy machine's cores between its sites, or between the servers and the load.
//!
//! Real sites have machines of their own. Here hundreds of threads that wake each other share one kernel, which
//! may queue them on a few cores for 100 ms while others idle. So while the machine is busy, each site is pinned
//! to a range of cores, in proportion to what it has lately used. While the machine is not busy, nothing is
//! pinned.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::OnceLock;
use std::time::Duration;
use std::{fs, thread};

use parking_lot::Mutex;
use rustix::process::Pid;
use rustix::thread::{CpuSet, gettid, sched_getaffinity, sched_setaffinity};

const PERIOD: Duration = Duration::from_millis(500);

/// The machine counts as busy once this share of its cores is in use.
const BUSY: f64 = 0.4;

/// The ranges stay as they are until a fair border between two sites has moved by this many cores.
const DRIFT: f64 = 0.6;

static TASKS: Mutex<BTreeMap<Task, TaskState>> = Mutex::new(BTreeMap::new());

/// Set once the servers are kept apart from the load.
static SERVER_CORES: OnceLock<Vec<usize>> = OnceLock::new();

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Task {
    Process(i32),
    Thread(i32),
}

struct TaskState {
    site: usize,
    cpu_ticks: u64,
    /// The cores that the task is pinned to. `None` until it is first pinned.
    cores: Option<Range<usize>>,
}

/// Charges a process or a thread to its site, and keeps it on the site's cores, until this is dropped.
pub struct CpuAccount(Task);

impl CpuAccount {
    pub fn process(site: usize, id: u32) -> Self {
        let task = Task::Process(id.cast_signed());
        if let Some(cores) = SERVER_CORES.get() {
            task.pin_to(cores);
        }
        Self::new(site, task)
    }

    pub fn this_thread(site: usize) -> Self {
        Self::new(site, Task::Thread(gettid().as_raw_pid()))
    }

    fn new(site: usize, task: Task) -> Self {
        TASKS.lock().insert(task, TaskState { site, cpu_ticks: 0, cores: None });
        Self(task)
    }
}

impl Drop for CpuAccount {
    fn drop(&mut self) {
        TASKS.lock().remove(&self.0);
    }
}

/// The cores that this thread may use.
pub fn allowed() -> std::io::Result<Vec<usize>> {
    let allowed = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)).collect())
}

/// Pins the servers to the first `count` of the [`allowed`] cores, and this process to the others. That holds for the
/// servers and threads that start later too.
pub fn keep_apart(count: usize) -> std::io::Result<()> {
    let mut cores = allowed()?;
    Task::Process(std::process::id().cast_signed()).pin_to(&cores.split_off(count));
    let (cores, tasks) = (SERVER_CORES.get_or_init(|| cores), TASKS.lock());
    tasks.keys().filter(|task| matches!(task, Task::Process(_))).for_each(|server| server.pin_to(cores));
    Ok(())
}

/// Starts a thread that divides between the sites the cores that this process may use.
pub fn share_out(sites: usize) -> std::io::Result<()> {
    let cores = allowed()?;
    let ticks_a_core = rustix::param::clock_ticks_per_second() as f64 * PERIOD.as_secs_f64();
    let mut shares = Shares::new(sites, cores.len());
    let keep_sharing = move || {
        loop {
            thread::sleep(PERIOD);
            let mut tasks = TASKS.lock();
            let mut used = vec![0.0; sites];
            for (task, state) in tasks.iter_mut() {
                let ticks = task.cpu_ticks().unwrap_or(state.cpu_ticks);
                used[state.site] += ticks.saturating_sub(state.cpu_ticks) as f64 / ticks_a_core;
                state.cpu_ticks = ticks;
            }
            shares.observe(&used);
            for (task, state) in tasks.iter_mut() {
                let run = shares.cores_of(state.site);
                if state.cores.replace(run.clone()) != Some(run.clone()) {
                    task.pin_to(&cores[run]);
                }
            }
        }
    };
    thread::Builder::new().name("cores".into()).spawn(keep_sharing).map(drop)
}

impl Task {
    fn cpu_ticks(self) -> Option<u64> {
        let stat = fs::read_to_string(match self {
            Self::Process(id) => format!("/proc/{id}/stat"),
            Self::Thread(id) => format!("/proc/self/task/{id}/stat"),
        });
        // The ticks in user mode and in the kernel are the 12th and 13th fields after the name.
        stat.ok()?.rsplit(") ").next()?.split(' ').skip(11).take(2).map(|it| it.parse::<u64>().ok()).sum()
    }

    /// Pins the task's threads to these cores. Errors are ignored, since a thread may have ended meanwhile.
    fn pin_to(self, cores: &[usize]) {
        let mut set = CpuSet::new();
        cores.iter().for_each(|core| set.set(*core));
        let threads: Vec<i32> = match self {
            Self::Thread(id) => vec![id],
            Self::Process(id) => {
                let tasks = fs::read_dir(format!("/proc/{id}/task")).into_iter().flatten().flatten();
                tasks.filter_map(|task| task.file_name().to_str()?.parse().ok()).collect()
            }
        };
        for thread in threads.into_iter().filter_map(Pid::from_raw) {
            sched_setaffinity(Some(thread), &set).ok();
        }
    }
}

struct Shares {
    cores: usize,
    /// How many cores each site has lately used.
    used: Vec<f64>,
    /// Where each site's share begins, and where the last ends. Empty while the machine is not busy.
    borders: Vec<f64>,
}

impl Shares {
    fn new(sites: usize, cores: usize) -> Self {
        Self { cores, used: vec![0.0; sites], borders: Vec::new() }
    }

    fn observe(&mut self, used: &[f64]) {
        self.used.iter_mut().zip(used).for_each(|(lately, now)| *lately = (*lately + now) / 2.0);
        let (total, cores) = (self.used.iter().sum::<f64>(), self.cores as f64);
        if total < BUSY * cores {
            return self.borders.clear();
        }
        let before = |site: usize| self.used[..site].iter().sum::<f64>() * cores / total;
        let fair: Vec<f64> = (0..=self.used.len()).map(before).collect();
        if self.borders.is_empty() || fair.iter().zip(&self.borders).any(|(a, b)| (a - b).abs() > DRIFT) {
            self.borders = fair;
        }
    }

    /// The site's range of cores. Neighbouring sites share the core on their border, and even an idle site has one
    /// core.
    fn cores_of(&self, site: usize) -> Range<usize> {
        let Some(&[from, to]) = self.borders.get(site..=site + 1) else { return 0..self.cores };
        let start = (from as usize).min(self.cores - 1);
        start..(to.ceil() as usize).clamp(start + 1, self.cores)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn runs(used: [f64; 3]) -> [Range<usize>; 3] {
        let mut shares = Shares::new(3, 12);
        (0..10).for_each(|_| shares.observe(&used));
        [0, 1, 2].map(|site| shares.cores_of(site))
    }

    #[test]
    fn a_busy_machine_is_shared_by_use_and_an_idle_one_not_at_all() {
        assert_eq!(runs([5.0, 3.0, 0.0]), [0..8, 7..12, 11..12]);
        assert_eq!(runs([1.0, 2.0, 0.0]), [0..12, 0..12, 0..12]);
    }
}
