//! Every kind of message, and every kind of record that messages and the Merkle map carry, against the length and
//! hash in `pinned.txt`. A variant without a sample fails too.
//!
//! If a released line changes, this version cannot talk to the last, or read its disks. Add a variant instead, and send
//! it only at the next level.

mod messages;
mod records;
mod samples;

use std::fmt::{Debug, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::{Hash, encode};

trait Sample: BorshSerialize + BorshDeserialize + Debug {}
impl<T: BorshSerialize + BorshDeserialize + Debug> Sample for T {}

/// The lines of `pinned.txt`, and each sample's name and bytes.
#[derive(Default)]
struct Pins(String, Vec<(String, Vec<u8>)>);

impl Pins {
    fn structure<T: Sample>(&mut self, sample: T) {
        self.line(std::any::type_name::<T>().rsplit("::").next().unwrap(), &sample);
    }

    /// One sample of each variant, in order.
    fn variants<T: Sample>(&mut self, samples: impl IntoIterator<Item = T>) {
        let (name, mut tag) = (std::any::type_name::<T>().rsplit("::").next().unwrap(), 0);
        for sample in samples {
            let variant: String =
                format!("{sample:?}").chars().take_while(|it| it.is_alphanumeric()).collect();
            assert_eq!(
                encode(&sample)[0],
                tag,
                "{name}::{variant} is out of place, or one before it has no sample"
            );
            self.line(&format!("{name}::{variant}"), &sample);
            tag += 1;
        }
        let unknown =
            borsh::from_slice::<T>(&[tag]).is_err_and(|why| why.to_string().contains("variant tag"));
        assert!(unknown, "variant {tag} of {name} has no sample");
    }

    fn line<T: Sample>(&mut self, name: &str, sample: &T) {
        let bytes = encode(sample);
        assert_eq!(encode(&borsh::from_slice::<T>(&bytes).unwrap()), bytes, "{name}");
        writeln!(self.0, "{name} {} {}", bytes.len(), &Hash::of_bytes(&bytes).to_string()[..16]).unwrap();
        self.1.push((name.into(), bytes));
    }
}

#[test]
fn every_kind_has_its_pinned_bytes() {
    let mut pins = Pins(format!("version {}\n", keel_wire::VERSION), Vec::new());
    messages::pin(&mut pins);
    records::pin(&mut pins);
    let pinned = include_str!("pinned.txt");
    let changed = Vec::from_iter(pins.0.lines().filter(|line| !pinned.lines().any(|it| it == *line)));
    assert!(pins.0 == pinned, "pinned.txt differs. It lacks these lines:\n{}", changed.join("\n"));
}

/// A certificate file can hold an order, and so any command or record.
#[test]
fn the_page_on_certificates_describes_every_type_that_one_can_hold() {
    const KINDS: [&str; 8] =
        ["SaveProof", "Citation", "Version", "EpochChange", "Command", "Record", "Change", "Progress"];
    let mut pins = Pins::default();
    messages::pin(&mut pins);
    records::pin(&mut pins);
    let mut script = "from verify_certificate import decode\n".to_owned();
    for (name, bytes) in &pins.1 {
        if let Some(kind) = name.split("::").next().filter(|kind| KINDS.contains(kind)) {
            writeln!(script, "print({name:?}); decode({kind:?}, bytes({bytes:?}))").unwrap();
        }
    }
    let spec = concat!(env!("CARGO_MANIFEST_DIR"), "/../../spec");
    let python =
        std::process::Command::new("python3").args(["-c", &script]).current_dir(spec).output().unwrap();
    let last = String::from_utf8_lossy(&python.stdout).lines().last().unwrap_or_default().to_owned();
    let why = String::from_utf8_lossy(&python.stderr);
    assert!(python.status.success(), "bring {last} up to date in docs/reference/certificate.md: {why}");
}
