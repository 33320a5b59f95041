# FC31: a citation that counted a mount's lock cannot be exported again

**State:** no bug

A model found it, trying to break [CL47](CL47.md)'s fix, with a citation that 30d0e7b7 had made. No release has both citations and locks: 00a1d654's mounts store none. So no released program made such a citation.
