//! One line of a history.

use std::borrow::Cow;
use std::fmt;
use std::io::{self, Write};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// One line. It borrows its text, so that neither writing nor reading one allocates.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Record<'a> {
    pub phase: Phase,
    pub op: Op,
    /// The index of the `[[traffic]]` table that the operation came from.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stream: Option<i64>,
    /// Names one client, which has its own memory of what it has seen.
    #[serde(borrow)]
    pub user: Name<'a>,
    #[serde(borrow)]
    pub site: Name<'a>,
    #[serde(borrow)]
    pub project: Name<'a>,
    #[serde(borrow)]
    pub home: Name<'a>,
    pub f: u8,
    /// For `list`, where the page begins.
    #[serde(borrow, default)]
    pub path: Name<'a>,
    pub due_us: i64,
    pub start_us: i64,
    pub end_us: i64,
    pub outcome: Outcome,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub version: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub size: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hash: Option<ShortHash>,
    #[serde(borrow, skip_serializing_if = "Option::is_none")]
    pub request: Option<Name<'a>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub if_version: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub offset: Option<u64>,
    /// `read_version`: the version that was asked for.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub asked: Option<u64>,
    /// `list`: the path and version of each file on the page, which covers all from `path` to its last.
    #[serde(borrow, skip_serializing_if = "Option::is_none")]
    pub listed: Option<Vec<(Name<'a>, u64)>>,
    /// `list`: no file follows this page.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub last_page: Option<bool>,
    /// How the answer differed from what the load had saved, if it did.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub wrong: Option<String>,
    /// The client's error.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    Preload,
    Warmup,
    #[default]
    Run,
    Audit,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Op {
    Save,
    Create,
    SaveIf,
    Delete,
    #[default]
    Read,
    FreshRead,
    ReadRange,
    ReadVersion,
    ReadMissing,
    List,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    #[default]
    Ok,
    Absent,
    Conflict,
    /// The update was certainly not applied.
    Refused,
    /// The update got no answer, and may yet apply.
    Unknown,
    /// A read with no answer.
    Failed,
}

/// The name of a user, project or request. `lab/README.md` allows either a number or text.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize)]
#[serde(untagged)]
pub enum Name<'a> {
    Number(i64),
    Text(Cow<'a, str>),
}

/// The first 16 hex digits of a BLAKE3 hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ShortHash(pub u64);

impl Record<'_> {
    pub fn write_line(&self, mut out: impl Write) -> io::Result<()> {
        serde_json::to_writer(&mut out, self)?;
        out.write_all(b"\n")
    }
}

impl Op {
    pub fn is_update(self) -> bool {
        matches!(self, Self::Save | Self::Create | Self::SaveIf | Self::Delete)
    }
}

impl Outcome {
    pub fn is_answer(self) -> bool {
        matches!(self, Self::Ok | Self::Absent | Self::Conflict)
    }
}

impl ShortHash {
    pub fn of(hash: &[u8; 32]) -> Self {
        Self(u64::from_be_bytes(std::array::from_fn(|index| hash[index])))
    }
}

impl Default for Name<'_> {
    fn default() -> Self {
        "".into()
    }
}

impl<'a> From<&'a str> for Name<'a> {
    fn from(text: &'a str) -> Self {
        Self::Text(text.into())
    }
}

impl From<String> for Name<'_> {
    fn from(text: String) -> Self {
        Self::Text(text.into())
    }
}

impl From<u32> for Name<'_> {
    fn from(number: u32) -> Self {
        Self::Number(number.into())
    }
}

macro_rules! display_as_in_json {
    ($($name:ty),*) => {$(
        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.serialize(f)
            }
        }
    )*};
}

display_as_in_json!(Phase, Op, Outcome, Name<'_>, ShortHash);

impl Serialize for ShortHash {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&format_args!("{:016x}", self.0))
    }
}

impl<'de> Deserialize<'de> for ShortHash {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let parsed = match Name::deserialize(deserializer)? {
            // Some writers give an empty hash where there are no bytes.
            Name::Text(text) if text.is_empty() => Some(0),
            Name::Text(text) => text.get(..16).and_then(|digits| u64::from_str_radix(digits, 16).ok()),
            Name::Number(_) => None,
        };
        parsed.map(Self).ok_or_else(|| de::Error::custom("a hash is 16 hex digits"))
    }
}

impl<'de: 'a, 'a> Deserialize<'de> for Name<'a> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(NameVisitor)
    }
}

struct NameVisitor;

impl<'de> de::Visitor<'de> for NameVisitor {
    type Value = Name<'de>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a number or text")
    }

    fn visit_unit<E>(self) -> Result<Self::Value, E> {
        Ok(Name::default())
    }

    fn visit_i64<E>(self, number: i64) -> Result<Self::Value, E> {
        Ok(Name::Number(number))
    }

    fn visit_u64<E>(self, number: u64) -> Result<Self::Value, E> {
        Ok(Name::Number(number.cast_signed()))
    }

    fn visit_borrowed_str<E>(self, text: &'de str) -> Result<Self::Value, E> {
        Ok(text.into())
    }

    fn visit_str<E>(self, text: &str) -> Result<Self::Value, E> {
        Ok(text.to_owned().into())
    }
}
