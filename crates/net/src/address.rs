//! A `host:port` as a person typed it.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::str::FromStr;

/// Two spellings of one address are equal.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Address {
    pub host: Host,
    pub port: u16,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Host {
    Ip(IpAddr),
    /// In lower case, with no final dot.
    Name(String),
}

impl Host {
    /// Whether it means the machine that uses it, wherever it is used.
    pub fn is_loopback(&self) -> bool {
        match self {
            Self::Ip(ip) => ip.is_loopback(),
            Self::Name(name) => name == "localhost" || name.ends_with(".localhost"),
        }
    }

    /// Whether it stands for all of a machine's addresses.
    pub fn is_wildcard(&self) -> bool {
        matches!(self, Self::Ip(ip) if ip.is_unspecified())
    }
}

impl fmt::Display for Host {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Ip(ip) => ip.fmt(f),
            Self::Name(name) => name.fmt(f),
        }
    }
}

/// The error is worded to follow the address, as in `"a b:7400" has a space in it`.
impl FromStr for Address {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if text.contains(char::is_whitespace) {
            return Err("has a space in it");
        }
        if text.contains('/') {
            return Err("is a URL; give only host:port");
        }
        let no_port = "is not host:port, as in keel.example:7400 or [2001:db8::1]:7400";
        let (host, port) = text.rsplit_once(':').filter(|(host, _)| !host.is_empty()).ok_or(no_port)?;
        if text.ends_with(']') {
            return Err(no_port);
        }
        let host = parse_host(host)?;
        let port = port.parse().ok().filter(|port| *port != 0).ok_or("needs a port from 1 to 65535")?;
        Ok(Self { host, port })
    }
}

fn parse_host(host: &str) -> Result<Host, &'static str> {
    let ip = if let Some(inside) = host.strip_prefix('[').and_then(|rest| rest.strip_suffix(']')) {
        let ip = inside.parse::<Ipv6Addr>().map_err(|_| "has no IPv6 address between its brackets")?;
        ip.to_canonical()
    } else if host.contains(':') {
        return Err("has several colons; an IPv6 address goes in brackets, as in [2001:db8::1]:7400");
    } else if host.chars().all(|letter| letter.is_ascii_digit() || letter == '.') {
        // The C library would take 10.0.1 for 10.0.0.1, and 010 for 8.
        host.parse::<Ipv4Addr>().map_err(|_| "is not four numbers up to 255, with no leading zeros")?.into()
    } else {
        let name = host.strip_suffix('.').unwrap_or(host);
        let is_label = |label: &str| {
            (1..=63).contains(&label.len())
                && label.chars().all(|letter| letter.is_ascii_alphanumeric() || "-_".contains(letter))
        };
        return match name.len() <= 253 && name.split('.').all(is_label) {
            true => Ok(Host::Name(name.to_ascii_lowercase())),
            false => Err("has no host's name: use ASCII letters, digits and '-', with single dots between"),
        };
    };
    match ip {
        _ if ip.is_multicast() || ip == Ipv4Addr::BROADCAST => Err("is not the address of one machine"),
        IpAddr::V6(ip) if ip.is_unicast_link_local() => {
            Err("is link-local, so no other network can reach it")
        }
        _ => Ok(Host::Ip(ip)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spellings_of_one_address_are_equal() {
        for (one, other) in [
            ("keel.example:7400", "Keel.EXAMPLE.:7400"),
            ("[2001:db8::1]:7400", "[2001:DB8:0::0001]:7400"),
            ("192.0.2.1:7400", "[::ffff:192.0.2.1]:7400"),
        ] {
            assert_eq!(one.parse::<Address>().unwrap(), other.parse().unwrap());
        }
        assert_ne!("a_1:1".parse::<Address>().unwrap(), "a_1:2".parse().unwrap());
    }

    #[test]
    fn what_cannot_work_is_refused_with_its_cause() {
        for (text, cause) in [
            ("https://keel.example:7400", "URL"),
            ("keel.example:7400/", "URL"),
            (" keel.example:7400", "space"),
            ("keel.example:7400\u{a0}", "space"),
            ("keel.example", "not host:port"),
            ("7400", "not host:port"),
            (":7400", "not host:port"),
            ("[2001:db8::1]", "not host:port"),
            ("keel.example:", "port from"),
            ("keel.example:0", "port from"),
            ("keel.example:74000", "port from"),
            ("2001:db8::1:7400", "brackets"),
            ("[keel.example]:7400", "brackets"),
            ("[fe80::1]:7400", "link-local"),
            ("192.0.2.256:7400", "four numbers"),
            ("192.0.2:7400", "four numbers"),
            ("192.0.2.010:7400", "four numbers"),
            ("224.0.0.1:7400", "one machine"),
            ("255.255.255.255:7400", "one machine"),
            ("ann@keel.example:7400", "host's name"),
            ("keel..example:7400", "host's name"),
            ("köln.example:7400", "host's name"),
        ] {
            let error = text.parse::<Address>().unwrap_err();
            assert!(error.contains(cause), "{text:?} {error}");
        }
    }
}
