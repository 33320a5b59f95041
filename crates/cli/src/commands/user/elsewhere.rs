//! Commands that people look for and Keel does not have, each with the way to do that job.

#[derive(clap::Args)]
#[command(disable_help_flag = true)]
pub struct Anything {
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    arguments: Vec<std::ffi::OsString>,
}

pub const FIND: &str = "there is no `keel find`. To search by name, run `keel ls -r keel://PROJECT | grep TEXT`. \
    With --json, each line also has the size, time, author and metadata, for jq";

pub const RENAME: &str = "a project with files cannot be renamed. Create the new one, share it, and run \
    `keel mv -r keel://OLD keel://NEW`. Old versions stay with the old project";
