//! Stamps, which let the lab's delay run from the moment at which a frame was written, however late it is read.
//!
//! A dialer that stamps says so in its greeting. Every later frame, in both directions, is then followed by a reading
//! of the machine's monotonic clock. Only the lab makes a process stamp, and a server without a [`Wan`](super::Wan)
//! refuses that greeting. So links in service carry no stamp, and trust none.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::LinkError;

pub(crate) const STAMP_BYTES: usize = 8;

static IS_STAMPING: AtomicBool = AtomicBool::new(false);

/// When the monotonic clock read zero. A thread that is interrupted between its two readings finds a later time, so this
/// is the earliest of several tries.
static ZERO: LazyLock<Instant> = LazyLock::new(|| {
    let tries = std::iter::repeat_with(monotonic_now).map(|since| Instant::now() - since);
    tries.take(8).min().expect("there are tries")
});

/// For the lab: the endpoints that this process makes from now on stamp their frames. Every server that they dial
/// must be on this machine, and have a [`Wan`](super::Wan).
pub fn stamp_frames() {
    IS_STAMPING.store(true, Relaxed);
}

pub(crate) fn is_stamping() -> bool {
    IS_STAMPING.load(Relaxed)
}

/// From a dialer, the time at which the frame was written. To a dialer, the time at which it arrives.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Stamp(pub [u8; STAMP_BYTES]);

impl Stamp {
    pub fn after(wait: Duration) -> Self {
        Self(((monotonic_now() + wait).as_nanos() as u64).to_le_bytes())
    }

    pub async fn read(reader: &mut (impl AsyncRead + Unpin)) -> Result<Self, LinkError> {
        Ok(Self(reader.read_u64_le().await?.to_le_bytes()))
    }

    pub fn instant(self) -> Instant {
        *ZERO + Duration::from_nanos(u64::from_le_bytes(self.0))
    }
}

/// The monotonic clock, which is the same in every process of a machine.
pub fn monotonic_now() -> Duration {
    clock_gettime(ClockId::Monotonic).try_into().expect("the monotonic clock is not negative")
}
