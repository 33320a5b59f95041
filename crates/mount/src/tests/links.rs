//! Where other users' links may lead.

use super::*;

#[test]
fn anothers_link_does_not_lead_out_through_ones_own() {
    with_seeds(1, async |store| {
        let (here, there) = (Site::new(&store).await, Site::new(&store).await);
        here.make("own", New::Link { target: b"/home/me" }).await.unwrap();
        here.make("near", New::Link { target: b"d" }).await.unwrap();
        there.mkdir("d").await.unwrap();
        let links = [
            ("alias", ".", true),
            ("dangling", "no/such", true),
            ("inside", "near/file", true),
            ("circle", "circle", true),
            ("through", "own/.ssh", false),
            ("d/up", "../own", false),
            ("around", "alias/own/.ssh", false),
        ];
        for (path, target, _) in links {
            there.make(path, New::Link { target: target.as_bytes() }).await.unwrap();
        }
        there.settle().await;
        for (path, target, is_allowed) in links.into_iter().chain([("own", "/home/me", true)]) {
            let read = here.volume.read_link(1, here.find(path).await.unwrap()).await;
            let expected = if is_allowed { Ok(target.into()) } else { Err(Errno::ACCESS) };
            assert_eq!(read.map_err(|error| error.errno()), expected, "{path}");
        }
    });
}

#[test]
fn anothers_link_does_not_lead_out_if_its_way_changes_while_it_is_followed() {
    with_seeds(1, async |store| {
        let (here, there) = (Site::new(&store).await, Site::new(&store).await);
        here.make("own", New::Link { target: b"/home/me" }).await.unwrap();
        let mut followed = Vec::new();
        for (path, target) in [("theirs", "d/own"), ("d", ".")] {
            there.make(path, New::Link { target: target.as_bytes() }).await.unwrap();
            there.settle().await;
            followed.push(here.volume.read_link(1, here.find(path).await.unwrap()).await);
        }
        followed.push(here.volume.read_link(1, here.find("own").await.unwrap()).await);
        assert!(followed.iter().any(Result::is_err), "the kernel was led out");
        assert_eq!(here.volume.read_link(2, here.find("own").await.unwrap()).await.unwrap(), "/home/me");
    });
}

#[test]
fn anothers_link_does_not_lead_out_through_folders_whose_names_the_kernel_has_kept() {
    with_seeds(1, async |store| {
        let (here, there) = (Site::new(&store).await, Site::new(&store).await);
        there.mkdir("d").await.unwrap();
        there.mkdir("d/e").await.unwrap();
        there.make("theirs", New::Link { target: b"d/e/own" }).await.unwrap();
        there.settle().await;
        pass(2000).await;
        let folder = here.find("d/e").await.unwrap();
        let own = here.volume.make(folder, "later", New::Link { target: b"/home/me" }).await.unwrap().inode;
        here.volume.read_link(1, here.find("theirs").await.unwrap()).await.unwrap();
        here.volume.rename((folder, "later"), (folder, "own"), true).await.unwrap();
        here.volume.note_lookup(1, folder, "own", Some(own));
        assert_eq!(here.volume.read_link(1, own).await.map_err(|error| error.errno()), Err(Errno::ACCESS));
    });
}

/// As `ls -l` reads them.
#[test]
fn ones_own_link_is_read_just_after_anothers_that_has_its_name_in_its_target() {
    with_seeds(1, async |store| {
        let (here, there) = (Site::new(&store).await, Site::new(&store).await);
        here.make("own", New::Link { target: b"/home/me" }).await.unwrap();
        there.mkdir("d").await.unwrap();
        for (path, target) in [("theirs", "d/own"), ("d/theirs", "own")] {
            there.make(path, New::Link { target: target.as_bytes() }).await.unwrap();
            there.settle().await;
            for path in [path, "own"] {
                here.volume.read_link(1, here.find(path).await.unwrap()).await.unwrap();
            }
        }
    });
}

#[test]
fn anothers_link_does_not_lead_out_if_the_kernel_names_no_threads() {
    with_seeds(1, async |store| {
        let (here, there) = (Site::new(&store).await, Site::new(&store).await);
        for (path, target) in [("near", "own"), ("own", "/home/me"), ("apart", "/home/me")] {
            here.make(path, New::Link { target: target.as_bytes() }).await.unwrap();
        }
        let follow = async |path| {
            here.volume.note_lookup(0, ROOT, "unrelated", None);
            here.volume.read_link(0, here.find(path).await.unwrap()).await.map_err(|error| error.errno())
        };
        for (path, target) in [("theirs", "d/near"), ("d", ".")] {
            there.make(path, New::Link { target: target.as_bytes() }).await.unwrap();
            there.settle().await;
            follow(path).await.unwrap();
        }
        assert_eq!(follow("near").await, Err(Errno::ACCESS));
        assert_eq!(follow("apart").await.unwrap(), "/home/me");
    });
}
