# XC3: under `nohup`, a watch and a mount ended when the terminal was lost

**State:** fixed

## How it showed

A model, testing sync beside other programs, found it. Both exited with 0.

## Cause

`Stop` installed a handler for SIGHUP, in place of the ignoring that it had inherited.

## Fix

An ignored SIGHUP stays ignored, in a watch, a mount and the demo. An ignored SIGINT is still heeded: every background job of a script has that, and scripts stop mounts with `kill -INT`.

## Cost

None.

## Tests

`sync::watching::a_watch_under_nohup_outlasts_its_terminal`. Planted: `nohup-is-overridden`.
