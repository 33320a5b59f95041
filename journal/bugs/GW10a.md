# GW10a: a key that looked like a `NextMarker` was taken for one

**State:** fixed

It is what [GW10](GW10.md) left. A writer names an object with a real marker, and a tool that sends its last key as `Marker` lists some names twice. That request is the same, byte for byte, as that of a tool which sends the real marker.

Our wrong guess was that the gateway must tell the two apart. It need not, if both mean one place. A marker is now made to sort before the next name, which the gateway has read anyway, and only names after the marker's whole text are listed.
If the next name begins with the last, a `!` or a tab goes before the marker's state. If an object has the marker's name, its moment is dropped, since it may be an old one.

| other fix | why not |
|---|---|
| Treat the marker as a key if such an object exists, and nothing else | It was written and taken back. A tool that held the real marker missed the names between the two. |
| Refuse new names that end like a marker | Every interface or the ring would need S3's rule, and names that exist would stay. |

It costs one read at the gateway's site for each later page of `ListObjects`. If the next name is the last one plus a tab or a lower character, the marker is the plain name, and the next page has a new moment.

Tests: `s3::a_listing_goes_on_after_a_key_that_looks_like_a_marker_and_is_sent_as_one`, and `test_a_marker_sorts_between_its_page_and_the_next`.
