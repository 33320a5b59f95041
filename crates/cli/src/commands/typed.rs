//! Times, ages, sizes and local paths as people type them. Every command reads them here.
//!
//! Case and spaces do not matter. What people read in two ways is refused, with both spellings that would do.

use std::path::{Path, PathBuf};
use std::time::Duration;

use bytesize::ByteSize;
use clap::builder::{PathBufValueParser, TypedValueParser};
use jiff::civil::DateTime;
use jiff::tz::TimeZone;
use jiff::{Timestamp, fmt::rfc2822};
use keel_proof::Time;
use keel_proof::limits::CLOCK_TOLERANCE;

use super::user::show;

/// From here on, a size with no unit is in bytes.
const PLAINLY_BYTES: f64 = 1e6;

const DATE: &str = "2027-03-01";

/// A number, or `None` for no limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limit(pub Option<u64>);

/// Parses a length of time, which must have a unit. `m` is minutes.
pub fn duration(text: &str) -> Result<Duration, String> {
    refuse_units(text, &["M"])?;
    let mut plain = text.trim().to_owned();
    for unit in units(text) {
        let known = if unit.eq_ignore_ascii_case("mo") { "months".into() } else { unit.to_lowercase() };
        plain = plain.replacen(unit, &known, 1);
    }
    humantime::parse_duration(&plain).map_err(|error| error.to_string())
}

/// As [`duration`], for a short wait. A bare number means seconds.
pub fn wait(text: &str) -> Result<Duration, String> {
    match text.trim().parse() {
        Ok(seconds) => Duration::try_from_secs_f64(seconds).map_err(|error| error.to_string()),
        Err(_) => duration(text),
    }
}

/// Parses how long versions are kept, in seconds. Backup tools take `6m` for six months, and a wrong guess here erases
/// for good.
pub fn retention(text: &str) -> Result<Limit, String> {
    refuse_units(text, &["m", "M", "ms", "MS"])?;
    limit(text, |text| match duration(text) {
        Ok(time) => Ok(time.as_secs()),
        Err(why) => Err(format!("{why}; give a time such as 30d, or unlimited")),
    })
}

pub fn count(text: &str) -> Result<Limit, String> {
    limit(text, |text| text.parse().map_err(|_| "give a whole number, or unlimited".into()))
}

/// Parses a size. Other tools take a bare number for KB, MB or GB, so one that is small enough for that needs a unit.
pub fn size(text: &str) -> Result<u64, String> {
    let text = text.trim();
    if text.parse::<f64>().is_ok_and(|number| number != 0.0 && number < PLAINLY_BYTES) {
        return Err(format!("give a unit, as in {text}GB, {text}GiB or {text}B"));
    }
    let size = text.parse::<ByteSize>().map_err(|_| "give a size such as 500GB, 1.5TB or 64GiB")?;
    Ok(size.0)
}

pub fn size_limit(text: &str) -> Result<Limit, String> {
    limit(text, size)
}

/// Parses a time in the past, or an age. `keel log` shows whole seconds, so a time without a fraction means the end
/// of that second. A date alone is the very start of its day.
pub fn moment(text: &str) -> Result<Time, String> {
    moment_in(text, local_zone().as_ref())
}

/// Parses a time in the future, or how long from now. A date alone is the very start of its day.
pub fn deadline(text: &str) -> Result<Time, String> {
    let text = text.trim();
    let Some(stamp) = timestamp(text, local_zone().as_ref())? else {
        refuse_units(text, &["M"])?;
        let advice = "give a time such as 2027-03-01 or 2027-03-01T09:00:00Z, or a span such as 30d";
        return duration(text).map(|span| keel_net::now() + span).map_err(|_| advice.into());
    };
    match stamp.as_microsecond().try_into().map(Time) {
        Ok(time) if time > keel_net::now() => Ok(time),
        _ => Err(format!("that has passed; in UTC it is now {}", show::date(keel_net::now()))),
    }
}

fn local_zone() -> Option<TimeZone> {
    // With no setting at all, the C library takes UTC too.
    let is_unset = std::env::var_os("TZ").is_none();
    TimeZone::try_system().ok().or(is_unset.then_some(TimeZone::UTC))
}

fn moment_in(text: &str, zone: Option<&TimeZone>) -> Result<Time, String> {
    let text = text.trim();
    let Some(stamp) = timestamp(text, zone)? else {
        let age = text.strip_suffix("ago").unwrap_or(text);
        refuse_units(age, &["M"])?;
        return duration(age).map(|age| keel_net::now() - age).map_err(|_| {
            "give a time such as 2027-03-01, 2027-03-01T09:00:00Z or \"2027-03-01 18:00 +09:00\", or an age such as 2h"
                .into()
        });
    };
    let time = Time(stamp.as_microsecond().try_into().map_err(|_| "that is before 1970")?);
    if time > keel_net::now() + CLOCK_TOLERANCE {
        return Err(format!("that is in the future; in UTC it is now {}", show::date(keel_net::now())));
    }
    let has_fraction =
        text.as_bytes().windows(2).any(|pair| b".,".contains(&pair[0]) && pair[1].is_ascii_digit());
    Ok(if has_fraction || text.len() == DATE.len() { time } else { Time(time.0 + 999_999) })
}

/// A time with its offset from UTC. It may lack that only if this machine's zone is UTC.
fn timestamp(text: &str, zone: Option<&TimeZone>) -> Result<Option<Timestamp>, String> {
    // A zone's name in brackets would be skipped, and a row of digits could be a date or a number of seconds.
    if text.contains('[') || !text.contains(['-', ':']) {
        return Ok(None);
    }
    let joined = text.replace(" UTC", "Z").replace(" +", "+").replace(" -", "-");
    // Without its colon, `09-12` would be nine o'clock at the offset of twelve hours.
    let has_only_an_hour = joined.len() > DATE.len() && !joined.contains(':');
    if has_only_an_hour {
        return Ok(None);
    }
    if let Some(stamp) = joined.parse().ok().or_else(|| as_in_mail(text)) {
        return Ok(Some(stamp));
    }
    let Ok(clock) = joined.parse::<DateTime>() else { return Ok(None) };
    let Ok(stamp) = TimeZone::UTC.to_timestamp(clock) else { return Ok(None) };
    let zone =
        zone.ok_or_else(|| format!("TZ names no zone that Keel knows, so give the offset, as in {clock}Z"))?;
    let offset = zone.to_offset(stamp);
    if offset.is_zero() && zone.following(stamp).next().is_none() {
        return Ok(Some(stamp));
    }
    let local = zone.to_timestamp(clock).map_err(|error| error.to_string())?;
    Err(format!(
        "this machine's time zone is not UTC, so give the offset: {} for the time here, or {clock}Z for UTC",
        local.display_with_offset(zone.to_offset(local))
    ))
}

/// What `date -R` prints. Its parser takes a zone's name for UTC or for an American zone, so only UTC's own pass.
fn as_in_mail(text: &str) -> Option<Timestamp> {
    let zone = text.split('(').next()?.split_whitespace().last()?.to_ascii_uppercase();
    let is_plain = zone.starts_with(['+', '-']) || ["UTC", "UT", "GMT", "Z"].contains(&&*zone);
    Some(rfc2822::parse(text).ok().filter(|_| is_plain)?.timestamp())
}

/// Refuses a local path that was meant for a shell to expand. A name such as Word's `~$a.docx` is spared if it exists.
pub fn local_path(path: PathBuf) -> Result<PathBuf, String> {
    let text = path.to_string_lossy();
    let first = text.split('/').next().unwrap_or_default();
    // An earlier mistake may have left such a folder, which must not hide the next.
    let is_home = ["~", "$HOME", "${HOME}"].contains(&first);
    if is_home || first.starts_with(['~', '$']) && Path::new(first).symlink_metadata().is_err() {
        return Err(format!(
            "no shell has expanded {first:?}. Write the full path, or put ./ before it if that is really its name"
        ));
    }
    Ok(path)
}

/// Has every path that this command or a subcommand takes pass [`local_path`].
pub fn with_checked_paths(command: clap::Command) -> clap::Command {
    let path = clap::value_parser!(PathBuf).type_id();
    let command = command.mut_args(|argument| {
        if argument.get_value_parser().type_id() != path {
            return argument;
        }
        argument.value_parser(PathBufValueParser::new().try_map(local_path))
    });
    command.mut_subcommands(with_checked_paths)
}

fn limit(text: &str, parse: impl Fn(&str) -> Result<u64, String>) -> Result<Limit, String> {
    let text = text.trim();
    (!text.eq_ignore_ascii_case("unlimited")).then(|| parse(text)).transpose().map(Limit)
}

fn units(text: &str) -> impl Iterator<Item = &str> {
    text.split(|letter: char| !letter.is_alphabetic()).filter(|unit| !unit.is_empty())
}

/// Refuses these units, each of which could stand for minutes or for months.
fn refuse_units(text: &str, refused: &[&str]) -> Result<(), String> {
    match units(text).find(|unit| refused.contains(unit)) {
        Some(unit) => {
            let [minutes, months] = ["min", "months"].map(|clear| text.replacen(unit, clear, 1));
            Err(format!("{unit} could mean minutes or months; write {minutes} or {months}"))
        }
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn moment(text: &str) -> Result<Time, String> {
        moment_in(text, Some(&TimeZone::UTC))
    }

    #[test]
    fn a_time_needs_its_offset_unless_the_zone_is_utc() {
        for (zone, offset) in [("PST8PDT,M3.2.0,M11.1.0", "-08:00"), ("GMT0BST,M3.5.0/1,M10.5.0", "+00:00")] {
            let zone = TimeZone::posix(zone).unwrap();
            let why = moment_in("2020-03-01 09:00", Some(&zone)).unwrap_err();
            assert!(why.contains(&format!("2020-03-01T09:00:00{offset} for the time here")), "{why}");
            assert!(moment_in("2020-03-01", Some(&zone)).is_err());
            assert_eq!(moment_in("2020-03-01T09:00:00Z", Some(&zone)), moment("2020-03-01 09:00"));
            assert!(moment_in("2h", Some(&zone)).is_ok());
        }
        assert!(moment_in("2020-03-01", None).is_err() && moment_in("2020-03-01T09:00Z", None).is_ok());
        assert!(moment("2020-03-01 09-12").is_err());
    }

    #[test]
    fn a_unit_that_people_read_in_two_ways_is_refused() {
        for text in ["6m", "6M", "6 m", "1y6m", "6ms"] {
            assert!(retention(text).is_err_and(|why| why.contains("minutes or months")), "{text}");
        }
        assert!(retention("6m").unwrap_err().ends_with("write 6min or 6months"));
        assert!(retention("30").is_err() && retention("").is_err() && retention("-1d").is_err());
        assert!(duration("6M").is_err() && wait("6M").is_err() && moment("6M").is_err());
        for text in ["500", "999999", "-2000000", "inf", "NaN", "1.5", "1,5GB", "-1GB", "lots", ""] {
            assert!(size(text).is_err(), "{text}");
        }
    }

    #[test]
    fn ordinary_spellings_of_a_value_mean_the_same() {
        let day = 24 * 3600;
        for (texts, seconds) in [
            (&["30d", "30D", " 30 days ", "30 Days", "4w 2D"][..], 30 * day),
            (&["6min", "6 Minutes", "360s"], 360),
            (&["6months", "6mo", "6 Months"], 6 * 2_630_016),
            (&["0", "0s"], 0),
        ] {
            texts.iter().for_each(|text| assert_eq!(retention(text), Ok(Limit(Some(seconds))), "{text}"));
        }
        for parse in [retention, count, size_limit] {
            assert_eq!(parse("Unlimited "), Ok(Limit(None)));
        }
        for text in ["500GB", "500 GB", "500gb", "500G", "0.5TB", " 500GB\r"] {
            assert_eq!(size(text), Ok(500_000_000_000), "{text}");
        }
        assert_eq!([size("1000000"), size(" 500000000000 ")], [Ok(1_000_000), Ok(500_000_000_000)]);
        assert_eq!([size("0"), size("500B"), size("1KiB")], [Ok(0), Ok(500), Ok(1024)]);
        assert_eq!([wait("5m"), wait("300")], [const { Ok(Duration::from_secs(300)) }; 2]);
    }

    #[test]
    fn a_time_is_taken_with_its_offset() {
        let nine = 1_583_053_200_000_000;
        for (fraction, micros) in [("", 999_999), (".250000", 250_000), (",250000000", 250_000), (".000", 0)]
        {
            let at = |time: &str, zone: &str| moment(&format!("2020-03-01T{time}:00{fraction}{zone}"));
            for (time, zone) in [
                ("09:00", "Z"),
                ("09:00", ""),
                ("09:00", " UTC"),
                ("09:00", "+00:00"),
                ("18:00", "+09:00"),
                ("18:00", "+09"),
                ("18:00", " +0900"),
                ("05:30", "-03:30"),
            ] {
                assert_eq!(at(time, zone), Ok(Time(nine + micros)), "{time}{fraction}{zone}");
            }
            for zone in
                ["+", "+hello", "+26:00", "Z+09:00", "+09:00Z", "+09:00+09:00", " CET", "[Asia/Tokyo]"]
            {
                assert!(at("09:00", zone).is_err(), "{fraction}{zone}");
            }
        }
        for text in ["2020-03-01 09:00", "2020-03-01 10:00+0100", "Sun, 01 Mar 2020 10:00:00 +0100"] {
            assert_eq!(moment(text), Ok(Time(nine + 999_999)), "{text}");
        }
        for zone in ["GMT", "utc", "UT", "Z", "+0000 (WET)"] {
            assert_eq!(moment(&format!("1 Mar 2020 09:00 {zone}")), Ok(Time(nine + 999_999)), "{zone}");
        }
        for zone in ["CET", "jst", "AEST", "CST", "A", "CET (UTC +0100)"] {
            assert!(moment(&format!("1 Mar 2020 09:00 {zone}")).is_err(), "{zone}");
        }
        assert_eq!(moment("2020-03-01"), moment("2020-03-01T00:00:00.0Z"));
        assert!(moment("2 hours ago").is_ok());
        for text in
            ["01/03/2020", "01-03-2020", "20200301", "2020-02-30", "1960-01-01", "9999-01-01", "09:00"]
        {
            assert!(moment(text).is_err(), "{text}");
        }
    }
}
