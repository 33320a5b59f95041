//! Adds one to a counter that anyone at any site may be adding to as well.
//!
//! ```sh
//! cargo run -- demo -- cargo run -p keel --example counter
//! ```

use keel::{Condition, ErrorKind, Keel};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let project = Keel::open().await?.project("demo").await?;
    loop {
        let (count, condition) = match project.open("counter").await {
            Ok(file) => {
                let count: u64 = str::from_utf8(&file.read_at(0, 64).await?)?.trim().parse()?;
                (count + 1, Condition::Version(file.version()))
            }
            Err(error) if error.kind() == ErrorKind::NotFound => (1, Condition::Absent),
            Err(error) => return Err(error.into()),
        };
        match project.write("counter", count.to_string(), condition).await {
            // Someone else came first, and this save will never apply.
            Err(error) if error.kind() == ErrorKind::Conflict => continue,
            saved => {
                let saved = saved?;
                let signers = saved.certificate.votes.len();
                println!("the counter is {count}: version {}, signed by {signers} members", saved.version);
                return Ok(());
            }
        }
    }
}
