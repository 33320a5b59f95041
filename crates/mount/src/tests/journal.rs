//! What the journal keeps through refusals, outages and power cuts.

use std::fs;

use super::*;
use crate::Error;

#[test]
fn a_save_that_fails_is_reported_by_fsync_and_kept() {
    for failure in [Error::Refused(Errno::DQUOT, "full".into()), Error::Unavailable("cut off".into())] {
        with_seeds(1, async |store| {
            let mut site = Site::new(&store).await;
            store.lock().failure = Some(failure.clone());
            assert_eq!(site.volume.sync(site.append("f", "kept").await).await, Err(failure.clone()));
            site.restart().await;
            assert_eq!(site.read("f").await.unwrap(), b"kept");
            store.lock().failure = None;
            site.settle().await;
            assert_eq!(listing(&store), "f=kept");
            assert_eq!(fs::read_dir(site.journal.path()).unwrap().count(), 1, "saved bytes stay on the disk");
        });
    }
}

#[test]
fn after_a_power_cut_a_file_has_a_state_that_it_had_since_its_last_fsync() {
    with_seeds(200, async |store| {
        let mut site = Site::new(&store).await;
        let (inode, mut bytes, mut states) = (site.open("f").await.unwrap(), Vec::new(), vec![Vec::new()]);
        for _ in 0..fastrand::u8(..60) {
            let (offset, length) = (fastrand::usize(..2000).min(bytes.len()), fastrand::usize(1..900));
            bytes.resize(bytes.len().max(offset + length), 0);
            fastrand::fill(&mut bytes[offset..][..length]);
            site.volume.write(inode, offset as u64, &bytes[offset..][..length]).unwrap();
            if fastrand::u8(..20) == 0 {
                site.volume.sync(inode).await.unwrap();
                states.clear();
            }
            states.push(bytes.clone());
        }
        site.kill();
        let mut files =
            Vec::from_iter(fs::read_dir(site.journal.path()).unwrap().map(|it| it.unwrap().path()));
        files.sort();
        for file in files.into_iter().filter(|_| fastrand::bool()) {
            let mut bytes = fs::read(&file).unwrap();
            let cut = fastrand::usize(if file.ends_with("log") { 17 } else { 0 }..=bytes.len());
            if fastrand::bool() {
                bytes.truncate(cut)
            } else {
                bytes[cut..].iter_mut().take(512).for_each(|byte| *byte = 0)
            }
            fs::write(file, bytes).unwrap();
        }
        site.restart().await;
        site.settle().await;
        let mut live = store.lock().live();
        assert!(states.contains(&live.remove("f").unwrap_or_default()));
        assert!(live.is_empty());
    });
}

/// ⚠ Never remake `format-1`: a later Keel must save what this one has left.
#[test]
fn a_journal_of_the_first_format_is_saved() {
    with_seeds(1, async |store| {
        // The journal was made with another seed, so its tokens are not used again.
        fastrand::seed(u64::MAX);
        let mut site = Site::new(&store).await;
        site.save("gone", "x").await;
        site.save("f", "saved").await;
        site.kill();
        for file in fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/src/tests/format-1")).unwrap() {
            let file = file.unwrap();
            fs::copy(file.path(), site.journal.path().join(file.file_name())).unwrap();
        }
        site.restart().await;
        site.settle().await;
        assert_eq!(listing(&store), "e/= e/l=f f=saved+pending");
        assert_eq!(store.lock().files["f"][1].saved.unwrap().1.mode, Some(0o600));
    });
}
