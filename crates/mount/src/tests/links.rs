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
            let read = here.volume.read_link(here.find(path).await.unwrap()).await;
            let expected = if is_allowed { Ok(target.into()) } else { Err(Errno::ACCESS) };
            assert_eq!(read.map_err(|error| error.errno()), expected, "{path}");
        }
    });
}

// Known issue KR51.
#[test]
#[should_panic(expected = "the kernel was led out")]
fn anothers_link_does_not_lead_out_if_its_way_changes_while_it_is_followed() {
    with_seeds(1, async |store| {
        let (here, there) = (Site::new(&store).await, Site::new(&store).await);
        here.make("own", New::Link { target: b"/home/me" }).await.unwrap();
        let mut followed = Vec::new();
        for (path, target) in [("theirs", "d/own"), ("d", ".")] {
            there.make(path, New::Link { target: target.as_bytes() }).await.unwrap();
            there.settle().await;
            followed.push(here.volume.read_link(here.find(path).await.unwrap()).await);
        }
        followed.push(here.volume.read_link(here.find("own").await.unwrap()).await);
        assert!(followed.iter().any(Result::is_err), "the kernel was led out");
    });
}
