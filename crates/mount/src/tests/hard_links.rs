//! A hard link is an exclusive copy.

use super::*;

async fn link(site: &Site, from: &str, to: &str) -> Result<()> {
    let (parent, name) = site.place(to).await?;
    site.volume.link(site.find(from).await?, parent, name).await.map(drop)
}

#[test]
fn a_link_keeps_the_bytes_that_its_source_had_whatever_becomes_of_either() {
    with_seeds(100, async |store| {
        let mut site = Site::new(&store).await;
        let maybe_sync = async || {
            if fastrand::bool() {
                site.volume.sync(ROOT).await.unwrap();
            }
        };
        site.append("a", "1").await;
        maybe_sync().await;
        if fastrand::bool() {
            site.append("a", "2").await;
        }
        let bytes = String::from_utf8(site.read("a").await.unwrap()).unwrap();
        site.mkdir("d").await.unwrap();
        site.append("d/c", "earlier").await;
        maybe_sync().await;
        link(&site, "a", "d/b").await.unwrap();
        site.append("a", "3").await;
        site.remove("a", false).await.unwrap();
        site.rename("d/b", "d/c", true).await.unwrap();
        site.append("d/c", "4").await;
        if fastrand::bool() {
            site.restart().await;
        }
        site.settle().await;
        assert_eq!(listing(&store), format!("d/= d/c={bytes}4"));
    });
}

#[test]
fn of_two_sites_that_link_to_one_name_just_one_succeeds() {
    with_seeds(20, async |store| {
        let (here, there) = (Site::new(&store).await, Site::new(&store).await);
        here.append("h", "H").await;
        there.append("t", "T").await;
        let winner = match tokio::join!(link(&here, "h", "lock"), link(&there, "t", "lock")) {
            (Ok(()), Err(error)) if error.errno() == Errno::EXIST => b"H",
            (Err(error), Ok(())) if error.errno() == Errno::EXIST => b"T",
            results => panic!("{results:?}"),
        };
        assert_eq!(store.lock().live()["lock"], winner);
    });
}

#[test]
fn a_file_that_is_open_for_writing_gets_no_link() {
    with_seeds(1, async |store| {
        let site = Site::new(&store).await;
        site.open("log").await.unwrap();
        assert_eq!(link(&site, "log", "log.1").await.map_err(|it| it.errno()), Err(Errno::PERM));
    });
}
