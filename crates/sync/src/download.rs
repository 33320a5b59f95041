//! Downloads one file or link from Keel to this machine.

use anyhow::{Context, Result};
use keel_client::{Attributes, Draft, Kind, User, WHOLE};

use crate::turns::Turn;
use crate::{Copied, Done, Expect, LinkRule, LocalEntry, LocalPath, Stored, on_disk};

/// Nothing appears at `path` until the whole file is verified and synced. If a large download is interrupted, the
/// next download resumes it.
///
/// `expect` may ask Keel about the file that is replaced. It is awaited beside the fetch of a small file, and after
/// that of a large one, so its answer is recent.
///
/// The file is fetched at once, and gets its name in its turn.
pub async fn download_in_turn(
    user: &User,
    file: &Stored,
    path: LocalPath,
    expect: impl Future<Output = Result<Expect>>,
    links: &LinkRule,
    turn: &Turn,
) -> Result<Copied> {
    let written = write(user, file, path.clone(), expect, links, turn).await;
    Ok(copied(file, &written.with_context(|| format!("{} to {path}", file.address))?))
}

pub fn copied(file: &Stored, written: &LocalEntry) -> Copied {
    let path = written.path.to_path();
    let done = Done::Wrote { from: file.address.clone(), number: file.number, size: file.content.size, path };
    Copied { done, source: file.state(), destination: written.state(file.content) }
}

pub fn attributes_on_disk(file: &Stored) -> Attributes {
    let stored = file.attributes();
    Attributes { modified: stored.modified.or(Some(file.time.into())), ..stored }
}

pub async fn fetch_draft(user: &User, file: &Stored, path: &LocalPath) -> Result<Draft> {
    let draft = path.open_draft(attributes_on_disk(file))?;
    user.download_draft(&file.key, file.content, &draft).await?;
    Ok(draft)
}

async fn write(
    user: &User,
    file: &Stored,
    path: LocalPath,
    expect: impl Future<Output = Result<Expect>>,
    links: &LinkRule,
    turn: &Turn,
) -> Result<LocalEntry> {
    let attributes = attributes_on_disk(file);
    if attributes.kind == Kind::Link {
        let (target, expect) = tokio::try_join!(Box::pin(file.link_target(user)), expect)?;
        let rule = file.is_anothers_link(user).then(|| links.clone());
        turn.come().await?;
        return on_disk(move || {
            rule.map(|rule| rule.check(&path, &target)).transpose()?;
            path.write_link(&target, attributes, expect)
        })
        .await;
    }
    // A file of one chunk has nothing to resume. Thousands may be in flight, so none holds a file open while it
    // waits.
    if file.content.depth == 0 {
        let fetch = async { Ok(Box::pin(user.fetch(&file.key, file.content, WHOLE)).await?) };
        let (bytes, expect) = tokio::try_join!(fetch, expect)?;
        if !turn.is_in_line() {
            return on_disk(move || path.publish(fill_draft(&path, &bytes, attributes)?, attributes, expect))
                .await;
        }
        turn.come_near().await?;
        let at = path.clone();
        let draft = on_disk(move || fill_draft(&at, &bytes, attributes)).await?;
        if let Err(waits) = turn.come().await {
            draft.discard();
            return Err(waits.into());
        }
        // Every later file waits for this step, and a hop to another thread would take longer than the step does.
        return path.publish(draft, attributes, expect);
    }
    let draft = Box::pin(fetch_draft(user, file, &path)).await?;
    let expect = expect.await?;
    turn.come().await?;
    on_disk(move || path.publish(draft, attributes, expect)).await
}

fn fill_draft(path: &LocalPath, bytes: &[u8], attributes: Attributes) -> Result<Draft> {
    let draft = path.open_draft(attributes)?;
    match draft.fill(bytes) {
        Ok(()) => Ok(draft),
        Err(error) => {
            draft.discard();
            Err(error.into())
        }
    }
}
