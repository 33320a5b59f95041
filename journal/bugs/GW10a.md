# GW10a: a key that looks like a `NextMarker` is taken for one

**State:** open

It is what [GW10](GW10.md) left. A writer names an object with a real marker, and a tool that sends its last key as `Marker` lists some names twice.

That request is the same, byte for byte, as that of a tool which sends the real marker. So no gateway can answer both rightly while a marker carries the listing's moment, which keeps a listing from showing half of a move.

One fix was written and taken back: treat the marker as a key if such an object exists. A tool that holds the real marker would then miss the names between the two, and a mirror would delete them. Names that are listed twice do less harm.
