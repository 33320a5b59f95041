//! Passes the kernel's requests to a volume.
//!
//! The kernel passes on each write at once, so that a kill loses none.
//!
//! It caches no file's name, and no folder's attributes. Another program of the user's may see a newer state at any moment,
//! and nothing could tell the kernel before that program's next call. So permissions are checked here, or the kernel would
//! ask about each folder on the way. Only the mount's owner can reach it, and she may always read and search.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Waker};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use fuser::*;
use keel::{Kind, Timestamp};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::lock_table::Lock;
use crate::permissions::Caller;
use crate::process::{self, Process};
use crate::tree::{Inode, wall_time};
use crate::volume::{Description, Listed, NAME_BYTES, New, Stat, Volume};
use crate::{Error, Message};

/// A thread's id has at most 22 bits.
const OPENER_SHIFT: u32 = 42;

/// Among the flags of an open for `execve`. The kernel itself asks only that someone may run the file.
const FMODE_EXEC: i32 = 0x20;

/// The size of the reads and writes that programs should make. Python takes it as the size of each file's buffer.
const TRANSFER_BYTES: u32 = 128 * 1024;
/// What `df` shows for a project without a quota.
const UNLIMITED_BYTES: u64 = 1 << 50;

const SYNC_AFTER_CONFLICT: &str =
    "fsync fails, since a change has met a conflict; see `keel pending`, and then add `--dismiss`";

pub struct Fuse(pub Arc<Shared>);

pub struct Shared {
    pub volume: Arc<Volume>,
    pub runtime: tokio::runtime::Handle,
    pub tell: Arc<dyn Fn(Message) + Send + Sync>,
    /// The user and the group that own every file.
    pub owner: (u32, u32),
    /// For each open folder, what it held when it was last read from its start.
    pub listings: Mutex<std::collections::HashMap<u64, Arc<Vec<Listed>>>>,
    pub next_handle: AtomicU64,
    /// The requests that may be waiting for a lock. A signal ends such a wait.
    pub waiting: Mutex<std::collections::HashMap<RequestId, CancellationToken>>,
    pub kernel: OnceLock<Notifier>,
}

/// Gives the value, or replies with the error and returns. With a `Shared` and an inode, the error is a volume's.
macro_rules! or_reply {
    ($reply:ident, $result:expr) => {
        match $result {
            Ok(value) => value,
            Err(errno) => return $reply.error(errno),
        }
    };
    ($reply:ident, $shared:expr, $inode:expr, $result:expr) => {
        or_reply!($reply, $result.map_err(|error| $shared.errno($inode.0, error)))
    };
}

impl Fuse {
    /// Runs a request on this thread as far as it can go without waiting, which for most is to the end.
    fn run<F: Future<Output = ()> + Send + 'static>(&self, request: impl FnOnce(Arc<Shared>) -> F) {
        let _runtime = self.0.runtime.enter();
        let mut request = Box::pin(request(self.0.clone()));
        if request.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending() {
            self.0.runtime.spawn(request);
        }
    }

    fn set_lock(
        &self,
        request: &Request,
        inode: INodeNo,
        lock: Lock,
        kind: LockType,
        waits: bool,
        reply: ReplyEmpty,
    ) {
        let id = request.request_id();
        self.run(|shared| async move {
            if kind == LockType::Unlock {
                or_reply!(reply, shared, inode, shared.volume.unlock(inode.0, lock).await);
                return reply.ok();
            }
            let interrupt = waits.then(|| shared.waiting.lock().entry(id).or_default().clone());
            let locked = shared.volume.lock(inode.0, lock, interrupt.as_ref()).await;
            shared.waiting.lock().remove(&id);
            let is_refreshed = shared.refresh_kernel(inode).await;
            or_reply!(reply, shared, inode, locked.and(is_refreshed));
            reply.ok();
        });
    }
}

impl Shared {
    /// A program gets only a number, so the user is told the cause.
    fn errno(&self, inode: Inode, error: Error) -> Errno {
        let errno = Errno::from_i32(error.errno().raw_os_error());
        if let Error::Unavailable(why) | Error::Refused(_, why) = error {
            (self.tell)(Message::Failure { path: self.volume.path(inode).unwrap_or_default(), why });
        }
        errno
    }

    /// Has the kernel drop a file's pages and attributes, if a lock has given the inode other bytes.
    async fn refresh_kernel(self: &Arc<Self>, inode: INodeNo) -> crate::Result<()> {
        let Some((version, size)) = self.volume.unknown_to_kernel(inode.0) else { return Ok(()) };
        let end = size.saturating_sub(1);
        let last_byte = self.volume.read(inode.0, end, 1).await?;
        let shared = self.clone();
        // It waits for the pages that are being read.
        let told = tokio::task::spawn_blocking(move || {
            let kernel = shared.kernel.wait();
            // An append goes by the size that the kernel has, and only this raises that.
            kernel.store(inode, end, &last_byte)?;
            kernel.inval_inode(inode, 0, 0)
        });
        told.await.ok().and_then(io::Result::ok).ok_or(rustix::io::Errno::STALE)?;
        self.volume.note_known_to_kernel(inode.0, version);
        Ok(())
    }

    fn attributes(&self, Stat { inode, attributes, size, changed, accessed, is_unlinked }: Stat) -> FileAttr {
        let modified = system_time(attributes.modified.unwrap_or(changed));
        FileAttr {
            ino: INodeNo(inode),
            size: size.min(i64::MAX as u64),
            blocks: size.div_ceil(512),
            atime: accessed.map_or(modified, system_time),
            mtime: modified,
            ctime: system_time(changed),
            crtime: modified,
            kind: file_type(attributes.kind),
            perm: attributes.mode.unwrap_or_default() as u16,
            nlink: u32::from(!is_unlinked),
            uid: self.owner.0,
            gid: self.owner.1,
            rdev: 0,
            blksize: TRANSFER_BYTES,
            flags: 0,
        }
    }

    /// How long the kernel may keep an inode's attributes. A file's change only through it.
    fn attributes_lifetime(&self, stat: &Stat) -> Duration {
        Duration::from_secs(if stat.attributes.kind == Kind::Folder { 0 } else { 3600 })
            .max(self.names_lifetime())
    }

    /// An open file's handle is its own. Its lowest bit says whether it writes, and its highest have the opener's thread.
    fn new_handle(&self, writes: bool, thread: u32) -> FileHandle {
        let own = self.next_handle.fetch_add(1, Ordering::Relaxed) << 1 | u64::from(writes);
        FileHandle(u64::from(thread) << OPENER_SHIFT | own)
    }

    /// The calling process, and its ancestors if they matter to this file.
    fn caller(&self, thread: u32, inode: Inode) -> Vec<Process> {
        let Some(process) = process::of_thread(thread) else { return Vec::new() };
        let ancestors = self.volume.is_contested(inode).then(|| process::ancestors(process));
        Vec::from_iter([process].into_iter().chain(ancestors.into_iter().flatten()))
    }

    fn note_open(&self, thread: u32, inode: Inode, flags: OpenFlags) -> FopenFlags {
        let [reads, writes] = [OpenAccMode::O_WRONLY, OpenAccMode::O_RDONLY].map(|it| flags.acc_mode() != it);
        let drops_pages = self.volume.is_writable()
            && self.volume.note_user(inode, &self.caller(thread, inode), reads, writes);
        if flags.0 & libc::O_APPEND != 0 {
            self.volume.note_appender(inode);
        }
        // An inode's bytes change only through this kernel or at a lock, so its cached pages stay right.
        if drops_pages || self.volume.unknown_to_kernel(inode).is_some() {
            FopenFlags::empty()
        } else {
            FopenFlags::FOPEN_KEEP_CACHE
        }
    }

    fn names_lifetime(&self) -> Duration {
        Duration::from_secs(if self.volume.is_fixed() { 3600 } else { 0 })
    }

    async fn make(&self, caller: Caller, parent: INodeNo, name: &str, new: New<'_>) -> Result<Stat, Errno> {
        self.require_writable(caller, parent.0).await.map_err(|error| self.errno(parent.0, error))?;
        self.volume.make(parent.0, name, new).await.map_err(|error| self.errno(parent.0, error))
    }

    /// Fails unless the caller may change this file's bytes, or this folder's names.
    async fn require_writable(&self, caller: Caller, inode: Inode) -> crate::Result<()> {
        if caller == Caller::Root {
            return Ok(());
        }
        caller.require(AccessFlags::W_OK, self.volume.stat_anew(inode).await?)
    }

    /// A folder that gets another parent is changed too.
    async fn require_movable(&self, caller: Caller, from: (Inode, &str), to: Inode) -> crate::Result<()> {
        self.require_writable(caller, from.0).await?;
        if from.0 != to {
            self.require_writable(caller, to).await?;
            if let Some(folder) = self.volume.folder_at(from) {
                self.require_writable(caller, folder).await?;
            }
        }
        Ok(())
    }

    fn reply_entry(&self, reply: ReplyEntry, found: Result<Stat, Errno>) {
        let stat = or_reply!(reply, found);
        let mut lifetime = self.names_lifetime();
        if stat.attributes.kind == Kind::Folder {
            lifetime = lifetime.max(self.volume.keep_name(stat.inode));
        }
        reply.entry_with_ttls(
            &self.attributes_lifetime(&stat),
            &lifetime,
            &self.attributes(stat),
            Generation(0),
        );
    }
}

impl Filesystem for Fuse {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        // An older kernel goes without. ⚠ It must not cache links: where one leads changes when it or another is moved.
        _ = config.add_capabilities(InitFlags::FUSE_PARALLEL_DIROPS);
        if !self.0.volume.is_fixed() {
            let locks = config.add_capabilities(InitFlags::FUSE_POSIX_LOCKS | InitFlags::FUSE_FLOCK_LOCKS);
            locks.map_err(|_| io::Error::other("this kernel does not pass locks to a mount"))?;
        }
        _ = config.set_max_write(1 << 20);
        // A close is a request in the background, and past this many it would queue while later calls went ahead.
        _ = config.set_max_background(u16::MAX);
        _ = config.set_congestion_threshold(96);
        Ok(())
    }

    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let (name, thread) = (or_reply!(reply, text(name)), request.pid());
        self.run(|shared| async move {
            let found =
                or_reply!(reply, shared, parent, shared.volume.lookup_by_kept_names(parent.0, &name).await);
            shared.volume.note_lookup(thread, parent.0, &name, found.map(|stat| stat.inode));
            let absent = if name.len() > NAME_BYTES { Errno::ENAMETOOLONG } else { Errno::ENOENT };
            shared.reply_entry(reply, found.ok_or(absent));
        });
    }

    fn forget(&self, _: &Request, inode: INodeNo, count: u64) {
        self.0.volume.forget(inode.0, count);
    }

    fn getattr(&self, _: &Request, inode: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        self.run(|shared| async move {
            or_reply!(reply, shared, inode, shared.volume.check_way(inode.0).await);
            let stat = or_reply!(reply, shared, inode, shared.volume.stat_anew(inode.0).await);
            reply.attr(&shared.attributes_lifetime(&stat), &shared.attributes(stat));
        });
    }

    /// Keel keeps no owner, so a change of owner does nothing.
    fn setattr(
        &self,
        request: &Request,
        inode: INodeNo,
        set: SetAttr,
        file: Option<FileHandle>,
        _: bool,
        reply: ReplyAttr,
    ) {
        let caller = Caller::of(request);
        if caller != Caller::Root && set.uid.is_some_and(|user| user != self.0.owner.0) {
            return reply.error(Errno::EPERM);
        }
        if set.size.is_some() && file.is_none_or(|file| file.0 & 1 == 0) {
            let stat = or_reply!(reply, self.0, inode, self.0.volume.stat(inode.0));
            or_reply!(reply, self.0, inode, caller.require(AccessFlags::W_OK, stat));
        }
        let [modified, accessed] = [set.mtime, set.atime].map(|time| match time? {
            TimeOrNow::SpecificTime(time) => Some(timestamp(time)),
            TimeOrNow::Now => Some(wall_time()),
        });
        if set.size.is_some() && file.is_none() {
            self.0.volume.note_user(inode.0, &self.0.caller(request.pid(), inode.0), false, true);
        }
        let description = Description { size: set.size, mode: set.mode.map(bits), modified, accessed };
        self.run(|shared| async move {
            or_reply!(reply, shared, inode, shared.volume.check_way(inode.0).await);
            let stat = or_reply!(reply, shared, inode, shared.volume.describe(inode.0, description));
            reply.attr(&shared.attributes_lifetime(&stat), &shared.attributes(stat));
        });
    }

    fn access(&self, request: &Request, inode: INodeNo, wanted: AccessFlags, reply: ReplyEmpty) {
        let caller = Caller::of(request);
        self.run(|shared| async move {
            or_reply!(reply, shared, inode, shared.volume.check_way(inode.0).await);
            let stat = or_reply!(reply, shared, inode, shared.volume.stat_anew(inode.0).await);
            or_reply!(reply, shared, inode, caller.require(wanted, stat));
            reply.ok();
        });
    }

    fn readlink(&self, request: &Request, inode: INodeNo, reply: ReplyData) {
        let thread = request.pid();
        self.run(|shared| async move {
            let target = or_reply!(reply, shared, inode, shared.volume.read_link(thread, inode.0).await);
            reply.data(&target);
        });
    }

    fn mknod(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        kind: FileType,
        mode: Mode,
        _: Mode,
        _: u32,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let caller = Caller::of(request);
        let name =
            or_reply!(reply, if kind == FileType::RegularFile { text(name) } else { Err(Errno::EPERM) });
        self.run(|shared| async move {
            let made =
                shared.make(caller, parent, &name, New::File { mode: bits(mode), is_exclusive: true }).await;
            shared.reply_entry(reply, made.inspect(|stat| shared.volume.close(stat.inode, true)));
        });
    }

    fn mkdir(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _: Mode,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let caller = Caller::of(request);
        let name = or_reply!(reply, text(name));
        self.run(|shared| async move {
            shared.reply_entry(
                reply,
                shared.make(caller, parent, &name, New::Folder { mode: bits(mode) }).await,
            );
        });
    }

    fn symlink(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        target: &Path,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let caller = Caller::of(request);
        let (name, target) = (or_reply!(reply, text(name)), target.as_os_str().as_bytes().to_vec());
        self.run(|shared| async move {
            shared
                .reply_entry(reply, shared.make(caller, parent, &name, New::Link { target: &target }).await);
        });
    }

    fn create(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _: Mode,
        flags: OpenFlags,
        _: bool,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyCreate,
    ) {
        let caller = Caller::of(request);
        let name = or_reply!(reply, text(name));
        let thread = request.pid();
        self.run(|shared| async move {
            let new = New::File { mode: bits(mode), is_exclusive: flags.0 & libc::O_EXCL != 0 };
            let (stat, lifetime) =
                (or_reply!(reply, shared.make(caller, parent, &name, new).await), shared.names_lifetime());
            let opened = shared.note_open(thread, stat.inode, flags);
            let (kept, attributes) = (shared.attributes_lifetime(&stat), shared.attributes(stat));
            reply.created_with_ttls(
                &kept,
                &lifetime,
                &attributes,
                Generation(0),
                shared.new_handle(true, thread),
                opened,
            );
        });
    }

    fn unlink(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let caller = Caller::of(request);
        let name = or_reply!(reply, text(name));
        self.run(|shared| async move {
            or_reply!(reply, shared, parent, shared.require_writable(caller, parent.0).await);
            or_reply!(reply, shared, parent, shared.volume.remove(parent.0, &name, false).await);
            reply.ok();
        });
    }

    fn rmdir(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let caller = Caller::of(request);
        let name = or_reply!(reply, text(name));
        self.run(|shared| async move {
            or_reply!(reply, shared, parent, shared.volume.check_way_to((parent.0, &name)).await);
            or_reply!(reply, shared, parent, shared.require_writable(caller, parent.0).await);
            or_reply!(reply, shared, parent, shared.volume.remove(parent.0, &name, true).await);
            reply.ok();
        });
    }

    fn rename(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        new_parent: INodeNo,
        new_name: &OsStr,
        flags: RenameFlags,
        _: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        let caller = Caller::of(request);
        let (name, new_name) = (or_reply!(reply, text(name)), or_reply!(reply, text(new_name)));
        if !RenameFlags::RENAME_NOREPLACE.contains(flags) {
            return reply.error(Errno::EINVAL);
        } else if flags.is_empty()
            && let Some(source) = self.0.volume.file_at((parent.0, &name))
            && let Some(target) = self.0.volume.file_at((new_parent.0, &new_name))
        {
            self.0.volume.note_replacer(source, target, &self.0.caller(request.pid(), target));
        }
        self.run(|shared| async move {
            for place in [(parent.0, name.as_str()), (new_parent.0, new_name.as_str())] {
                or_reply!(reply, shared, parent, shared.volume.check_way_to(place).await);
            }
            let is_allowed = shared.require_movable(caller, (parent.0, &name), new_parent.0);
            or_reply!(reply, shared, parent, is_allowed.await);
            let rename = shared.volume.rename((parent.0, &name), (new_parent.0, &new_name), flags.is_empty());
            or_reply!(reply, shared, parent, rename.await);
            reply.ok();
        });
    }

    fn open(&self, request: &Request, inode: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        let caller = Caller::of(request);
        let writes = flags.acc_mode() != OpenAccMode::O_RDONLY;
        let thread = request.pid();
        let open = move |shared: &Shared, reply: ReplyOpen| {
            if writes || flags.0 & FMODE_EXEC != 0 {
                let wanted = if writes { AccessFlags::W_OK } else { AccessFlags::X_OK };
                let stat = or_reply!(reply, shared, inode, shared.volume.stat(inode.0));
                or_reply!(reply, shared, inode, caller.require(wanted, stat));
            }
            or_reply!(reply, shared, inode, shared.volume.open(inode.0, writes));
            reply.opened(shared.new_handle(writes, thread), shared.note_open(thread, inode.0, flags));
        };
        if !self.0.volume.is_fixed() {
            return open(&self.0, reply);
        }
        self.run(|shared| async move {
            or_reply!(reply, shared, inode, shared.volume.require_kept(inode.0).await);
            open(&shared, reply);
        });
    }

    fn read(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        self.run(|shared| async move {
            let bytes =
                or_reply!(reply, shared, inode, shared.volume.read(inode.0, offset, length.into()).await);
            reply.data(&bytes);
        });
    }

    fn write(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        bytes: &[u8],
        source: WriteFlags,
        flags: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let _runtime = self.0.runtime.enter();
        // Such a page has the earlier version's bytes around those that were changed.
        if source.contains(WriteFlags::FUSE_WRITE_CACHE) && self.0.volume.unknown_to_kernel(inode.0).is_some()
        {
            return reply.error(Errno::ESTALE);
        }
        if flags.0 & libc::O_APPEND != 0 {
            or_reply!(reply, self.0, inode, self.0.volume.check_append(inode.0, offset));
        }
        match self.0.volume.write(inode.0, offset, bytes) {
            Ok(()) => reply.written(bytes.len() as u32),
            Err(error) if error.errno() == rustix::io::Errno::NOSPC => {
                let bytes = bytes.to_vec();
                self.run(|shared| async move {
                    // Other writers may take the room first.
                    let written = loop {
                        let has_saved = shared.volume.make_room().await;
                        match shared.volume.write(inode.0, offset, &bytes) {
                            Err(error) if has_saved && error.errno() == rustix::io::Errno::NOSPC => {}
                            written => break written,
                        }
                    };
                    or_reply!(reply, shared, inode, written);
                    reply.written(bytes.len() as u32);
                });
            }
            Err(error) => reply.error(self.0.errno(inode.0, error)),
        }
    }

    fn release(
        &self,
        _: &Request,
        inode: INodeNo,
        file: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
        reply: ReplyEmpty,
    ) {
        self.0.volume.close_handle(inode.0, file.0);
        self.0.volume.close(inode.0, file.0 & 1 == 1);
        reply.ok();
    }

    fn flush(
        &self,
        request: &Request,
        inode: INodeNo,
        file: FileHandle,
        owner: LockOwner,
        reply: ReplyEmpty,
    ) {
        self.0.volume.close_descriptor(inode.0, file.0, owner.0);
        if file.0 & 1 == 1 {
            self.0.volume.reserve_place(inode.0, opener_if_caller(file, request.pid()));
        }
        reply.ok();
    }

    fn getlk(
        &self,
        _: &Request,
        inode: INodeNo,
        file: FileHandle,
        owner: LockOwner,
        first: u64,
        last: u64,
        kind: LockType,
        reply: ReplyLock,
    ) {
        let lock = Lock { is_flock: false, first, last, ..whole_lock(file, owner, kind, 0) };
        self.run(|shared| async move {
            match or_reply!(reply, shared, inode, shared.volume.test_lock(inode.0, lock).await) {
                Some(Lock { first, last, is_exclusive, pid, .. }) => reply.locked(
                    first,
                    last,
                    if is_exclusive { LockType::Write } else { LockType::Read },
                    pid,
                ),
                None => reply.locked(first, last, LockType::Unlock, 0),
            }
        });
    }

    fn setlk(
        &self,
        request: &Request,
        inode: INodeNo,
        file: FileHandle,
        owner: LockOwner,
        first: u64,
        last: u64,
        kind: LockType,
        pid: u32,
        waits: bool,
        reply: ReplyEmpty,
    ) {
        let lock = Lock { is_flock: false, first, last, ..whole_lock(file, owner, kind, pid) };
        self.set_lock(request, inode, lock, kind, waits, reply);
    }

    fn flock(
        &self,
        request: &Request,
        inode: INodeNo,
        file: FileHandle,
        owner: LockOwner,
        kind: LockType,
        pid: u32,
        waits: bool,
        reply: ReplyEmpty,
    ) {
        let opener = process::of_thread((file.0 >> OPENER_SHIFT) as u32);
        let lock = Lock { opener, ..whole_lock(file, owner, kind, pid) };
        self.set_lock(request, inode, lock, kind, waits, reply);
    }

    fn interrupt(&self, _: &Request, request: RequestId) -> Result<(), Errno> {
        self.0.waiting.lock().get(&request).into_iter().for_each(CancellationToken::cancel);
        Ok(())
    }

    fn fsync(&self, _: &Request, inode: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        self.run(|shared| async move {
            let explained = |error| match error {
                Error::Conflict => Error::Refused(error.errno(), SYNC_AFTER_CONFLICT.into()),
                error => error,
            };
            or_reply!(reply, shared, inode, shared.volume.sync(inode.0).await.map_err(explained));
            reply.ok();
        });
    }

    fn fsyncdir(&self, request: &Request, inode: INodeNo, folder: FileHandle, _: bool, reply: ReplyEmpty) {
        self.fsync(request, inode, folder, false, reply);
    }

    fn opendir(&self, _: &Request, inode: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        self.run(|shared| async move {
            or_reply!(reply, shared, inode, shared.volume.check_way(inode.0).await);
            reply.opened(FileHandle(shared.next_handle.fetch_add(1, Ordering::Relaxed)), FopenFlags::empty());
        });
    }

    fn readdir(
        &self,
        _: &Request,
        inode: INodeNo,
        folder: FileHandle,
        offset: u64,
        mut reply: ReplyDirectory,
    ) {
        let earlier = self.0.listings.lock().get(&folder.0).filter(|_| offset > 0).cloned();
        self.run(|shared| async move {
            let listing = match earlier {
                Some(listing) => listing,
                None => Arc::new(or_reply!(reply, shared, inode, shared.volume.list(inode.0).await)),
            };
            for (index, Listed { name, inode, kind }) in listing.iter().enumerate().skip(offset as usize) {
                if reply.add(INodeNo(*inode), index as u64 + 1, file_type(*kind), name) {
                    break;
                }
            }
            shared.listings.lock().insert(folder.0, listing);
            reply.ok();
        });
    }

    fn releasedir(&self, _: &Request, _: INodeNo, folder: FileHandle, _: OpenFlags, reply: ReplyEmpty) {
        self.0.listings.lock().remove(&folder.0);
        reply.ok();
    }

    fn statfs(&self, _: &Request, _: INodeNo, reply: ReplyStatfs) {
        let usage = self.0.volume.usage();
        let blocks = usage.quota.unwrap_or(UNLIMITED_BYTES.saturating_add(usage.used_bytes)) / 4096;
        let free = blocks.saturating_sub(usage.used_bytes.div_ceil(4096));
        reply.statfs(blocks, free, free, 0, 0, 4096, NAME_BYTES as u32, 4096);
    }
}

fn opener_if_caller(file: FileHandle, thread: u32) -> Option<Process> {
    let opener = (file.0 >> OPENER_SHIFT) as u32;
    if opener == thread {
        return Process::from_raw(thread as i32);
    }
    process::of_thread(opener).filter(|it| process::of_thread(thread) == Some(*it))
}

fn whole_lock(file: FileHandle, owner: LockOwner, kind: LockType, pid: u32) -> Lock {
    let is_exclusive = kind == LockType::Write;
    Lock {
        owner: owner.0,
        handle: file.0,
        pid,
        opener: None,
        is_flock: true,
        is_exclusive,
        first: 0,
        last: i64::MAX as u64,
    }
}

fn text(name: &OsStr) -> Result<String, Errno> {
    name.to_str().map(str::to_owned).ok_or(Errno::EILSEQ)
}

fn bits(mode: Mode) -> u32 {
    mode.bits().into()
}

fn file_type(kind: Kind) -> FileType {
    match kind {
        Kind::File => FileType::RegularFile,
        Kind::Link => FileType::Symlink,
        Kind::Folder => FileType::Directory,
    }
}

/// Any writer can save any time.
fn system_time(Timestamp { seconds, nanos }: Timestamp) -> SystemTime {
    let whole = Duration::from_secs(seconds.unsigned_abs().min(1 << 40));
    (if seconds < 0 { UNIX_EPOCH - whole } else { UNIX_EPOCH + whole }) + Duration::from_nanos(nanos.into())
}

fn timestamp(time: SystemTime) -> Timestamp {
    let Ok(before) = UNIX_EPOCH.duration_since(time) else { return time.into() };
    let nanos = -(before.as_nanos() as i128);
    Timestamp {
        seconds: nanos.div_euclid(1_000_000_000) as i64,
        nanos: nanos.rem_euclid(1_000_000_000) as u32,
    }
}
