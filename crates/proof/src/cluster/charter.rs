//! How a lab's web site comes to act for people (rule W30).
//!
//! A person whom a site signs in is named by a hash of her lab's key and her account, so nobody has a key of that name.
//! The lab's key stays off the site. It can charter another site, which then finds the same people.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::group::Group;
use crate::{ClusterId, Document, Hash, Invalid, Key, Metadata, ProjectId, PublicKey, SecretKey};
use crate::{Signature, Verifier, encode};

/// The catalog has each [`Tie`] under this prefix.
pub const TIES: &str = "accounts/";

const TIE_LABEL: &str = "tie";

/// A lab lets the site that has this key sign its people in.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Charter {
    pub lab: PublicKey,
    /// The name of the lab's group.
    pub group: String,
    pub site: PublicKey,
    pub signature: Signature,
}

/// A site's word that someone has signed in.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignIn {
    pub charter: Charter,
    /// A hash of what her provider calls her.
    pub account: Hash,
    /// The name under which she is enrolled, if she is new.
    pub name: String,
}

/// A site's word that an account belongs to someone who was enrolled before she came there (rule W30). It gives nobody a
/// right. It is no [record](crate::catalog::Record), so no order can hold one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tie {
    pub charter: Charter,
    pub account: Hash,
    pub person: PublicKey,
}

impl Tie {
    pub fn key(&self) -> Key {
        self.charter.tie_key(self.account)
    }

    pub fn to_metadata(&self) -> Metadata {
        Metadata::from([(TIE_LABEL.to_owned(), encode(self).into())])
    }

    pub fn from_metadata(metadata: &Metadata) -> Option<Self> {
        crate::extension::value(metadata.get(TIE_LABEL)?).ok()
    }
}

impl Document for Charter {
    const KIND: &'static str = "charter";
    const FORMAT: u32 = 1;
}

impl Charter {
    pub fn new(cluster: ClusterId, lab: &SecretKey, group: String, site: PublicKey) -> Self {
        Self { lab: lab.public(), signature: lab.sign(&digest(cluster, &group, site)), group, site }
    }

    pub fn group_key(&self) -> PublicKey {
        Group::key_of(&self.group)
    }

    /// What names the person who has this account. It does not depend on the site.
    pub fn person(&self, account: Hash) -> PublicKey {
        PublicKey(Hash::of("keel/signed-in/1", &(self.lab, &self.group, account)).0)
    }

    /// Where the catalog has this account's [`Tie`]. It does not depend on the site either.
    pub fn tie_key(&self, account: Hash) -> Key {
        Key::new(ProjectId::CATALOG, format!("{TIES}{}", self.person(account)))
    }
}

fn digest(cluster: ClusterId, group: &str, site: PublicKey) -> Hash {
    Hash::of("keel/charter/1", &(cluster, group, site))
}

impl Verifier {
    pub fn charter(&self, cluster: ClusterId, charter: &Charter) -> Result<(), Invalid> {
        if charter.lab.is_weak() {
            return Err(Invalid::Malformed("anyone can sign for this key"));
        }
        self.signature(&charter.lab, &digest(cluster, &charter.group, charter.site), &charter.signature)
    }
}
