//! Checks that forged or corrupted data is never returned: every version is some user's update, byte for byte.

use keel_proof::Found;

use super::observation::{Observation, Updates};
use super::verdict::{Verdict, require};
use crate::history::{Ask, History, Told};

const PROMISE: &str = "only genuine data";

pub fn only_what_was_written(history: &History, observations: &[Observation], updates: &Updates) -> Verdict {
    for observation in observations {
        let Some(request) = observation.request else { continue };
        let written =
            updates.get(&request).filter(|update| update.began < observation.ended).map(|update| &update.ask);
        let of_this_file =
            matches!(written, Some(Ask::Save(key, ..) | Ask::Delete(key, _)) if *key == observation.key);
        require(of_this_file, PROMISE, || format!("{observation}, which nobody had asked for"))?;

        let (Ask::Read { version: asked, range, .. }, Some(Told::Found(found, bytes))) =
            (&history.original(observation.call).ask, observation.call.told())
        else {
            continue;
        };
        let whole = if let Some(Ask::Save(_, whole, _)) = written { Some(&whole[..]) } else { None };
        let size = whole.map(|whole| whole.len() as u64);
        let within = |at: u64| at.min(size.unwrap_or(0)) as usize;
        let faithful = matches!(&found.value, Found::Version(Some(it)) if it.content.map(|it| it.size) == size)
            && asked.is_none_or(|asked| asked == observation.number)
            && bytes[..] == whole.unwrap_or_default()[within(range.start)..within(range.end)];
        require(faithful, PROMISE, || format!("{observation}, and not as it was written"))?;
    }
    Ok(())
}
