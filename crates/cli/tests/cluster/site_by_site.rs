//! A cluster that is installed as docs/run/set-up.md says, with each machine a folder.

use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader, Lines, Read, Write};
use std::net::TcpStream;
use std::path::PathBuf;
use std::process::{ChildStderr, Command, Stdio};

use keel_client::HOME_VARIABLE;
use rustix::process::Signal;
use tempfile::TempDir;

use crate::harness::{Process, STATUS, eventually, keel, succeeds};

pub const SITES: [&str; 4] = ["a", "b", "c", "d"];

/// Any two of these can give an order. The first runs the commands.
pub const ADMINISTRATORS: [&str; 3] = ["ann", "bo", "cy"];

pub struct Installation {
    running: BTreeMap<String, Process>,
    /// Each server's line in the cluster's file, and its metrics address.
    listed: BTreeMap<String, (String, String)>,
    pub sites: Vec<&'static str>,
    /// The threshold that the cluster's file names.
    pub threshold: u8,
    host: String,
    last_port: u16,
    folder: TempDir,
}

/// An administrator's command that is running.
pub struct Job {
    lines: Lines<BufReader<ChildStderr>>,
    said: String,
    process: Process,
    /// The command's `--lost`, which its signers repeat.
    lost: Vec<String>,
}

impl Job {
    /// Waits until the job names a file that needs signatures, or ends.
    pub fn next_file(&mut self) -> Option<PathBuf> {
        let mut lines =
            self.lines.by_ref().map(Result::unwrap).inspect(|line| self.said += &format!("{line}\n"));
        lines.find(|line| line.ends_with(".keel")).map(|line| line.trim().into())
    }
}

impl Installation {
    /// One primary at each site, prepared and not yet founded.
    pub fn prepared() -> Self {
        let [a, b, c, ..] = keel_net::entropy().0;
        let (host, folder) =
            (format!("127.{}.{b}.{}", a.max(1), c.clamp(1, 254)), tempfile::tempdir().unwrap());
        let (running, listed) = Default::default();
        let mut new =
            Self { running, listed, sites: SITES.into(), threshold: 2, host, last_port: 7400, folder };
        SITES.iter().for_each(|site| new.prepare(&format!("{site}-1"), &[]));
        new
    }

    pub fn running() -> Self {
        let mut new = Self::prepared();
        succeeds(&mut new.admin(&["init", "cluster.toml"]));
        SITES.iter().for_each(|site| new.install(&format!("{site}-1")));
        for administrator in ADMINISTRATORS {
            succeeds(&mut new.keel(administrator, &["login", "keel-servers/founding.keel", "--site", "a"]));
        }
        new.await_all_well();
        new
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn keel(&self, person: &str, arguments: &[&str]) -> Command {
        let mut command = keel(arguments);
        command.env(HOME_VARIABLE, self.path(person)).current_dir(self.folder.path());
        command
    }

    /// A recovery does not wait for the logs of the servers that it gives up to lapse, which would take each test a minute.
    pub fn admin(&self, arguments: &[&str]) -> Command {
        let mut command = self.keel(ADMINISTRATORS[0], &[&["admin", "--yes"], arguments].concat());
        if arguments.contains(&"recover") && arguments.contains(&"--lost") {
            command.arg("--powered-off");
        }
        command
    }

    /// With a second administrator's key at hand.
    pub fn order(&self, arguments: &[&str]) -> Command {
        self.admin(&[&["--key", "bo/user.key"], arguments].concat())
    }

    /// Runs an order that waits for these others to sign it on their own machines.
    pub fn order_signed_by(&self, others: &[&str], arguments: &[&str]) {
        let mut job =
            Process(self.admin(arguments).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap());
        let mut said = BufReader::new(job.0.stderr.take().unwrap()).lines().map(Result::unwrap);
        let (mut rest, mut files) = (Vec::new(), 0);
        for line in &mut said {
            if !line.ends_with(".keel") {
                rest.push(line);
                continue;
            }
            files += 1;
            fs::copy(line.trim(), self.path("carried.keel")).unwrap();
            for other in others {
                assert!(job.0.try_wait().unwrap().is_none(), "it went ahead with too few signatures");
                succeeds(&mut self.keel(other, &["admin", "sign", "carried.keel", "--yes"]));
            }
            fs::copy(self.path("carried.keel"), line.trim()).unwrap();
        }
        assert_eq!(files, if arguments[0] == "rotate" { 2 } else { 1 }, "{rest:?}");
        assert!(job.0.wait().unwrap().success(), "{rest:?}");
    }

    /// Starts a job that needs another administrator's signature.
    pub fn begin(&self, arguments: &[&str]) -> Job {
        self.begin_with(arguments, &[])
    }

    pub fn begin_with(&self, arguments: &[&str], variables: &[(&str, &str)]) -> Job {
        let mut command = self.admin(arguments);
        command.envs(variables.iter().copied());
        let mut process = Process(command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap());
        let lost =
            arguments.iter().skip_while(|it| **it != "--lost").take(2).map(|it| it.to_string()).collect();
        let lines = BufReader::new(process.0.stderr.take().unwrap()).lines();
        Job { lines, said: String::new(), process, lost }
    }

    /// Has the second administrator sign each file that the job asks for. Returns whether the job succeeds, and what
    /// it said.
    pub fn finish(&self, mut job: Job, mut file: Option<PathBuf>) -> (bool, String) {
        while let Some(file) = file.take().or_else(|| job.next_file()) {
            succeeds(self.keel(ADMINISTRATORS[1], &["admin", "sign", "--yes"]).arg(file).args(&job.lost));
        }
        (job.process.0.wait().unwrap().success(), job.said)
    }

    /// The server's site is its name's first letter.
    pub fn prepare(&mut self, name: &str, options: &[&str]) {
        let key = succeeds(&mut self.admin(&[&["prepare", name], options].concat()));
        let [address, metrics] = [1, 2].map(|step| format!("{}:{}", self.host, self.last_port + step));
        self.last_port += 2;
        let (site, key) = (&name[..1], key.trim());
        let line = format!(
            "{name} = {{ site = {site:?}, address = {address:?}, key = {key:?}, config.metrics = {metrics:?} }}"
        );
        self.listed.insert(name.into(), (line, metrics));
        fs::write(self.path("cluster.toml"), self.file()).unwrap();
    }

    /// Gives the server another port in the cluster's file.
    pub fn readdress(&mut self, name: &str) {
        let line = &mut self.listed.get_mut(name).unwrap().0;
        *line = line.replacen(":74", ":75", 1);
        fs::write(self.path("cluster.toml"), self.file()).unwrap();
    }

    pub fn file(&self) -> String {
        let keys = ADMINISTRATORS.map(|person| self.key_of(person));
        let mut lines = vec![format!(
            "name = \"test\"\nadministrators = {keys:?}\nthreshold = {}\n[sites]",
            self.threshold
        )];
        for (index, site) in self.sites.iter().enumerate() {
            let trips = self.sites[..index].iter().map(|earlier| format!("{earlier} = 100"));
            lines.push(format!("{site} = {{ {} }}", Vec::from_iter(trips).join(", ")));
        }
        lines.push("[servers]".into());
        lines.extend(self.listed.values().map(|(line, _)| line.clone()));
        lines.join("\n")
    }

    pub fn key_of(&self, person: &str) -> String {
        succeeds(&mut self.keel(person, &["admin", "keygen"])).trim().to_owned()
    }

    pub fn install(&mut self, name: &str) {
        for file in ["server.toml", "founding.keel"] {
            fs::copy(self.path("keel-servers").join(name).join(file), self.path(name).join(file)).unwrap();
        }
        self.start(name);
    }

    pub fn start(&mut self, name: &str) {
        self.start_with(name, &[]);
    }

    pub fn start_with(&mut self, name: &str, variables: &[(&str, &str)]) {
        let log = fs::File::options().create(true).append(true).open(self.path(name).join("log")).unwrap();
        let mut command = self.keel("nobody", &["serve", "--exit-with-parent", name]);
        command
            .envs(variables.iter().copied())
            .env("KEEL_LOG_FORMAT", "json")
            .stdin(Stdio::piped())
            .stderr(log);
        self.running.insert(name.into(), Process(command.spawn().unwrap()));
    }

    pub fn has_exited(&mut self, name: &str) -> bool {
        self.running.get_mut(name).unwrap().0.try_wait().unwrap().is_some()
    }

    pub fn signal(&self, name: &str, signal: Signal) {
        self.running[name].signal(signal);
    }

    /// Stops a server. Returns whether it exited by itself, and successfully.
    pub fn stop(&mut self, name: &str, signal: Signal) -> bool {
        let mut server = self.running.remove(name).unwrap();
        // Waiting would close the server's standard input, which would make it exit.
        let _stdin = server.0.stdin.take();
        server.signal(signal);
        server.0.wait().unwrap().success()
    }

    /// The whole HTTP response, or an empty string if the server is not listening.
    pub fn get(&self, name: &str, page: &str) -> String {
        let mut response = String::new();
        if let Ok(mut stream) = TcpStream::connect(&self.listed[name].1) {
            _ = write!(stream, "GET {page} HTTP/1.1\r\nhost: keel\r\n\r\n");
            _ = stream.read_to_string(&mut response);
        }
        response
    }

    /// A connection to the port of the server's pages.
    pub fn connect_to_pages(&self, name: &str) -> TcpStream {
        TcpStream::connect(&self.listed[name].1).unwrap()
    }

    #[track_caller]
    pub fn await_status(&self, code: i32, saying: &str) {
        eventually(&format!("the status is {code}, saying {saying:?}"), || {
            let output = self.keel(ADMINISTRATORS[0], &STATUS).output().unwrap();
            output.status.code() == Some(code) && String::from_utf8_lossy(&output.stdout).contains(saying)
        });
    }

    #[track_caller]
    pub fn await_all_well(&self) {
        self.await_status(0, "all is well");
    }
}
