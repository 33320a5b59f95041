//! Commands under a preloaded library, which fails or holds up one of their calls.

use std::thread;

use crate::harness::{Cluster, eventually};
use crate::projects::Shell;

const HEADERS: &str = "#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
";

/// A network file system that syncs no folder. Each process also finds the first file of floors that it reads replaced by
/// another machine.
const REMOTE: &str = r#"
int fsync(int file) {
    struct stat found;
    if (fstat(file, &found) == 0 && S_ISDIR(found.st_mode)) return mkdir("refused", 0700), errno = EINVAL, -1;
    return syscall(SYS_fsync, file);
}
ssize_t read(int file, void *bytes, size_t count) {
    static _Atomic int reads;
    char link[64], path[4096] = {0};
    sprintf(link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/seen/floors-") && reads++ == 0)
        return mkdir("stale", 0700), errno = ESTALE, -1;
    return syscall(SYS_read, file, bytes, count);
}"#;

/// Holds `unshare` up between its update and its last read.
const HELD_UP: &str = r#"
int mkdir(const char *path, mode_t mode) {
    if (strstr(path, "/ended-rights") && mkdir("held", 0700) == 0)
        while (access("held", F_OK) == 0) usleep(10000);
    return mkdirat(AT_FDCWD, path, mode);
}"#;

fn with_library<'a>(cluster: &'a Cluster, code: &str) -> Shell<'a> {
    let shell = Shell::new(cluster);
    shell.write("library.c", [HEADERS, code].concat());
    shell.script("cc -shared -fPIC library.c -o library.so");
    shell
}

#[test]
fn a_profile_works_where_no_folder_can_be_synced_and_a_handle_goes_stale() {
    let cluster = Cluster::start();
    with_library(&cluster, REMOTE).script(
        "mkdir up; echo 1 > up/a; export LD_PRELOAD=$PWD/library.so
         keel sync up keel://demo/d; keel sync keel://demo/d down; echo 2 > up/a
         keel sync up keel://demo/d; keel sync keel://demo/d down; cmp up/a down/a; ls -d refused stale",
    );
}

#[test]
fn unshare_does_not_say_that_a_user_is_out_unless_it_has_read_her_groups() {
    let cluster = Cluster::start();
    let shell = with_library(&cluster, HELD_UP);
    shell.script(
        "keel admin invite vera --yes; KEEL_HOME=$PWD/vera keel login vera.invite
         keel admin group lab --manager vera --yes; KEEL_HOME=$PWD/vera keel group add lab vera
         keel share demo @lab; keel share demo vera",
    );
    let said = thread::scope(|threads| {
        let unshare = threads
            .spawn(|| shell.script("! LD_PRELOAD=$PWD/library.so keel unshare demo vera --timeout 20 2>&1"));
        eventually("the right has ended", || shell.path("held").exists());
        cluster.kill_all();
        std::fs::remove_dir(shell.path("held")).unwrap();
        unshare.join().unwrap()
    });
    assert!(said.contains("the change is made, but a group") && !said.contains("may no longer"), "{said}");
}
