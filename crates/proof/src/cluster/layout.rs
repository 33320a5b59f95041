//! Makes a founding document from the sites and servers: it decides which rings there are, and their members.
//!
//! Every site is home to rings of each f that the number of sites allows. A ring's members are at the
//! 3f+1 sites nearest its home, nearest first. Where sites have k primaries, each home has k rings of
//! each f, and the n-th ring takes the n-th primary of every site. So primaries hold seats evenly, and
//! fall into k groups that never talk to each other.

use std::collections::BTreeMap;

use crate::{Administrators, Directory, Founding, Invalid, Member, RingId, RingPlan};
use crate::{Role, Server, ServerId, Site, SiteId, Time, VotingKeys};

/// The largest f of a founded ring. A larger f would make every save wait for more distant sites, for little gain.
const MOST_FAULTS: usize = 2;

#[derive(Clone, Debug)]
pub struct Layout {
    pub name: String,
    pub time: Time,
    pub administrators: Administrators,
    pub sites: Vec<Site>,
    pub servers: Vec<Server>,
    /// The first voting keys of each primary.
    pub voting: BTreeMap<ServerId, VotingKeys>,
}

/// The primaries of each site that has any.
type Primaries = BTreeMap<SiteId, Vec<Member>>;

impl Layout {
    pub fn found(self) -> Result<Founding, Invalid> {
        let primaries = self.primaries()?;
        let most_faults = (primaries.len().saturating_sub(1) / 3).min(MOST_FAULTS);
        if most_faults == 0 {
            return Err(Invalid::Malformed("a cluster needs primaries at four sites or more"));
        }
        let groups = primaries.values().map(Vec::len).max().unwrap_or(1);
        let reach = |home: &SiteId| -> u32 {
            primaries.keys().map(|site| u32::from(self.round_trip_ms(*home, *site))).sum()
        };
        let central = primaries.keys().copied().min_by_key(reach).expect("there are four sites");

        let mut rings = vec![self.seat(&primaries, central, most_faults, 0)];
        rings[0].iter_mut().for_each(|member| member.voting = self.voting[&member.server].catalog);
        for &home in primaries.keys() {
            for faults in 1..=most_faults {
                rings.extend((0..groups).map(|group| self.seat(&primaries, home, faults, group)));
            }
        }
        let rings = (0..)
            .zip(rings)
            .map(|(id, members)| RingPlan {
                ring: RingId(id),
                appointment: None,
                ruleset: crate::Ruleset::NEWEST,
                members,
            })
            .collect();
        let Self { name, time, administrators, sites, servers, .. } = self;
        let founding = Founding { name, time, administrators, sites, servers, rings };
        Directory::new(founding.clone())?;
        Ok(founding)
    }

    fn primaries(&self) -> Result<Primaries, Invalid> {
        let mut primaries = Primaries::new();
        for (index, server) in self.servers.iter().enumerate() {
            let clashes = |other: &Server| other.id == server.id || other.identity == server.identity;
            if self.servers[..index].iter().any(clashes) {
                return Err(Invalid::Malformed("two servers share an id or an identity key"));
            }
            if !self.sites.iter().any(|site| site.id == server.site) {
                return Err(Invalid::Malformed("a server is at a site that is not listed"));
            }
            if server.role == Role::Primary {
                let voting = self
                    .voting
                    .get(&server.id)
                    .ok_or(Invalid::Malformed("a primary has no voting key"))?
                    .rings;
                let member =
                    Member { server: server.id, site: server.site, identity: server.identity, voting };
                primaries.entry(server.site).or_default().push(member);
            }
        }
        Ok(primaries)
    }

    fn seat(&self, primaries: &Primaries, home: SiteId, faults: usize, group: usize) -> Vec<Member> {
        let mut sites: Vec<_> = primaries.iter().collect();
        sites.sort_by_key(|(site, _)| (**site != home, self.round_trip_ms(home, **site)));
        sites.iter().take(3 * faults + 1).map(|(_, members)| members[group % members.len()]).collect()
    }

    fn round_trip_ms(&self, a: SiteId, b: SiteId) -> u16 {
        let site = |id| self.sites.iter().find(|site| site.id == id);
        crate::cluster::directory::round_trip_ms(site, a, b)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Hash, SecretKey};

    /// Sites on a line, 10 ms apart.
    fn layout(sites: u16, primaries_per_site: u32) -> Layout {
        let key = |purpose, id: u32| SecretKey::from_seed(Hash::of(purpose, &id).0).public();
        let site = |id: u16| Site {
            id: SiteId(id),
            name: id.to_string(),
            round_trips_ms: (id + 1..sites).map(|other| (SiteId(other), 10 * (other - id))).collect(),
        };
        let server = |id: u32| Server {
            id: ServerId(id),
            name: id.to_string(),
            site: SiteId((id % u32::from(sites)) as u16),
            role: Role::Primary,
            address: String::new(),
            identity: key("identity", id),
        };
        let ids = 0..u32::from(sites) * primaries_per_site;
        Layout {
            name: "test".into(),
            time: Time(0),
            administrators: Administrators { keys: [key("administrator", 0)].into(), threshold: 1 },
            sites: (0..sites).map(site).collect(),
            servers: ids.clone().map(server).collect(),
            voting: ids
                .map(|id| {
                    (ServerId(id), VotingKeys { rings: key("voting", id), catalog: key("catalog", id) })
                })
                .collect(),
        }
    }

    fn directory(sites: u16, primaries_per_site: u32) -> Directory {
        Directory::new(layout(sites, primaries_per_site).found().unwrap()).unwrap()
    }

    #[test]
    fn a_ring_sits_at_the_sites_nearest_its_home() {
        let directory = directory(8, 1);
        let ring = &directory.rings[&directory.rings_for(SiteId(6), 1)[0]];
        assert_eq!(ring.members.iter().map(|member| member.site.0).collect::<Vec<_>>(), [6, 5, 7, 4]);
        assert_eq!(directory.rings[&RingId::CATALOG].faults(), 2);
    }

    #[test]
    fn an_introduction_adds_a_server_and_changes_none() {
        use crate::catalog::Record;
        use crate::{Command, ProvenOrder, SecretKey, Verifier};

        let [administrator, stranger] = [1, 2].map(|byte| SecretKey::from_seed([byte; 32]));
        let administrators = Administrators { keys: [administrator.public()].into(), threshold: 1 };
        let mut directory =
            Directory::new(Layout { administrators, ..layout(4, 1) }.found().unwrap()).unwrap();
        let [removed, listed] = [0, 1].map(|id| directory.servers[&ServerId(id)].clone());
        directory.amend(Record::Departure(removed.clone()));
        let new = Server { id: ServerId(99), identity: stranger.public(), ..listed.clone() };
        let mut introduce = |server: &Server, signer| {
            let command = Command::Publish(vec![(Default::default(), Record::Server(server.clone()))]);
            let order = directory.order(Time(0), command).signed_by(signer);
            let proven_order = ProvenOrder::new(directory.founding.founding_summary(), Vec::new(), order);
            directory.introduce(&Verifier::default(), &proven_order).is_ok()
        };
        assert!(!introduce(&new, &stranger));
        assert!(!introduce(&removed, &administrator));
        assert!(!introduce(&Server { address: "elsewhere:1".into(), ..listed }, &administrator));
        assert!(introduce(&new, &administrator));
        assert_eq!(directory.directory_file().open().unwrap().servers.get(&new.id), Some(&new));
        directory.amend(Record::Server(new));
        assert!(directory.introductions().is_empty());
    }

    #[test]
    fn the_number_of_sites_limits_f() {
        assert!(layout(3, 2).found().is_err());
        assert!(directory(6, 1).rings_for(SiteId(0), 2).is_empty());
        assert_eq!(directory(7, 1).rings_for(SiteId(0), 2).len(), 1);
    }

    #[test]
    fn a_sites_primaries_hold_seats_evenly_and_in_separate_groups() {
        let directory = directory(8, 4);
        assert_eq!(directory.rings_for(SiteId(3), 2).len(), 4);
        let mut seats = BTreeMap::<u32, usize>::new();
        for ring in directory.rings.values().skip(1) {
            assert!(ring.servers().all(|server| server.0 / 8 == ring.members[0].server.0 / 8));
            ring.servers().for_each(|server| *seats.entry(server.0).or_default() += 1);
        }
        assert!(seats.iter().all(|(server, held)| *held == seats[&(server % 8)]));
    }
}
