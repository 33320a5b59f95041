//! Whatever lowers a right finds the person behind a key or a name, and names any power that it would leave.

use std::process::Command;

use keel_client::Profile;
use keel_proof::{Key, Op, ProjectId};

use crate::harness::{eventually, fails, succeeds};
use crate::site_by_site::Installation;

struct People(Installation);

impl People {
    fn of(names: &[&str]) -> Self {
        let people = Self(Installation::running());
        for name in names {
            succeeds(&mut people.0.order(&["invite", name]));
            people.run(name, &format!("login {name}.invite"));
        }
        people
    }

    fn keel(&self, person: &str, line: &str) -> Command {
        self.0.keel(person, &Vec::from_iter(line.split(' ')))
    }

    #[track_caller]
    fn run(&self, person: &str, line: &str) -> String {
        succeeds(&mut self.keel(person, line))
    }

    fn key(&self, profile: &str) -> String {
        Profile::open(self.0.path(profile)).unwrap().key().public().to_string()
    }

    /// Returns the new device's key.
    fn add_device(&self, inviter: &str, name: &str) -> String {
        self.run(inviter, "device invite");
        self.run(name, &format!("login --device {name} device.invite"));
        self.key(name)
    }

    fn invite_into_lab(&self, name: &str, profile: &str) -> String {
        self.run("li", &format!("group invite lab {name}"));
        self.run(profile, &format!("login {name}@lab.invite"));
        self.key(profile)
    }

    fn with_lab() -> Self {
        let people = Self::of(&["li"]);
        succeeds(&mut people.0.order(&["group", "lab", "--manager", "li", "--invitations", "5"]));
        people
    }
}

#[test]
fn any_key_of_hers_removes_a_person_from_a_private_project() {
    let people = People::of(&["una", "ada"]);
    let first = people.key("ada");
    let [ended, no_member] = ["laptop", "phone"].map(|name| people.add_device("ada", name));
    people.run("ada", "device rm laptop --yes");
    people.run("una", "project create trial --private --no-recovery-key");
    for key in [ended, no_member] {
        people.run("una", &format!("share trial {first}"));
        people.run("ada", "ls keel://trial");
        let said = people.run("una", &format!("unshare trial {key}"));
        fails(&mut people.keel("ada", "ls keel://trial"), 6, "may not read");
        assert!(said.contains("may no longer use"), "{said}");
    }
}

#[test]
fn w27_a_key_that_gives_orders_cannot_be_ended_and_one_that_has_ended_gives_none() {
    let people = People::with_lab();
    people.invite_into_lab("ada", "ada");
    let [desk, old] = ["desk", "old"].map(|name| people.add_device("ada", name));
    people.run("ada", "device rm old --yes");
    let rotate = |key: &str| {
        let [ann, bo] = ["ann", "bo"].map(|name| people.0.key_of(name));
        people.0.order(&["rotate", "--threshold", "2", &ann, &bo, key])
    };
    fails(&mut rotate(&old), 2, "has ended");
    succeeds(&mut rotate(&desk));

    let advice = "keel admin rotate";
    fails(&mut people.keel("ada", "device rm desk --yes"), 2, advice);
    fails(&mut people.keel("li", "group end-devices lab ada@lab --yes"), 2, advice);
    fails(&mut people.0.order(&["revoke", "ada@lab"]), 2, advice);
    assert!(people.run("desk", "whoami").contains("(enrolled)"));

    // A client of 0.3.0 does not check.
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let ada = Profile::open(people.0.path("ada")).unwrap().connect().unwrap();
        let end =
            ada.prepare(Key::new(ProjectId::CATALOG, ""), Op::EndDevice(desk.parse().unwrap())).unwrap();
        ada.submit(&end).await.unwrap().saved().unwrap();
    });
    eventually("the status names that key", || {
        let status = people.keel("ann", "status").output().unwrap();
        String::from_utf8_lossy(&status.stdout).contains(&format!("key {desk:.8} has ended"))
    });
}

#[test]
fn whatever_ends_a_person_by_name_can_be_run_again_and_spares_a_namesake() {
    let people = People::with_lab();
    let first = people.invite_into_lab("ada", "ada");
    people.run("li", "project create reef");
    people.run("li", "share reef ada@lab");
    let end = "group end-devices lab ada@lab --yes";
    for line in [end, end, "group remove lab ada@lab", "unshare reef ada@lab"] {
        people.run("li", line);
    }
    assert!(!people.run("li", "project members reef").contains(&first));
    fails(&mut people.keel("li", "share reef ada@lab"), 3, "nobody is enrolled");

    let second = people.invite_into_lab("ada", "namesake");
    fails(
        &mut people.keel("li", end),
        2,
        &format!("{first}, who has been ended, and is now that of {second}"),
    );
    assert!(people.run("namesake", "whoami").contains("(enrolled)"));
}
