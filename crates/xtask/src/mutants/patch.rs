//! Applies a patch while ignoring whitespace, so that reformatting the code does not break the patch.

use anyhow::bail;

/// Replaces the one occurrence of `find`.
pub fn apply(code: &str, find: &str, put: &str) -> anyhow::Result<String> {
    let without_spaces =
        |text: &str| Vec::from_iter(text.bytes().enumerate().filter(|(_, byte)| !byte.is_ascii_whitespace()));
    let (haystack, needle) = (without_spaces(code), without_spaces(find));
    let same = |window: &&[(usize, u8)]| window.iter().zip(&needle).all(|(here, sought)| here.1 == sought.1);
    match Vec::from_iter(haystack.windows(needle.len()).filter(same))[..] {
        [place] => Ok([&code[..place[0].0], put, &code[place[place.len() - 1].0 + 1..]].concat()),
        ref places => bail!("`{find}` occurs {} times, and must occur once", places.len()),
    }
}
