use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use keel_proof::catalog::Project;
use keel_proof::content::{CHUNK_BYTES, Content, Need, Walk};
use keel_proof::limits::{KEYRING_ENTRY_BYTES, METADATA_BYTES};
use keel_proof::{Blob, ClusterId, Hash, Metadata, PublicKey, RingId, SecretKey, SiteId, Time, Verifier};

use super::cipher::{Keys, Kind, ProjectKey, SEGMENT_BYTES, stored_range, stored_size};
use super::encoder::{Builder, Encoder, Roots};
use super::keyring::{Keyring, MOST_HOLDERS};
use super::trust::{Known, Trust};
use super::{PrivacyError, Role, envelope};

const FOUNDER: u32 = 0;
const COLLEAGUE: u32 = 1;
const ATTACKER: u32 = 2;

fn user(number: u32) -> SecretKey {
    SecretKey::from_seed(Hash::of("user", &number).0)
}

fn keys(seed: u8) -> Keys {
    Keys(vec![Arc::new(ProjectKey { generation: 0, secret: [seed; 32] })])
}

fn noise(size: u64) -> Vec<u8> {
    let mut bytes = vec![0; size as usize];
    blake3::Hasher::new().finalize_xof().fill(&mut bytes);
    bytes
}

fn segments<'a>(message: &'a [u8], range: &Range<u64>) -> &'a [u8] {
    let Range { start, end } = stored_range(range);
    &message[start as usize..message.len().min(end as usize)]
}

#[test]
fn any_range_of_a_chunk_decrypts_from_its_own_segments() {
    let keys = keys(1);
    for size in [1, 64, SEGMENT_BYTES - 1, SEGMENT_BYTES, SEGMENT_BYTES + 1, 131_071, 131_073, 500_000] {
        let plain = noise(size);
        let message = keys.current().encrypt(Kind::Data, &plain);
        assert_eq!(message.len() as u64, stored_size(size));
        let edges = [0, 1, SEGMENT_BYTES - 1, SEGMENT_BYTES, 3 * SEGMENT_BYTES + 5, size - 1, size];
        for range in edges.into_iter().flat_map(|start| edges.map(|end| start..end)) {
            if !range.is_empty() && range.end <= size {
                let read = keys.decrypt_data(size, range.clone(), segments(&message, &range)).unwrap();
                assert_eq!(read, plain[range.start as usize..range.end as usize]);
            }
        }
    }
}

#[test]
fn a_chunk_that_was_altered_or_has_another_key_does_not_decrypt() {
    let (keys, size) = (keys(1), 2 * SEGMENT_BYTES);
    let message = keys.current().encrypt(Kind::Data, &noise(size));
    let fails = |keys: &Keys, size, bytes: &[u8]| {
        keys.decrypt_data(size, 0..size, bytes) == Err(PrivacyError::Undecryptable)
    };
    let (first, second) = message.split_at(message.len() / 2);
    for at in (0..40).chain(first.len() - 20..first.len() + 40) {
        let mut altered = message.clone();
        altered[at] ^= 1;
        assert!(fails(&keys, size, &altered), "{at}");
    }
    assert!(fails(&self::keys(2), size, &message));
    assert!(fails(&keys, size, &[second, first].concat()));
    assert!(fails(&keys, size, first) && fails(&keys, SEGMENT_BYTES, first) && fails(&keys, size, &[]));
    assert!(keys.decrypt(Kind::Index, &message).is_err());
}

#[test]
fn no_two_inputs_share_a_salt() {
    let keys = keys(1);
    let inputs =
        [(Kind::Data, &b"x"[..]), (Kind::Data, b"x\0"), (Kind::Index, b"x"), (Kind::Envelope(None), b"x")];
    let salts = inputs.map(|(kind, plain)| keys.current().encrypt(kind, plain)[4..20].to_vec());
    assert_eq!(BTreeSet::from(salts).len(), inputs.len());
}

/// Pins the format. If this test fails, files that were saved earlier can no longer be read.
#[test]
fn the_bytes_of_an_encrypted_file() {
    let (roots, _) = build(&keys(1), &noise(3 * CHUNK_BYTES));
    assert_eq!(format!("{:.16} {}", roots.stored.root, roots.stored.size), "ba421a074139f856 3202180");
}

fn build(keys: &Keys, file: &[u8]) -> (Roots, BTreeMap<Hash, Blob>) {
    let encoder = Encoder::private(Arc::clone(keys.current()));
    let (mut builder, mut chunks) = (Builder::new(&encoder), Vec::new());
    file.chunks(700_001).for_each(|piece| builder.push(&encoder, piece, &mut chunks));
    let roots = builder.finish(&encoder, &mut chunks);
    (
        roots,
        chunks.into_iter().map(|chunk| chunk.into_chunk()).map(|chunk| (chunk.hash, chunk.bytes)).collect(),
    )
}

/// The sizes of a stored tree's leaves, and every chunk that the tree names.
fn walk_stored(content: Content, chunks: &BTreeMap<Hash, Blob>) -> (Vec<u64>, BTreeSet<Hash>) {
    let (mut walk, mut sizes, mut named) =
        (Walk::range(content, 0..u64::MAX).unwrap(), Vec::new(), BTreeSet::new());
    while let Some(need) = walk.need() {
        named.insert(match need {
            Need::Index(hash) => walk.open(&chunks[&hash]).map(|()| hash).unwrap(),
            Need::Data(piece) => {
                assert_eq!(chunks[&piece.hash].len() as u64, piece.size);
                sizes.push(piece.size);
                piece.hash
            }
        });
    }
    (sizes, named)
}

#[test]
fn the_stored_tree_keeps_every_chunk_that_the_readers_tree_needs() {
    // Enough for two levels of indexes.
    let (keys, file) = (keys(1), noise(130 * CHUNK_BYTES));
    let (Roots { readers, stored }, chunks) = build(&keys, &file);
    assert_eq!((readers.size, readers.depth), (file.len() as u64, 2));
    assert_eq!(walk_stored(stored, &chunks).1, chunks.keys().copied().collect());

    let (mut walk, mut read) = (Walk::range(readers, 0..u64::MAX).unwrap(), Vec::new());
    while let Some(need) = walk.need() {
        match need {
            Need::Index(hash) => {
                walk.open_decrypted(&keys.decrypt(Kind::Index, &chunks[&hash]).unwrap()).unwrap()
            }
            Need::Data(piece) => {
                read.extend(keys.decrypt_data(piece.size, piece.range, &chunks[&piece.hash]).unwrap())
            }
        }
    }
    assert!(read == file);
}

#[test]
fn the_sizes_of_chunks_depend_on_the_key_and_show_no_exact_boundary() {
    let file = noise(8 * CHUNK_BYTES);
    let [ours, theirs] = [1, 2].map(|seed| {
        let (roots, chunks) = build(&keys(seed), &file);
        walk_stored(roots.stored, &chunks).0
    });
    let (_index, data) = ours.split_last().unwrap();
    assert!(data.iter().all(|size| size % stored_size(SEGMENT_BYTES) == 0), "{ours:?}");
    assert_ne!(ours, theirs);
    assert_eq!(stored_size("positive".len() as u64), stored_size("inconclusive".len() as u64));
}

#[test]
fn an_insertion_makes_few_new_chunks() {
    let (keys, mut file) = (keys(1), noise(16 * CHUNK_BYTES));
    let before = build(&keys, &file).1;
    file.splice(5_000_000..5_000_000, *b"inserted");
    let after = build(&keys, &file).1;
    assert!(after.keys().filter(|hash| !before.contains_key(hash)).count() <= 5);
}

#[test]
fn an_envelope_opens_only_with_its_own_content_and_fits_in_a_version() {
    let keys = keys(1);
    let [ours, other] = [&b"ours"[..], b"other"].map(|bytes| build(&keys, bytes).0);
    let metadata = |size| Metadata::from([("a".into(), vec![7; size].into())]);
    let seal =
        |nonce, size| envelope::seal(keys.current(), "a", Hash([nonce; 32]), Some(ours), metadata(size));
    let sealed = seal(0, 3891).unwrap();
    assert!(sealed.iter().map(|(name, value)| 8 + name.len() + value.len()).sum::<usize>() <= METADATA_BYTES);
    assert!(seal(0, 3892).is_err() && seal(1, 3891).unwrap() != sealed);

    assert_eq!(envelope::open(&keys, Some(ours.stored), &sealed), Ok((Some(ours.readers), metadata(3891))));
    for (stored, sealed) in
        [(Some(other.stored), &sealed), (None, &sealed), (Some(ours.stored), &metadata(1))]
    {
        assert_eq!(envelope::open(&keys, stored, sealed), Err(PrivacyError::Undecryptable));
    }
}

fn project_of(founder: u32) -> Project {
    Project::new(RingId(1), "trial", SiteId(0), 1, user(founder).public(), 0).into_private()
}

fn empty() -> Keyring {
    Keyring::empty(ClusterId::default(), project_of(FOUNDER).id)
}

/// Whether the keyring takes this as its next entry.
fn append(keyring: &mut Keyring, entry: &[u8]) -> bool {
    let position = keyring.fingerprint().map_or(0, |_| keyring.position() + 1);
    keyring.apply(&Verifier::default(), position, entry)
}

fn founded() -> Keyring {
    let mut keyring = empty();
    let first = keyring.found(&project_of(FOUNDER), &user(FOUNDER), 0, Hash([1; 32])).unwrap();
    assert!(append(&mut keyring, &first));
    keyring
}

fn change(keyring: &mut Keyring, author: u32, changes: &[(u32, Option<Role>)]) -> Result<Blob, PrivacyError> {
    let changes = changes.iter().map(|(number, role)| (user(*number).public(), *role)).collect();
    let position = keyring.position() + 1;
    let entry = keyring.change(
        &user(author),
        position,
        &keyring.with_consequences(changes),
        Hash::of("key", &position),
    )?;
    assert!(append(keyring, &entry));
    Ok(entry)
}

fn secrets(keyring: &Keyring, holder: u32) -> Result<Vec<[u8; 32]>, PrivacyError> {
    Ok(keyring.open(&user(holder))?.0.iter().map(|key| key.secret).collect())
}

#[test]
fn a_removal_changes_the_key_and_a_newcomer_gets_all_the_earlier_ones() {
    let mut keyring = founded();
    change(&mut keyring, FOUNDER, &[(ATTACKER, Some(Role::Member))]).unwrap();
    let kept = secrets(&keyring, ATTACKER).unwrap();
    change(&mut keyring, FOUNDER, &[(ATTACKER, None)]).unwrap();
    assert_eq!(secrets(&keyring, ATTACKER), Err(PrivacyError::NoKey));
    // Remove the user again. The key must change even for a non-holder, to whom a refused share may have revealed
    // it.
    change(&mut keyring, FOUNDER, &[(ATTACKER, None)]).unwrap();
    change(&mut keyring, FOUNDER, &[(COLLEAGUE, Some(Role::Member))]).unwrap();
    let all = secrets(&keyring, COLLEAGUE).unwrap();
    assert_eq!((&all[..1], BTreeSet::from_iter(&all).len()), (&kept[..], 3));
    assert_eq!(change(&mut keyring, FOUNDER, &[(FOUNDER, None)]), Err(PrivacyError::SelfRemoval));
}

#[test]
fn only_the_founder_whom_the_id_names_can_begin_a_keyring() {
    let mut keyring = empty();
    let first = keyring.found(&project_of(ATTACKER), &user(ATTACKER), 0, Hash([1; 32])).unwrap();
    assert!(!append(&mut keyring, &first));
    // Not even the founder can begin it twice.
    let second = founded().found(&project_of(FOUNDER), &user(FOUNDER), 1, Hash([2; 32])).unwrap();
    assert!(!append(&mut founded(), &second));
}

#[test]
fn only_a_present_owner_can_add_a_reader_or_change_the_key() {
    let mut keyring = founded();
    change(&mut keyring, FOUNDER, &[(COLLEAGUE, Some(Role::Member)), (3, Some(Role::Owner))]).unwrap();
    change(&mut keyring, FOUNDER, &[(3, None)]).unwrap();
    assert_eq!(
        change(&mut keyring, COLLEAGUE, &[(ATTACKER, Some(Role::Member))]),
        Err(PrivacyError::NotOwner)
    );

    let key = ProjectKey { generation: 2, secret: [9; 32] };
    let readers = [FOUNDER, ATTACKER].map(|number| user(number).public());
    for (author, is_new) in [ATTACKER, COLLEAGUE, 3].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (forged, before) = (keyring.forge(&user(author), 3, &key, is_new, &readers), keyring.clone());
        assert!(!append(&mut keyring, &forged) && keyring == before);
    }
}

#[test]
fn an_owners_entry_counts_only_unaltered_and_in_its_own_place() {
    let (before, verifier) = (founded(), Verifier::default());
    let entry = change(&mut before.clone(), FOUNDER, &[(COLLEAGUE, Some(Role::Member))]).unwrap();
    for at in 0..entry.len() {
        let mut altered = entry.to_vec();
        altered[at] ^= 1;
        assert!(!append(&mut before.clone(), &altered), "{at}");
    }
    assert!(!before.clone().apply(&verifier, 2, &entry));
    let mut fork = before.clone();
    change(&mut fork, FOUNDER, &[(ATTACKER, Some(Role::Member))]).unwrap();
    let next = change(&mut fork, FOUNDER, &[(3, Some(Role::Member))]).unwrap();
    let mut genuine = before;
    assert!(append(&mut genuine, &entry) && !append(&mut genuine, &next));
}

#[test]
fn a_holder_who_was_given_another_key_than_the_rest_is_told_so() {
    let (mut keyring, other) = (founded(), ProjectKey { generation: 0, secret: [9; 32] });
    let entry = keyring.forge(&user(FOUNDER), 1, &other, false, &[user(COLLEAGUE).public()]);
    assert!(append(&mut keyring, &entry));
    assert_eq!(secrets(&keyring, COLLEAGUE), Err(PrivacyError::WrongKey));
}

#[test]
fn an_owner_who_leaves_or_steps_down_loses_her_recovery_keys() {
    for fate in [None, Some(Role::Member)] {
        let mut keyring = founded();
        change(&mut keyring, FOUNDER, &[(COLLEAGUE, Some(Role::Owner)), (10, Some(Role::Recovery))]).unwrap();
        change(&mut keyring, 10, &[(11, Some(Role::Recovery))]).unwrap();
        change(&mut keyring, COLLEAGUE, &[(12, Some(Role::Recovery))]).unwrap();
        change(&mut keyring, COLLEAGUE, &[(FOUNDER, fate)]).unwrap();
        assert_eq!([10, 11, 12].map(|key| secrets(&keyring, key).map_or(0, |all| all.len())), [0, 0, 2]);
    }
}

#[test]
fn the_key_of_a_project_with_the_most_members_can_still_be_changed() {
    let mut keyring = founded();
    let members = Vec::from_iter((1..MOST_HOLDERS as u32).map(|number| (number, Some(Role::Member))));
    change(&mut keyring, FOUNDER, &members).unwrap();
    assert_eq!(
        change(&mut keyring, FOUNDER, &[(999, Some(Role::Member))]),
        Err(PrivacyError::InvalidHolders)
    );
    assert!(change(&mut keyring, FOUNDER, &[(999, None)]).unwrap().len() <= KEYRING_ENTRY_BYTES);
}

#[test]
fn no_key_is_wrapped_for_a_key_that_anyone_can_use() {
    let changes = BTreeMap::from([(PublicKey([0; 32]), Some(Role::Member))]);
    assert_eq!(
        founded().change(&user(FOUNDER), 1, &changes, Hash::default()),
        Err(PrivacyError::InvalidHolders)
    );
}

#[test]
fn a_remembered_keyring_never_gives_way_to_an_older_one_or_to_a_fork_that_nobody_accepted() {
    let old = founded();
    let (mut new, mut fork) = (old.clone(), old.clone());
    change(&mut new, FOUNDER, &[(ATTACKER, None)]).unwrap();
    for number in 5..9 {
        change(&mut fork, FOUNDER, &[(number, None)]).unwrap();
    }
    let (mut trust, project) = (Trust::default(), old.project());
    let mut learn = |keyring: &Keyring, accepted| {
        trust.learn(project, Known { keyring: keyring.clone().into(), accepted });
        (*trust.keyring(project).unwrap().keyring).clone()
    };
    for (offered, accepted) in [(&new, None), (&old, None), (&old, Some(Time(1))), (&fork, None)] {
        assert_eq!(learn(offered, accepted), new);
    }
    assert_eq!(learn(&fork, Some(Time(2))), fork);
}
