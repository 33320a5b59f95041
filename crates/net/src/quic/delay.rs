//! A congestion control that reads only delay. It ignores stray losses, and never pauses to measure the path.

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn::congestion::{Controller, ControllerFactory};
use quinn_proto::RttEstimator;

use super::{CONNECTION_WINDOW_BYTES, FIRST_WINDOW_BYTES};

/// A round trip that is this much longer than the quickest shows a queue.
const QUEUEING: Duration = Duration::from_millis(25);
const LEAST_WINDOW_BYTES: u64 = 64 * 1024;

pub(super) struct Factory;

#[derive(Clone)]
struct ByDelay {
    window: u64,
}

impl ControllerFactory for Factory {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        Box::new(ByDelay { window: FIRST_WINDOW_BYTES })
    }
}

impl Controller for ByDelay {
    /// In one round trip the window doubles if it is full and there is no queue, or loses a quarter if there is one.
    fn on_ack(&mut self, _: Instant, _: Instant, bytes: u64, is_app_limited: bool, rtt: &RttEstimator) {
        if rtt.get() > rtt.min() + QUEUEING {
            self.window = self.window.saturating_sub(bytes / 4).max(LEAST_WINDOW_BYTES);
        } else if !is_app_limited {
            self.window = (self.window + bytes).min(CONNECTION_WINDOW_BYTES.into());
        }
    }

    fn on_congestion_event(&mut self, _: Instant, _: Instant, is_persistent: bool, lost_bytes: u64) {
        let left = if is_persistent { 0 } else { self.window.saturating_sub(lost_bytes) };
        self.window = left.max(LEAST_WINDOW_BYTES);
    }

    fn on_mtu_update(&mut self, _: u16) {}

    fn window(&self) -> u64 {
        self.window
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        FIRST_WINDOW_BYTES
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
