//! However a mount's journal is damaged, a file is recovered in a state that it had. Without damage, that is its last.
#![no_main]

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_client::{Attributes, Kind, Timestamp};
use keel_fuzz::{Damage, damage, decode, write_seeds};
use keel_mount::Journal;
use keel_mount::fuzzed::{Attempt, Change, Event, Log, Spool, Token};
use keel_proof::encode;

const TOKEN: Token = Token(1);

#[derive(BorshSerialize, BorshDeserialize)]
enum Step {
    Write(u16, Vec<u8>),
    Resize(u16),
    Send,
    RewriteLog,
}

/// The steps, damage to the log and to the bytes, and what the files `about` and `notices` hold.
type Input = (Vec<Step>, Damage, Damage, Vec<u8>, Vec<u8>);

fn seeds() -> [Vec<u8>; 2] {
    [Damage::new(), vec![(120, vec![1]), (400, Vec::new())]].map(|damage| {
        let write = |offset| Step::Write(offset, vec![offset as u8 + 1; 40]);
        let steps =
            vec![write(0), write(40), Step::RewriteLog, Step::Send, write(20), Step::Resize(50), write(90)];
        encode(&(steps, damage.clone(), damage, vec![0_u8; 48], vec![0_u8; 20]))
    })
}

/// Writes a journal, and returns each state that the file had.
fn write(folder: &Path, steps: Vec<Step>) -> io::Result<Vec<Vec<u8>>> {
    let (mut spool, time) = (Spool::open(folder)?, Timestamp { seconds: 0, nanos: 0 });
    let mut log = Log::open(folder, &Log::recover(folder, &spool)?, keel_proof::Ruleset::NEWEST)?;
    let mut change = Change::new("file".into(), Attributes::bare(Kind::File), None);
    log.append(&[(TOKEN, Event::Begun(change.clone()))])?;
    let (mut file, mut states) = (Vec::new(), vec![Vec::new()]);
    for step in steps {
        let event = match step {
            Step::Write(offset, bytes) if !bytes.is_empty() => {
                let range = usize::from(offset)..usize::from(offset) + bytes.len();
                file.resize(range.end.max(file.len()), 0);
                file[range].copy_from_slice(&bytes);
                Event::Written { offset: offset.into(), run: spool.append(&bytes)?, time }
            }
            Step::Resize(size) => {
                file.resize(size.into(), 0);
                Event::Resized { size: size.into(), time }
            }
            Step::Send => Event::Sent(Attempt { revision: change.revision, run: 1 }),
            Step::Write(..) | Step::RewriteLog => {
                log.rewrite([(TOKEN, &change, &Default::default())].into_iter())?;
                continue;
            }
        };
        log.append(&[(TOKEN, event.clone())])?;
        change.apply(event);
        states.push(file.clone());
    }
    Ok(states)
}

fn bytes_of(change: &Change) -> io::Result<Vec<u8>> {
    let (mut file, mut bytes): (File, _) = (tempfile::tempfile()?, Vec::new());
    file.set_len(change.contents.size())?;
    assert_eq!(change.contents.plan(0..u64::MAX).write_local(&file)?, []);
    file.read_to_end(&mut bytes).map(|_| bytes)
}

fn check((steps, to_log, to_bytes, about, notices): Input) -> io::Result<()> {
    let place = tempfile::tempdir()?;
    let folder = &place.path().join("journal");
    fs::create_dir(folder)?;
    let states = write(folder, steps)?;
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        damage(&path, if path.ends_with("log") { &to_log } else { &to_bytes })?;
    }
    fs::write(folder.join("about"), about)?;
    fs::write(folder.join("notices"), notices)?;
    for journal in Journal::all(place.path())? {
        drop((journal.notices()?, journal.unsaved()));
    }

    let recovered = match Log::recover(folder, &Spool::open(folder)?) {
        Err(error) if !to_log.is_empty() && error.to_string().contains("is damaged") => return Ok(()),
        Err(error) if !to_log.is_empty() && error.to_string().contains("is in format") => return Ok(()),
        recovered => recovered?,
    };
    Log::open(folder, &recovered, keel_proof::Ruleset::NEWEST)?;
    let file = recovered.changes.first().map(|(_, change)| bytes_of(change)).transpose()?;
    assert!(file.iter().all(|file| states.contains(file)));
    let is_told = !to_bytes.is_empty() && recovered.cut_short == ["file"];
    assert!(file.as_ref() == states.last() || is_told || !to_log.is_empty());
    let again = Log::recover(folder, &Spool::open(folder)?)?;
    assert_eq!(again.changes.first().map(|(_, change)| bytes_of(change)).transpose()?, file);
    Ok(())
}

libfuzzer_sys::fuzz_target!(init: write_seeds("mount_journal", seeds()), |bytes: &[u8]| {
    decode(bytes).into_iter().for_each(|input| check(input).expect("the temporary folder works"));
});
