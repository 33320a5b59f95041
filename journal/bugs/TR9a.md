# TR9a: an update that is held up applies after its project is restored under another name

**State:** open

A model found it by reading the code, as what [TR9](TR9.md)'s fix left. Nobody has reproduced it. The update applies to the project that it was meant for, within its 60 s, and its author was told that it may yet apply.

Three fixes were weighed, and none was built.

- **Each request names its project's record.** That is exact, and changes the signed bytes of every request.
- **A ring refuses what was signed before it reopened the project.** A request has only its expiry, so a client with a slow clock would have sound saves refused after every restoration.
- **`restore --as` waits until those requests have expired.** That takes over a minute in place of 10 s, and binds no owner who has a client of her own.
