//! The CPU time, memory and network traffic that a process has used.

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::formats::run_info::Resources;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    cpu_s: f64,
    memory_bytes: u64,
    threads: u64,
    connections: u64,
    sent_bytes: u64,
}

impl Usage {
    pub fn now(sent_bytes: u64, connections: u64) -> Self {
        let cpu = clock_gettime(ClockId::ProcessCPUTime);
        let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
        Self {
            cpu_s: cpu.tv_sec as f64 + cpu.tv_nsec as f64 / 1e9,
            memory_bytes: 1024 * figure(&status, "VmRSS:"),
            threads: figure(&status, "Threads:"),
            connections,
            sent_bytes,
        }
    }

    /// The CPU time and the bytes sent since `earlier`. Memory, threads and connections keep their present values.
    pub fn since(self, earlier: Self) -> Self {
        Self { cpu_s: self.cpu_s - earlier.cpu_s, sent_bytes: self.sent_bytes - earlier.sent_bytes, ..self }
    }

    pub fn add_to(self, total: &mut Resources) {
        total.cpu_s += self.cpu_s;
        total.sent_bytes += self.sent_bytes;
        total.peak_memory_bytes = total.peak_memory_bytes.max(self.memory_bytes);
        total.peak_threads = total.peak_threads.max(self.threads);
        total.peak_connections = total.peak_connections.max(self.connections);
    }
}

/// The most bytes that a process has had resident. 0 once it has ended.
pub fn peak_memory(process: u32) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{process}/status")).unwrap_or_default();
    1024 * figure(&status, "VmHWM:")
}

/// The number after a label in a process's status, or 0.
fn figure(status: &str, label: &str) -> u64 {
    let rest = status.lines().find_map(|line| line.strip_prefix(label));
    rest.and_then(|rest| rest.split_whitespace().next()?.parse().ok()).unwrap_or(0)
}
