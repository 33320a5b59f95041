//! Puts a patch behind a switch, so that one build serves many mutants.
//!
//! The function or closure that a patch changes gets a first statement. If the environment names the mutant, that
//! statement runs the patched body in place of the sound one.

use std::ops::Range;

use syn::spanned::Spanned;
use syn::visit::{self, Visit};

/// The environment variable that names the mutant to switch on. The programs that a test starts inherit it.
pub const VARIABLE: &str = "PLANTED_BUG";

/// Text to insert into the sound code, each piece at its offset.
pub struct Switch([(usize, String); 2]);

impl Switch {
    /// `None` if the patch changes more than the body of one function or closure, as it does with a constant.
    pub fn new(name: &str, sound: &str, patched: &str) -> Option<Self> {
        let mut bodies = Bodies::default();
        bodies.visit_file(&syn::parse_file(sound).ok()?);
        bodies.0.into_iter().find_map(|Range { start, end }| {
            let body = patched.strip_prefix(&sound[..start])?.strip_suffix(&sound[end..])?;
            syn::parse_str::<syn::Expr>(body).ok()?;
            let is_on = format!(
                "static ON: ::std::sync::LazyLock<bool> = ::std::sync::LazyLock::new(|| \
                 ::std::env::var_os({VARIABLE:?}).is_some_and(|it| it == {name:?})); *ON"
            );
            Some(Self([(start, format!("{{ if {{ {is_on} }} {{ return {body}; }} (")), (end, ") }".into())]))
        })
    }
}

pub fn insert_all(sound: &str, switches: &[Switch]) -> String {
    let mut pieces = Vec::from_iter(switches.iter().flat_map(|switch| &switch.0));
    pieces.sort();
    let mut code = sound.to_owned();
    pieces.into_iter().rev().for_each(|(offset, text)| code.insert_str(*offset, text));
    code
}

/// The bodies that can have a switch, each before those within it.
#[derive(Default)]
struct Bodies(Vec<Range<usize>>);

impl Bodies {
    fn add(&mut self, signature: &syn::Signature, body: &syn::Block) {
        // Two bodies that return `impl Trait` would return two types.
        let is_opaque = signature.output.span().source_text().is_some_and(|text| text.contains("impl "));
        if signature.constness.is_none() && !is_opaque {
            self.0.push(body.span().byte_range());
        }
    }
}

impl Visit<'_> for Bodies {
    fn visit_item_fn(&mut self, function: &syn::ItemFn) {
        self.add(&function.sig, &function.block);
        visit::visit_item_fn(self, function);
    }

    fn visit_impl_item_fn(&mut self, function: &syn::ImplItemFn) {
        self.add(&function.sig, &function.block);
        visit::visit_impl_item_fn(self, function);
    }

    fn visit_expr_closure(&mut self, closure: &syn::ExprClosure) {
        self.0.push(closure.body.span().byte_range());
        visit::visit_expr_closure(self, closure);
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    const SOUND: &str = r#"
        const STEP: u8 = 1;
        fn digits() -> impl Iterator<Item = u8> { (0..3).map(|n| n + STEP) }
        fn main() { let word = "größe"; print!("{word} {}", digits().sum::<u8>()) }"#;

    fn switch(find: &str, put: &str) -> Option<Switch> {
        Switch::new(put, SOUND, &SOUND.replace(find, put))
    }

    #[test]
    fn one_program_behaves_as_the_sound_code_or_as_the_mutant_that_is_named() {
        let patches = [("größe", "size"), ("sum::<u8>", "count"), ("n + STEP", "n * 5")];
        let code = insert_all(SOUND, &patches.map(|(find, put)| switch(find, put).unwrap()));
        let folder = tempfile::tempdir().unwrap();
        let (source, program) = (folder.path().join("main.rs"), folder.path().join("main"));
        std::fs::write(&source, code).unwrap();
        let built = Command::new("rustc").arg(source).arg("-o").arg(&program).output().unwrap();
        assert!(built.status.success(), "{built:?}");
        for (name, words) in
            [("", "größe 6"), ("size", "size 6"), ("count", "größe 3"), ("n * 5", "größe 15")]
        {
            assert_eq!(Command::new(&program).env(VARIABLE, name).output().unwrap().stdout, words.as_bytes());
        }
    }

    #[test]
    fn a_constant_or_an_opaque_result_gets_no_switch() {
        assert!(switch("= 1", "= 2").is_none());
        assert!(switch("0..3", "0..4").is_none());
        assert!(switch("n + STEP", "n + STEP).skip(1").is_none());
    }
}
