//! Forged or corrupted data is never returned: every version is some user's update, byte for byte.

use keel_proof::Found;

use super::sighting::{Sighting, Updates};
use super::{Verdict, require};
use crate::history::{Ask, History, Told};

const PROMISE: &str = "only genuine data";

pub fn only_what_was_written(history: &History, sightings: &[Sighting], updates: &Updates) -> Verdict {
    for sighting in sightings {
        let Some(request) = sighting.request else { continue };
        let written =
            updates.get(&request).filter(|update| update.began < sighting.ended).map(|update| &update.ask);
        let of_this_file =
            matches!(written, Some(Ask::Save(key, ..) | Ask::Delete(key, _)) if *key == sighting.key);
        require(of_this_file, PROMISE, || format!("{sighting}, which nobody had asked for"))?;

        let (Ask::Read { version: asked, range, .. }, Some(Told::Found(found, bytes))) =
            (&history.original(sighting.call).ask, sighting.call.told())
        else {
            continue;
        };
        let whole = if let Some(Ask::Save(_, whole, _)) = written { Some(&whole[..]) } else { None };
        let size = whole.map(|whole| whole.len() as u64);
        let within = |at: u64| at.min(size.unwrap_or(0)) as usize;
        let faithful = matches!(&found.value, Found::Version(Some(it)) if it.content.map(|it| it.size) == size)
            && asked.is_none_or(|asked| asked == sighting.number)
            && bytes[..] == whole.unwrap_or_default()[within(range.start)..within(range.end)];
        require(faithful, PROMISE, || format!("{sighting}, and not as it was written"))?;
    }
    Ok(())
}
