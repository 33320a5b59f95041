//! Adds one to a counter that anyone at any site may be adding to as well.
//!
//! ```sh
//! cargo run --release -- demo -- cargo run --release -p keel-client --example counter
//! ```

use keel_client::{Error, Pick, Profile, Recency, WHOLE};
use keel_proof::{Condition, Key, Outcome, VersionNumber};

#[tokio::main]
async fn main() -> Result<(), Error> {
    let profile = Profile::open(Profile::usual_place()?)?;
    let user = profile.connect()?;
    let key = Key::new(user.client().project("demo").await?.id, "counter");
    loop {
        let file = user.read(&key, Pick::Latest, WHOLE, Recency::Fresh).await?;
        let count = String::from_utf8_lossy(&file.bytes).parse().unwrap_or(0u64) + 1;
        let seen = file.version.as_ref().map_or(VersionNumber(0), |version| version.number);

        let outcome = user.save(&key, count.to_string().into(), Condition::Version(seen)).await?;
        // A conflict is certified too: someone else came first, and this save will never apply.
        if !matches!(outcome.value, Outcome::Conflict { .. }) {
            profile.remember(&user)?;
            let signers = outcome.certificate.votes.len();
            println!("the counter is {count}: version {}, signed by {signers} members", outcome.saved()?);
            return Ok(());
        }
    }
}
