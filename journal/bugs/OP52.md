# OP52: `recover` seats a server of a second `add`, and does not list it

**State:** open

A model found it, testing the operator's tools. The second order repeats the first one's server as new, so the catalog refuses all of it. `publish_introduction` takes any refusal for success. No fix has been tried. Its script in `audit/bugs` is expected to fail.
