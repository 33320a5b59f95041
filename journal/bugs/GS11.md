# GS11: an adder set the mode of another's folder

**State:** fixed. A model found it.

A folder's record was a new file if the folder had none. If another's file may live below, the ring now answers as if it had one, which a client takes as "it exists". A first try gave a conflict to an unconditional save too, and `cp -r` then failed, since it tried to read the mode.

Her own folder's record can come after its files, so up to 32 of her own are passed over. Past that, through a link that has saved there first, or in a folder that spans rings, her folder gets no mode.
The test is `w28_whoever_may_add_gives_no_record_to_a_folder_of_others_files`.
