# Host names, and the cluster's file

**Decided:** a look-up is not part of a dial. A name's last addresses are kept, and they race. A server listens on all of its name's addresses, or on all of the machine's if the name means something else there.
`admin init` refuses what cannot work. This holds. The code is `net/src/names.rs`, `net/src/listener.rs`, `net/src/address.rs` and `cli/src/commands/admin/cluster_spec.rs`.

## The problem

The manual lists servers by name, and every test had used IP addresses. Four ordinary set-ups failed:

| set-up | what happened | why |
|---|---|---|
| the first name server is down | every server was unreachable, with any timeout | One limit of 1.8 s covered the look-up, and the resolver needs 5 s. |
| a name's IPv6 address is filtered | the same | That address used up the limit. |
| a name has both kinds of address | the server listened for IPv6 only | It took the first address. |
| Debian maps the machine's name to 127.0.1.1 | it listened on loopback only | the same |

## Dialling

- *A longer limit* would slow the redial after every partition, and each redial would still cost 5 s.
- *A resolver of our own,* such as hickory, would honour lifetimes, but not `nsswitch.conf`, by which many clusters name their hosts.
- *A cache with a lifetime* needs a new timer, and follows a changed address late.
- **Chosen:** every dial starts a look-up, unless one is under way, and waits 250 ms for it before it uses the last addresses. With a healthy resolver nothing is stale. The same 250 ms is each address's head start.
  This replaces the acceptor's own memory of addresses.

That was not enough for `keel status`, which gives each server 3 s, and so still found fault with a healthy cluster. An operator's calls now begin their time after the name's first look-up.
A command that has just started still pays the resolver's 5 s, once for all names.

## Listening

Our first plan was to listen on every address, always. But servers that share a machine and a port, under different names, would then collide. So a server binds its name's addresses if all of them are the machine's outer ones, and otherwise everything.
That also starts a server behind a forwarding firewall, and one whose name server is down at boot. Both used to fail. `localhost`, `listen` and `metrics` are never widened, since the metrics need no login.

IPv4 and IPv6 have a socket each. One socket for both would show IPv4 peers as IPv6 addresses, and limits go by source.

The cost: several servers on one machine, whose names `/etc/hosts` maps to different loopback addresses, now need `listen`.

## The cluster's file

Addresses are parsed once, and compared in one spelling, but stored as typed. Otherwise `admin add` would take an old file for a change of every address.
Sizes under 100 kB are refused, since they were meant in MB or GB. That applies to the cluster's file and not to `server.toml`: an upgrade must not stop a server that ran before.

For a folder under `/home`, `ProtectHome=read-only` would have worked, and shown the server everyone's files. The unit uses `tmpfs` and binds the one folder. `systemd-analyze verify` read such units back with the right paths. None was started, since the test machine runs no systemd.
