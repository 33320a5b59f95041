//! However its files are damaged, the vote log recovers every synced record or none, and works afterwards.
#![no_main]

use std::io;

use keel_fuzz::{decode, write_seeds};
use keel_proof::{Blob, encode};
use keel_store::log::{Files, Log, MemoryFiles};

/// Segments are so small that a few records fill one.
const SEGMENT_BYTES: u64 = 4096 + 512;

/// Each record's size, and whether the records before it are forgotten.
type Records = Vec<(u8, bool)>;

/// A file, an offset, and the bytes to write there. Empty bytes mean that the file is removed.
type Damage = Vec<(u8, u16, Blob)>;

fn seed() -> Vec<u8> {
    let records: Records = (0..20).map(|n| (200, n == 7)).collect();
    let damage: Damage = vec![(1, 4100, vec![1].into()), (2, 0, Blob::default())];
    encode(&(records, damage))
}

fn open(files: &MemoryFiles) -> io::Result<(Log<MemoryFiles>, Vec<Blob>)> {
    Log::open(files.clone(), SEGMENT_BYTES).map(|(log, contents)| (log, contents.records))
}

fn append(log: &mut Log<MemoryFiles>, kept: &mut Vec<Blob>, record: Vec<u8>) -> io::Result<()> {
    kept.push(record.clone().into());
    log.append(record.into());
    log.write().and_then(|()| log.sync())
}

fn check(records: Records, damage: Damage) -> io::Result<()> {
    let mut files = MemoryFiles::default();
    let (mut log, mut synced) = open(&files)?;
    for (number, (size, forget)) in records.into_iter().enumerate() {
        if forget {
            log.mark();
            log.forget();
            synced.clear();
        }
        append(&mut log, &mut synced, vec![number as u8; size.into()])?;
    }
    for (file, offset, bytes) in damage {
        if bytes.is_empty() {
            files.remove(file.into())
        } else {
            files.write(file.into(), offset.into(), &bytes)
        }?;
    }
    let (mut log, mut recovered) = open(&files)?;
    assert!(recovered.is_empty() || recovered == synced);
    append(&mut log, &mut recovered, vec![0])?;
    assert_eq!(open(&files)?.1, recovered);
    Ok(())
}

libfuzzer_sys::fuzz_target!(init: write_seeds("log", [seed()]), |bytes: &[u8]| {
    if let Some((records, damage)) = decode(bytes) {
        check(records, damage).expect("a disk in memory does not fail");
    }
});
