//! A public gateway opens only the places that it sealed, and any name comes back whole from a marker or a token.
#![no_main]

use keel_fuzz::write_seeds;
use keel_proof::state::Moment;
use keel_proof::{Height, Key, KeyRange, ProjectId, Time};
use keel_s3::fuzzed::{Resume, Seals};

const PROJECT: ProjectId = ProjectId(1);
const MOMENT: Moment = Moment { time: Time(1), height: Height(2), serial: 3 };

fn place(after: &str) -> Resume {
    let range = KeyRange { start: Key::new(PROJECT, after), end: Key::new(ProjectId(2), "") };
    Resume { after: after.into(), fixed: Some((MOMENT, range)) }
}

fn seals() -> Seals {
    Seals("secret".into())
}

fn seeds() -> [Vec<u8>; 3] {
    let marker = place("data/a").marker(PROJECT);
    let sealed = String::from("data/a") + &seals().for_listing("lab", None).close(&marker);
    [marker, sealed, place("data/a").token(PROJECT)].map(Vec::from)
}

fn check_as_a_token(text: &str) {
    let ending = Seals::ending(text).unwrap_or(text);
    if let Ok(opened) = seals().for_listing("lab", None).open(ending) {
        assert_eq!(opened, place("data/a").marker(PROJECT));
    }
    assert!(seals().for_listing("lab", Some("other/")).open(ending).is_err());
    drop(Resume::of_token(PROJECT, text));
    let resume = Resume::of_marker(PROJECT, text);
    assert!(resume.after == text || text.starts_with(&format!("{}[keel:", resume.after)));
}

fn check_as_a_name(name: &str) {
    let (place, mut seal) = (place(name), seals().for_listing("lab", Some(name)));
    let token = seal.open(&seal.close(&place.token(PROJECT))).expect("we sealed it");
    let Ok(from_token) = Resume::of_token(PROJECT, &token) else { panic!("our token is refused") };
    for resume in [from_token, Resume::of_marker(PROJECT, &place.marker(PROJECT))] {
        assert_eq!((&resume.after, &resume.fixed), (&place.after, &place.fixed));
    }
    let sealed = seal.close(name);
    assert_eq!(Seals::ending(&format!("{name}{sealed}")), Some(&*sealed));
}

libfuzzer_sys::fuzz_target!(init: write_seeds("listing_token", seeds()), |bytes: &[u8]| {
    let text = String::from_utf8_lossy(bytes);
    check_as_a_token(&text);
    check_as_a_name(&text);
});
