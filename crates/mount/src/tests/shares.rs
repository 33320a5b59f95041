//! Shared locks on an empty file keep other sites' writers out, and not each other.

use std::cell::Cell;

use futures_util::future::join_all;
use keel::exact::lease::LeaseKind;
use tokio_util::sync::CancellationToken;

use super::*;
use crate::Error;
use crate::lock_table::Lock;

const BUSY: Result<()> = Err(Error::Posix(Errno::AGAIN));
const SHARED: Lock = Lock {
    owner: 1,
    handle: 1,
    pid: 1,
    opener: None,
    is_flock: true,
    is_exclusive: false,
    first: 0,
    last: 9,
};
const EXCLUSIVE: Lock = Lock { is_exclusive: true, ..SHARED };

/// A mount with the empty file `d/lock` open.
async fn site(store: &Shared<Store>) -> (Site, Inode) {
    let site = Site::new(store).await;
    _ = site.mkdir("d").await;
    let file = site.open("d/lock").await.unwrap();
    site.settle().await;
    (site, file)
}

#[test]
fn readers_at_two_sites_keep_a_writer_and_a_rename_out_until_both_have_ended() {
    with_seeds(10, async |store| {
        let (readers, (writer, file)) = ([site(&store).await, site(&store).await], site(&store).await);
        for (reader, file) in &readers {
            assert_eq!(reader.volume.lock(*file, SHARED, None).await, Ok(()));
        }
        for (reader, own) in &readers {
            pass(200_000).await;
            assert_eq!(writer.volume.lock(file, EXCLUSIVE, None).await, BUSY);
            assert!(store.lock().leases.iter().all(|lease| lease.name.kind == LeaseKind::Shared));
            assert!(writer.volume.test_lock(file, EXCLUSIVE).await.unwrap().is_some());
            assert_eq!(writer.volume.test_lock(file, SHARED).await, Ok(None));
            for path in ["d", "d/lock"] {
                assert_eq!(writer.rename(path, "e", true).await.map_err(|it| it.errno()), Err(Errno::BUSY));
            }
            reader.volume.close_handle(*own, 1);
        }
        pass(2000).await;
        assert_eq!(writer.volume.lock(file, EXCLUSIVE, None).await, Ok(()));
        assert_eq!(readers[0].0.volume.lock(readers[0].1, SHARED, None).await, BUSY);
    });
}

#[test]
fn a_writer_that_races_with_readers_is_alone_and_they_see_its_work() {
    with_seeds(30, async |store| {
        let sites = [site(&store).await, site(&store).await, site(&store).await];
        let (holders, is_written, count) = (Cell::new(0), Cell::new(false), Cell::new(0));
        let work = async |owner: u64| {
            let (site, file) = &sites[owner as usize % 3];
            for _ in 0..10 {
                let lock = Lock { owner, handle: owner, is_exclusive: fastrand::bool(), ..SHARED };
                site.volume.lock(*file, lock, Some(&CancellationToken::new())).await.unwrap();
                let others = holders.replace(holders.get() + 1);
                assert!(!is_written.replace(lock.is_exclusive) && (others == 0 || !lock.is_exclusive));
                assert_eq!(site.read("count").await.unwrap_or_default().len(), count.get());
                if lock.is_exclusive {
                    site.append("count", "x").await;
                    count.set(count.get() + 1);
                }
                pass(1 << fastrand::u8(..11)).await;
                holders.set(holders.get() - 1);
                is_written.set(false);
                site.volume.close_handle(*file, owner);
                pass(1 << fastrand::u8(..12)).await;
            }
        };
        join_all((0..6).map(work)).await;
        pass(5000).await;
        assert!(store.lock().leases.is_empty());
    });
}

#[test]
fn of_a_reader_and_a_writer_that_come_together_just_one_gets_the_lock() {
    with_seeds(30, async |store| {
        let ((here, mine), (there, theirs)) = (site(&store).await, site(&store).await);
        let (read, written) =
            tokio::join!(here.volume.lock(mine, SHARED, None), there.volume.lock(theirs, EXCLUSIVE, None));
        assert_ne!(read.is_ok(), written.is_ok());
    });
}

#[test]
fn a_holder_whose_lapsed_lock_a_rival_has_passed_is_told_and_does_not_get_it_back() {
    for (first, second) in [(SHARED, EXCLUSIVE), (EXCLUSIVE, SHARED)] {
        with_seeds(5, async |store| {
            let ((here, mine), (there, theirs)) = (site(&store).await, site(&store).await);
            here.volume.lock(mine, first, None).await.unwrap();
            store.lock().leases[0].until -= 100;
            there.volume.lock(theirs, second, None).await.unwrap();
            pass(20_000).await;
            assert_eq!(store.lock().leases.len(), 1);
            assert_eq!(here.volume.sync(mine).await.map_err(|error| error.errno()), Err(Errno::NOLCK));
            here.volume.close_handle(mine, 1);
            assert_eq!(here.volume.lock(mine, first, None).await, BUSY);
        });
    }
}

#[test]
fn a_share_stays_one_under_its_files_new_name() {
    with_seeds(5, async |store| {
        let ((here, mine), (there, _)) = (site(&store).await, site(&store).await);
        here.volume.lock(mine, SHARED, None).await.unwrap();
        here.rename("d/lock", "new", true).await.unwrap();
        pass(100_000).await;
        let theirs = there.open("new").await.unwrap();
        assert_eq!(there.volume.lock(theirs, EXCLUSIVE, None).await, BUSY);
        assert_eq!(there.volume.lock(theirs, SHARED, None).await, Ok(()));
    });
}
