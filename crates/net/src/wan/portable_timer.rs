//! Stands in for the timer of arrivals on other systems than Linux. The lab does not run there.

use std::io;
use std::sync::Arc;
use std::time::Instant;

pub(crate) struct Timer;

impl Timer {
    pub fn start() -> io::Result<Arc<Self>> {
        Ok(Arc::new(Self))
    }

    pub async fn sleep_until(&self, due: Instant) {
        crate::sleep_until(due).await;
    }
}
