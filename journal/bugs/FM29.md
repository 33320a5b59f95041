# FM29: unmounting a killed mount does not tell of a recovery's loss

**State:** open

A model found it, trying to break [CL43](CL43.md)'s fix. That covers only a mount that is still running. No fix has been tried. Its script in `audit/bugs` is expected to fail.
