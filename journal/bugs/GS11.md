# GS11: an adder sets the mode of another's folder

**State:** open. A model found it.

A folder's record is a new file if the folder had none. Refusing it while files live below would also refuse her own folder's, which can come after its files. The ring should answer with a conflict there, which a client already takes as "it exists".
