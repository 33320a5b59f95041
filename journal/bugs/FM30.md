# FM30: `keel pending` garbles a recovery's notice

**State:** open

A model found it, trying to break [CL43](CL43.md)'s fix. The command puts the project's address before each notice, and the new one begins with no path. No fix has been tried. Its script in `audit/bugs` is expected to fail.
