//! Any record of a sync opens and works afterwards, and so does any list of a watch's sent requests. Damage to a record
//! invents no agreement.
#![no_main]

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::Path;

use borsh::BorshDeserialize;
use keel_fuzz::{Damage, damage, decode, write_seeds};
use keel_proof::{Hash, RequestId, encode};
use keel_sync::State;
use keel_sync::fuzzed::{Agreed, Record};

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

/// The record's mark, its bodies, which the target gives their checksums, the sent requests, and later damage.
type Input = (Vec<u8>, Vec<Vec<u8>>, Vec<u8>, Damage);

fn zeroed<T: BorshDeserialize>() -> T {
    T::deserialize_reader(&mut std::io::repeat(0)).expect("zeros are valid")
}

fn seeds() -> [Vec<u8>; 2] {
    let mut unmarked = &include_bytes!("../../crates/sync/src/pair/record/format-2.bin")[..];
    let (_, old) = <(Hash, Vec<u8>)>::deserialize(&mut unmarked).expect("it is a record");
    let new = encode(&BTreeMap::from([("a", Some(([zeroed::<State>(); 2], Some(1_u64)))), ("b", None)]));
    [("", old), ("keel sync record 3\n", new)].map(|(mark, body)| {
        let damage: Damage = vec![(300, vec![1])];
        encode(&(mark, vec![body], encode(&("a", zeroed::<RequestId>())), damage))
    })
}

fn load(path: &Path) -> Result<Record> {
    Ok(Record::load(path.into(), File::open(path)?, false, None)?)
}

fn agreements(record: &Record) -> BTreeMap<String, Option<Agreed>> {
    record.names().map(|name| (name.clone(), record.get(name))).collect()
}

fn check((mut bytes, bodies, sent, later): Input) -> Result<()> {
    let folder = tempfile::tempdir()?;
    let (path, mut states) = (&folder.path().join("record"), vec![BTreeMap::new()]);
    fs::write(path.with_extension("sent"), sent)?;
    bytes.truncate(20);
    for body in
        [Vec::new()].into_iter().chain(bodies.iter().take(8).map(|it| encode(&(Hash::of_bytes(it), it))))
    {
        bytes.extend(body);
        fs::write(path, &bytes)?;
        let Ok(record) = load(path) else { return Ok(()) };
        states.push(agreements(&record));
    }

    let (mut record, agreed) = (load(path)?, Some(Agreed { source: zeroed(), destination: zeroed() }));
    let mut expected = agreements(&record);
    expected.insert("new".into(), agreed);
    record.note("new", agreed);
    record.flush()?;
    record.sent.note("next", zeroed())?;
    let record = load(path)?;
    assert_eq!(agreements(&record), expected);
    assert!(record.sent.has("next", zeroed()));

    states.push(expected);
    damage(path, &later)?;
    assert!(load(path).iter().all(|record| states.contains(&agreements(record))));
    Ok(())
}

libfuzzer_sys::fuzz_target!(init: write_seeds("sync_record", seeds()), |bytes: &[u8]| {
    decode(bytes).into_iter().for_each(|input| check(input).expect("the temporary folder works"));
});
