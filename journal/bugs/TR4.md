# TR4: an edited certificate proved a version that the named project never had

**State:** fixed

## How it showed

A model found it, testing certificates. Eve once had the name `corals`, and restored that project as `other`. She put her early record of the name into a later certificate and citation. Keel and both verifiers in `spec/` showed her files as those of `corals`, at a time when that was Una's.

## Cause

The verifiers took a project's record of any age beside an answer of any age.

## Fix

Rule W22. The catalog's answer shows that the project had the name from the record's version until that answer's header. The bare name is shown only if the version, or the snapshot, is dated within that time. Otherwise the project is shown as `NAME~ID`, with the reason.
Every verifier shows the project's id and creator. An export reads the record last, and waits for a header that is late enough.

The other way was to prove the ring's entry on the project's last closing, which needs no clock. It was not taken for three reasons. It shows the name at the export, and not at the version, so Eve could save first and take the name afterwards. That entry lies among the members' keys, which the proof would disclose.
And no earlier certificate has it, so all would have lost their names. By dates, the formats stay as they are.

Dates are as good as the rings' clocks. A record that was exported while a quorum of the catalog's clocks was ahead covers the time up to that wrong date.

## Cost

An export straight after a save waits for the catalog's next header. A certificate that an earlier release exported within that moment is valid, but shows `NAME~ID`. So does one of a version that is older than its project's last restoration, unless that was its first and kept the name.

## Tests

`w22_a_certificate_proves_a_name_only_for_the_time_in_which_its_project_had_it` in `cli/tests/cluster/names.rs`, which runs all three verifiers. Planted: `w22-record-of-any-age-proves-a-name`.
