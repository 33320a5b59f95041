//! Reads that the store's threads make for this machine, so that it never waits for the device itself.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use keel_machine::{Action, Disk, Kept, Lookup, PrefetchClass, Ticket};
use keel_proof::content::ChunkId;

/// The ticket of every such read. Its answer only has the machine polled.
pub const TICKET: Ticket = Ticket(0);

/// One read that is under way. Dropping this cancels the read, unless it has begun.
pub struct Aside<T>(Arc<Mutex<Option<T>>>);

impl<T: Send + 'static> Aside<T> {
    pub fn start(
        class: PrefetchClass,
        out: &mut Vec<Action>,
        read: impl FnOnce(&dyn Disk) -> T + Send + 'static,
    ) -> Self {
        let result = Arc::default();
        let (theirs, read) = (Arc::downgrade(&result), Mutex::new(Some(read)));
        let lookup = Lookup::new(move |disk| {
            if let Some((result, read)) = theirs.upgrade().zip(lock(&read).take()) {
                let found = read(disk);
                *lock(&result) = Some(found);
            }
        });
        out.push(Action::Prefetch(TICKET, class, vec![lookup]));
        Self(result)
    }

    pub fn is_ready(&self) -> bool {
        lock(&self.0).is_some()
    }

    /// Empties the slot and returns the result, if its read has finished.
    pub fn finish(slot: &mut Option<Self>) -> Option<T> {
        lock(&slot.take_if(|aside| aside.is_ready())?.0).take()
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

pub type Page = Vec<(ChunkId, Kept)>;

/// Lists the kept chunks in the background, a page at a time.
#[derive(Default)]
pub struct Pager(Option<Aside<Page>>);

impl Pager {
    /// The page that follows `after`, once it has been read. Until then, repeat the call with the same arguments.
    pub fn page(&mut self, after: ChunkId, limit: usize, out: &mut Vec<Action>) -> Option<Page> {
        if self.0.is_none() {
            let read = move |disk: &dyn Disk| disk.kept_after(Some(after), limit);
            self.0 = Some(Aside::start(PrefetchClass::Background, out, read));
        }
        Aside::finish(&mut self.0)
    }
}
