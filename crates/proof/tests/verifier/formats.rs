//! Bytes that are signed or stored. If one of these fails, old certificates and disks no longer verify:
//! give the format a new version instead of changing the test.

use std::sync::Arc;

use keel_proof::content::Content;
use keel_proof::map::MemoryNodes;
use keel_proof::state::State;
use keel_proof::*;

use crate::fixture::{committee, header, key, version};

/// `fields` are in hex, and `07*32` stands for a byte 32 times.
#[track_caller]
fn assert_bytes(bytes: &[u8], fields: &str) {
    let expand = |field: &str| match field.split_once('*') {
        Some((byte, times)) => byte.repeat(times.parse().unwrap()),
        None => field.to_owned(),
    };
    assert_eq!(hex::encode(bytes), fields.split_whitespace().map(expand).collect::<String>());
}

#[test]
fn header_bytes() {
    let header = header(&committee(1));
    assert_bytes(
        &encode(&header),
        "07*32 01 00*7  00*12 01000000 00*4  00*12 02000000 00*4  00*8 05 00*7 01*32 e803 00*6 02*32 03*32 00
         00*8",
    );
    assert_bytes(&header.hash().0, "2c1c5ecd13e27c3d1491ccaccf2ecf53434003e37eff1b7e4f7eb05758df4c17");
}

#[test]
fn request_bytes() {
    let request = Request {
        cluster: ClusterId(Hash([7; 32])),
        author: PublicKey([4; 32]),
        expires: Time(1),
        nonce: 2,
        key: Key::new(ProjectId(3), "a"),
        op: Op::Save {
            condition: Condition::Version(VersionNumber(4)),
            content: Content { size: 5, root: Hash([6; 32]), depth: 0 },
            metadata: Metadata::from([("b".into(), vec![8].into())]),
        },
    };
    assert_bytes(
        &encode(&request),
        "07*32 04*32 01 00*7 02 00*7  03 00*15 01000000 61  00 02 04 00*7  05 00*7 06*32 00
         01000000 01000000 62 01000000 08",
    );
    assert_bytes(&request.id().0.0, "04360a8fffc1e9ce05e8c48a61995415c6cd2a1ea5c02d844407ac1c1103252d");
    // Keel 0.1 signed it for an epoch and a history. Old blocks hold such requests.
    let digest = Hash::of("keel/request-for-epoch/1", &(request.id(), [9u64, 8, 7]));
    let old = Request { author: key(0).public(), ..request.clone() };
    let later = [encode(&request), encode(&key(0).sign(&digest)), encode(&[9u64, 8, 7])].concat();
    assert_eq!(encode(&borsh::from_slice::<SignedRequest>(&later).unwrap()), later);
    let signature = key(0).sign(&Hash::of("keel/request-for-epoch/1", &(old.id(), [9u64, 8, 7])));
    let old = SignedRequest { request: old, signature, retired: [9, 8, 7] };
    assert!(Verifier::default().request(request.cluster, &old).is_ok());
    assert!(Verifier::default().request(request.cluster, &SignedRequest { retired: [0; 3], ..old }).is_err());
    let (signature, epoch) = later[encode(&request).len()..].split_at(64);
    assert_bytes(epoch, "09 00*7 08 00*7 07 00*7");
    assert_bytes(&signature[..32], "2cc34524520f8f1f8002dc05bf601235e7a4c580c136c94913c8e1e32bbea87a");
    assert_bytes(
        &request.sign(&key(0)).signature.0[..32],
        "d2bed6fd23de69cf30d2757f67044444f46a1c2c7aa828cc10d8642856f29d0a",
    );
}

#[test]
fn statement_bytes() {
    let vote_target =
        VoteTarget { position: Position { view: View(2), height: Height(5) }, header: Hash([9; 32]) };
    let statement = committee(1).statement(Claim::Vote(Phase::Commit, vote_target));
    assert_bytes(&encode(&statement), "07*32 01 00*7 00*8  00 01  02 00*7 05 00*7 09*32");
    assert_bytes(&statement.digest().0, "1feab0846442534ee373ee5d7ba301ed441da92c7e784bb3f413d464e27bb08c");
    assert_bytes(
        &merkle_paths(&[statement.digest(); 3]).0.0,
        "c42f06455d13db284a1e031dd74da1c5a596a683dfb032e3fd11a934d7a2c072",
    );
}

#[test]
fn node_bytes() {
    let mut changes = State::empty(Arc::new(MemoryNodes::default())).change();
    changes.add_version(&Key::new(ProjectId(9), "a"), None, &version(1, false)).unwrap();
    let state = changes.finish().unwrap();
    let [leaf, root] = &state.map().unflushed()[..] else { panic!("one section makes two nodes") };
    let section = "03 00*15 09 01";
    assert_bytes(
        leaf.bytes(),
        &format!("00 01 00*7 12 {section}  0100 5900 61  01 00*7 04*32 05*32 06 00*7 00 00*4  00 00 00 00"),
    );
    assert_bytes(root.bytes(), &format!("00 02 00*7 00  1200 2000 {section} {}", leaf.hash()));
    assert_bytes(&state.root().0, "95a824aaf21063aacbc632311ba928f79ce36d22dbc48f720fe8965294f0f00c");
}

/// Where nodes split is part of the format too, since every member must find the same root.
#[test]
fn the_root_of_many_changes() {
    let mut changes = State::empty(Arc::new(MemoryNodes::default())).change();
    for n in 0..1000u64 {
        let key = Key::new(ProjectId((n % 20).into()), (n % 700).to_string());
        let previous = changes.latest(&key).unwrap();
        changes.add_version(&key, previous.as_ref(), &version(n / 700 + 1, true)).unwrap();
        let request = RequestKey { expires: Time(n), id: RequestId::default() };
        changes.set_outcome(&request, Outcome::Saved(VersionNumber(n))).unwrap();
    }
    assert_bytes(
        &changes.finish().unwrap().root().0,
        "7b79f8d1c6ce8bda44344d6bb9650d8e28d2ba5578d89496892d12c28cd72ea3",
    );
}

#[test]
fn document_text() {
    #[derive(Debug, PartialEq, borsh::BorshSerialize, borsh::BorshDeserialize)]
    struct Note(u16);
    impl Document for Note {
        const KIND: &'static str = "note";
        const FORMAT: u32 = 3;
    }
    let text = format!("keel note 3\n0102{:.16}\n", Hash::of_bytes(&[1, 2]));
    assert_eq!(Note(0x201).to_text(), text);
    assert_eq!(Note::from_text(text.replace('\n', "\r\n").as_bytes()), Ok(Note(0x201)));
    assert_eq!(Note::from_text(text.replace("0102", "0103").as_bytes()), Err(Unreadable::Damaged));
    assert_eq!(Note::from_text(b"keel note 4"), Err(Unreadable::Format { found: 4, known: 3 }));
    assert_eq!(Note::from_text(b"keel note 2"), Err(Unreadable::Format { found: 2, known: 3 }));
}
