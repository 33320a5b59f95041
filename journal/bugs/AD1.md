# AD1: Prometheus saw only the first primary of a machine, and reported it as all of them

**State:** fixed

## How it showed

A model, testing the operator's tools, followed the manual with `--primaries 2`. With the second primary hung, its target still answered that it was healthy.

## Cause

`admin targets` gave every server the same port, while `init` moved each primary's by ten. `doctor` knew no machine's folder, and `add` took a removed primary's key in its machine's line for a new server's.

## Fix

One function gives a numbered primary's port, and one its folders. `add` passes over a removed primary while its machine has another.

## Cost

Each site with such machines must write its targets again.

## Tests

`one_line_and_one_command_run_all_of_a_machines_primaries` in `cli/tests/cluster/machines.rs`.
