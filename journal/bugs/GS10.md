# GS10: a link's holder can read the catalog

**State:** open. A model found it.

Anyone may read the catalog, since a client must find rings, projects and keys before it has any right, and administrators need not be enrolled. Until links, only invited people had the servers' addresses.
The cure is to treat a key that is not enrolled as a guest of the catalog (rule Q12), with a list of the records that it may ask for, and to give administrators' keys the right. That changes how every first command starts, so it was not begun in the round's last session.
