# LB5: an interrupted copy held its room for a day

**State:** fixed. A model found it.

A bundle now ends after five idle minutes. A live one that was only slow is staged again, and sends no bytes twice. Abandoning it on Ctrl-C would not cover a kill.
