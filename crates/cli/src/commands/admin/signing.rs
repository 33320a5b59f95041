//! The options of commands that sign orders: which keys sign, and whether to ask first.

use std::io::{self, Write};
use std::iter::successors;
use std::path::PathBuf;

use anyhow::{Result, bail};

#[derive(clap::Args, Default)]
#[command(next_help_heading = "Options for orders")]
pub struct Signing {
    /// Sign with this key file too, in addition to your profile's key. May be given several times.
    #[arg(long = "key", global = true, value_name = "FILE")]
    pub keys: Vec<PathBuf>,
    /// Go ahead without asking.
    #[arg(long, short, global = true)]
    pub yes: bool,
}

impl Signing {
    /// Takes the keys from before and after each subcommand. Of a global option, clap keeps only the last level's values.
    pub fn gather_keys(&mut self, keel: clap::Command) {
        fn at_each_level(command: clap::Command, key: &clap::Arg) -> clap::Command {
            command.mut_subcommands(|it| at_each_level(it.arg(key), key))
        }
        let keel = keel.mut_subcommand("admin", |admin| {
            let admin = admin.mut_arg("keys", |it| it.global(false));
            let key =
                admin.get_arguments().find(|it| it.get_id() == "keys").expect("it was just changed").clone();
            at_each_level(admin, &key)
        });
        let matches = keel.get_matches();
        let levels = successors(matches.subcommand(), |(_, level)| level.subcommand());
        self.keys =
            levels.flat_map(|(_, level)| level.get_many::<PathBuf>("keys")).flatten().cloned().collect();
    }

    pub fn confirm(&self, question: &str) -> Result<()> {
        confirm(self.yes, question)
    }
}

/// Asks the question on the terminal, unless `yes` is set. Any answer but yes is an error.
pub fn confirm(yes: bool, question: &str) -> Result<()> {
    if yes {
        return Ok(());
    }
    if answer_to(question, "y/N")? != Some(true) {
        bail!("nothing was changed; answer y, or add --yes, to go ahead");
    }
    Ok(())
}

/// Asks a question that has no default. `None` if the answer is neither yes nor no.
pub fn ask(question: &str) -> Result<Option<bool>> {
    answer_to(question, "y/n")
}

fn answer_to(question: &str, choices: &str) -> Result<Option<bool>> {
    print!("{question} [{choices}] ");
    io::stdout().flush()?;
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    Ok(match answer.trim().to_lowercase().as_str() {
        "y" | "yes" => Some(true),
        "n" | "no" => Some(false),
        _ => None,
    })
}
