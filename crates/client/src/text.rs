//! Showing text that other people wrote.

use icu_normalizer::ComposingNormalizerBorrowed;

/// Escapes the characters with which a name could drive a terminal, fake a line, reverse the text around it or hide
/// a difference from another name. The result is plain text: a web page must still escape it as HTML.
pub fn printable(name: &str) -> String {
    let escape =
        |letter: char| if is_invisible(letter) { letter.escape_default().to_string() } else { letter.into() };
    name.chars().map(escape).collect()
}

/// Whether a disk would read this path as it stands: it has no part that is empty, `.` or `..`.
pub fn is_plain_path(path: &str) -> bool {
    !path.split_terminator('/').any(|part| matches!(part, "" | "." | ".."))
}

/// A user's name as it is enrolled: composed (NFC), with single spaces, and none at its ends.
pub fn tidy_name(name: &str) -> String {
    Vec::from_iter(ComposingNormalizerBorrowed::new_nfc().normalize(name).split_whitespace()).join(" ")
}

/// People would take two names for one if this is equal: they differ at most in case, spaces or Unicode form.
pub fn folded_name(name: &str) -> String {
    tidy_name(&ComposingNormalizerBorrowed::new_nfkc().normalize(name)).to_lowercase()
}

/// The joiners U+200C and U+200D are left out, because Persian, Indic scripts and emoji need them.
fn is_invisible(letter: char) -> bool {
    let sets_direction = matches!(letter, '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
    let breaks_line = matches!(letter, '\u{2028}' | '\u{2029}');
    let has_no_width = matches!(letter, '\u{ad}' | '\u{200b}' | '\u{2060}'..='\u{2064}' | '\u{feff}');
    letter.is_control() || sets_direction || breaks_line || has_no_width
}
