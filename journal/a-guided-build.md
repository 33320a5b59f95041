# A guided build

**Decided:** `cargo xtask tuned` and the packages are built twice, with a profile of the lab's load in between.
**Status:** holds for `tuned`. The packages [are no longer guided](a-release-that-anyone-can-repeat.md). **Code:** `xtask/src/tuned.rs`.

**The problem.** A model's study found that a profile takes 8 to 14% off each role's processor time. [Two earlier tasks](one-tick.md#profile-guided-optimisation) never landed.

**By itself it gains about 6% of all processor time:** see [a flat profile](a-flat-profile.md#the-guided-build), which ran its steps by hand for `keel-lab` alone. An earlier try on an idle machine ran out of time while it built. Neither task has run to its end: `tuned` got through the training and into the second build, with the same ids in the crates that had differed.
The packages' first version got as far as its last link. So the size of the packaged binary, against its limit of 42 MB, is unknown.

- **Training** is 0.15 of the peak, and one ring at 5,000 saves a second, on seeds that no benchmark has. Code that the training never runs is compiled for size: the mount, the gateways, sync and recovery. Nobody has timed those.
- **The counts are filed by symbol,** and symbols change with Cargo's profile, target and chosen packages. So `tuned` and the packages each train a build of their own recipe, and both passes build both programs. The first version counted only in `keel-lab`, with the same packages chosen. Its symbols still differed, from `cfg-if` up, and none of 158 hot symbols was in the second build. We take it that Cargo hashes into each crate whether any dependant needs its object code. The task now checks the symbols.
- **One recipe for both** would need fat LTO for every measurement, or a binary of 59 MB in the packages.
- **The lab kills its servers,** so the counters are mapped to files, and values are not profiled. That gives up the promotion of indirect calls.
- **A wrong guess:** that both passes fit in ten minutes on an idle machine of 32 cores. One release build alone takes 315 s there, since each crate is one unit.
