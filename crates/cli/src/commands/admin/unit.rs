//! A server's systemd unit.

use std::path::{Component, Path, PathBuf};

use anyhow::{Result, ensure};

const TEMPLATE: &str = include_str!("keel.service");

/// What `ProtectHome` and `PrivateTmp` hide from the server.
const HIDDEN: [&str; 5] = ["/home", "/root", "/run/user", "/tmp", "/var/tmp"];

/// Refuses a folder that no unit can name.
pub fn check_folder(folder: &str) -> Result<()> {
    let path = Path::new(folder);
    ensure!(
        path.is_absolute()
            && path.parent().is_some()
            && !path.components().any(|it| it == Component::ParentDir),
        "the folder {folder:?} is not a full path, such as /var/lib/keel, with no ~ or .. in it"
    );
    ensure!(!folder.contains(char::is_control), "the folder {folder:?} has a control character in it");
    Ok(())
}

/// `ports` are those that the server listens on.
pub fn text(name: &str, folder: &str, content_folders: &[PathBuf], ports: &[u16]) -> String {
    let folders = || [Path::new(folder)].into_iter().chain(content_folders.iter().map(PathBuf::as_path));
    let all = Vec::from_iter(folders().map(|folder| word(&folder.to_string_lossy()))).join(" ");
    let mut more = String::new();
    let mut unit = TEMPLATE.to_owned();
    if HIDDEN.iter().any(|hidden| folders().any(|folder| folder.starts_with(hidden))) {
        // Nothing can be mounted inside what `yes` hides. With `tmpfs` the other homes are just as hidden.
        unit = unit.replace("ProtectHome=yes", "ProtectHome=tmpfs");
        more += "BindPaths={folder}\n";
    }
    if ports.iter().any(|port| *port < 1024) {
        more += "AmbientCapabilities=CAP_NET_BIND_SERVICE\n";
    }
    let unit = unit.replace("{name}", name).replace("ReadWritePaths=", &(more + "ReadWritePaths="));
    // Only a command expands variables.
    let line = |line: &str| match line.starts_with("ExecStart=") {
        true => line.replace("{folder}", &word(folder).replace('$', "$$")),
        false => line.replace("{folder}", &all),
    };
    unit.split_inclusive('\n').map(line).collect()
}

/// A path as one word of a unit, by the rules of systemd.syntax(7) and systemd.unit(5).
fn word(path: &str) -> String {
    if path.chars().all(|letter| letter.is_ascii_alphanumeric() || "/._-".contains(letter)) {
        return path.to_owned();
    }
    format!("\"{}\"", path.replace('\\', "\\\\").replace('"', "\\\"").replace('%', "%%"))
}
