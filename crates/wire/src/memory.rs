//! How much memory a decoded message takes. That can be many times its size on the wire, since an item of a list may
//! be a few bytes there and a large structure here. So budgets for messages that wait count this figure.

use std::io;

use borsh::BorshSerialize;

use crate::Message;

/// What one field is taken to need besides its bytes. Every item of a list has a field or more, and none is much
/// larger in memory than this allows for.
const FIELD_BYTES: usize = 48;

/// Adds up the fields of an encoding, of which each is one write.
struct Estimate(usize);

impl io::Write for Estimate {
    #[inline]
    fn write(&mut self, field: &[u8]) -> io::Result<usize> {
        self.write_all(field).map(|()| field.len())
    }

    #[inline]
    fn write_all(&mut self, field: &[u8]) -> io::Result<()> {
        self.0 += FIELD_BYTES + field.len();
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// An estimate of the memory that a decoded message or a part of one takes, which errs on the high side.
pub fn memory_bytes(decoded: &impl BorshSerialize) -> usize {
    let mut estimate = Estimate(0);
    decoded.serialize(&mut estimate).map_or(usize::MAX, |()| estimate.0)
}

impl Message {
    /// See [`memory_bytes`].
    pub fn memory_bytes(&self) -> usize {
        memory_bytes(self)
    }
}

#[cfg(test)]
mod tests {
    use keel_proof::catalog::Record;
    use keel_proof::{Blob, Setting, VersionNumber, encode};

    use super::*;

    /// The most that a frame may grow when it is decoded, which is before it can be counted.
    const MOST_GROWTH: usize = 13;

    #[track_caller]
    fn assert_is_counted<T: BorshSerialize>(item: T) {
        let mut estimate = Estimate(0);
        item.serialize(&mut estimate).unwrap();
        assert!(size_of::<T>() <= estimate.0, "{} bytes count as {}", size_of::<T>(), estimate.0);
        assert!(size_of::<T>() <= MOST_GROWTH * encode(&item).len(), "it grows to {} bytes", size_of::<T>());
    }

    #[test]
    fn the_items_that_grow_most_are_counted_in_full() {
        assert_is_counted((VersionNumber(0), Record::PolicyOrder(Blob::default())));
        assert_is_counted(Setting::Quota(None));
        assert_is_counted(Blob::default());
        assert_is_counted(crate::Inline::default());
        assert_is_counted((String::new(), Blob::default()));
    }
}
