//! The ring keeps a file from getting a folder's name (rules X8 and X9).

use crate::harness::Cluster;
use crate::projects::Shell;

/// `race NAME FILE` has two sites make the file `NAME` and the file `NAME/FILE` at once.
const RACE: &str = r#"
echo a > a
latest() { keel log --json $1 2> /dev/null | wc -l; }
race() {
  keel cp --if-version $(latest $1) a $1 & first=$!
  keel cp --site tokyo a $1/$2 & second=$!
  codes=0; for job in $first $second; do wait $job || codes=$codes$?; done
  test $codes = 04; test $(keel ls -r ${1%/*}/ | grep -cE "(^|/)${1##*/}(/|$)") = 1
}
"#;

/// `meanwhile FILE LINE COMMAND...` holds a command up as it first reads a file, and runs a line.
const MEANWHILE: &str = r#"
meanwhile() {
  file=$1 line=$2; shift 2; : > trace
  strace -f -o trace -P "$PWD/$file" -e trace=read,pread64 -e inject=read,pread64:signal=STOP:when=1 "$@" & job=$!
  until grep -q 'stopped by' trace; do kill -0 $job; sleep 0.05; done
  eval "$line"
  while held=$(pgrep -P $job); do kill -CONT $held || :; sleep 0.05; done
  wait $job
}
"#;

#[test]
fn of_two_sites_that_make_a_file_and_a_folder_of_one_name_just_one_succeeds() {
    let cluster = Cluster::start();
    Shell::new(&cluster).script(&format!(
        "{RACE}
         keel project create vault --private --no-recovery-key
         for n in 1 2 3 4; do race keel://demo/d/n$n x; race keel://vault/d/n$n x; done
         keel admin split --at demo/m/cut/5 --yes; keel admin split --at demo/m/cut/7 --yes
         for file in 1 6 8 6 8; do
           race keel://demo/m/cut $file; keel rm -r --yes keel://demo/m
           keel cp a keel://demo/m/cut/$file; keel cp a keel://demo/m/cut; keel rm keel://demo/m/cut/a keel://demo/m/cut/$file
         done"
    ));
}

#[test]
fn a_copy_goes_into_a_folder_that_the_nearest_server_did_not_show() {
    let cluster = Cluster::start();
    Shell::new(&cluster).script(&format!(
        "{MEANWHILE}
         echo mine > a; echo theirs > b; mkdir d; echo mine | tee d/e > d/f
         meanwhile a 'keel cp b keel://demo/sub/' keel cp a keel://demo/sub
         test \"$(keel ls -r keel://demo/ | grep sub | xargs)\" = 'sub/a sub/b'
         meanwhile d/f 'keel cp b keel://demo/kept/f' keel cp -r d keel://demo/kept
         test $(keel cat keel://demo/kept/f) = mine -a $(keel log --json keel://demo/kept/e | wc -l) = 1
         keel project set demo --keep-versions 0 --yes
         meanwhile d/f 'keel cp b keel://demo/new/f' keel cp -r d keel://demo/new && exit 1
         test $? = 2 -a $(keel cat keel://demo/new/f) = theirs"
    ));
}

/// GU5. No pipe holds so many bytes, so the folder is made after the copy has begun to read.
#[test]
fn a_copy_does_not_start_again_once_it_has_read_a_stream() {
    let cluster = Cluster::start();
    Shell::new(&cluster).script(
        "echo b > b; mkfifo pipe
         job() { head -c 2000000 /dev/zero; keel cp b keel://demo/$1/ >&2; }
         code=0; job out | keel cp - keel://demo/out || code=$?
         test $code = 4
         job named > pipe &
         code=0; keel cp pipe keel://demo/named || code=$?
         test $code = 4
         test \"$(keel ls -r keel://demo/ | grep -E 'named|out' | xargs)\" = 'named/b out/b'",
    );
}
