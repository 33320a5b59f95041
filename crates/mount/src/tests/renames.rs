//! A rename is decided by Keel, unless no other site can know of either name.

use super::*;
use crate::Error;

#[test]
fn of_two_sites_only_one_renames_a_new_folder_to_one_name() {
    with_seeds(40, async |store| {
        let (sites, may_replace) = ([Site::new(&store).await, Site::new(&store).await], fastrand::bool());
        if may_replace && fastrand::bool() {
            sites[0].mkdir("result").await.unwrap();
            sites[0].settle().await;
        }
        let publish = async |site: &Site, name: &str| {
            site.mkdir(name).await.unwrap();
            site.append(&format!("{name}/{name}"), "x").await;
            pass(fastrand::u64(..300)).await;
            site.rename(name, "result", may_replace).await
        };
        let (one, other) = tokio::join!(publish(&sites[0], "a"), publish(&sites[1], "b"));
        let wanted =
            if one.is_ok() { "b/= b/b=x result/= result/a=x" } else { "a/= a/a=x result/= result/b=x" };
        let refusal = if may_replace { Errno::NOTEMPTY } else { Errno::EXIST };
        sites[usize::from(one.is_ok())].volume.drain().await.unwrap();
        assert_eq!(Vec::from_iter(one.err().into_iter().chain(other.err())), [refusal.into()]);
        assert_eq!(listing(&store), wanted);
    });
}

#[test]
fn a_rename_that_fails_leaves_its_target() {
    with_seeds(3, async |store| {
        let site = Site::new(&store).await;
        for folder in ["draft", "final"] {
            site.mkdir(folder).await.unwrap();
        }
        site.settle().await;
        store.lock().failure = Some(Error::Refused(Errno::DQUOT, "full".into()));
        site.rename("draft", "final", true).await.unwrap_err();
        store.lock().failure = None;
        site.settle().await;
        assert_eq!(listing(&store), "draft/= final/=");
    });
}

/// As Git saves a branch after its objects.
#[test]
fn a_rename_is_not_saved_ahead_of_the_files_that_were_closed_before_it() {
    with_seeds(10, async |store| {
        let site = Site::new(&store).await;
        site.save("lock", "x").await;
        site.mkdir("objects").await.unwrap();
        site.append("objects/new", "x").await;
        site.rename("lock", "branch", true).await.unwrap();
        assert_eq!(listing(&store), "branch=x objects/= objects/new=x");
    });
}

#[test]
fn a_kill_leaves_a_new_folder_whole_under_one_of_its_names() {
    with_seeds(60, async |store| {
        let mut site = Site::new(&store).await;
        site.mkdir("draft").await.unwrap();
        site.append("draft/a", "x").await;
        site.append("draft/b", "x").await;
        let time = Duration::from_millis(fastrand::u64(..3000));
        _ = tokio::time::timeout(time, site.rename("draft", "final", true)).await;
        // What is saved under the old name counts against the quota, and is moved in parts.
        assert!(!listing(&store).contains("draft"));
        site.restart().await;
        site.settle().await;
        let whole = ["draft", "final"].map(|name| format!("{name}/= {name}/a=x {name}/b=x"));
        assert!(whole.contains(&listing(&store)), "{}", listing(&store));
    });
}
