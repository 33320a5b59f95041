# FG10: `keel run` swallowed a signal that was sent by the program's path, and doubles some others

**State:** narrowed

A model found it, trying to break [XC4](XC4.md)'s fix.

The witness was the `keel` program itself, so `kill $(pidof /usr/bin/keel)` reached it and not the job. It is now a `cat` with the signals blocked, whose pending ones `/proc` shows. The two signals that `timeout` sends at once now count as one. XC4's test signals by the path too.

A job still gets two if a sender picks out `keel run` and the job by a pattern, or signals every process of a job that has left the group. `keel run` cannot see what the job was sent without tracing it.
