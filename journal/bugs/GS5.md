# GS5: a drop box's limit did not bound the disks

**State:** fixed. A model found it.

Chunks were bounded only by the project's quota, and the link's room was looked at when the save executed. A client now refuses a large file before it sends any, and each member takes three times the room in one upload's lease (`chunks/src/drop_boxes.rs`).
The count is in memory, so a restart gives a new allowance. The scans of rule X4 would survive that, but they keep one limit for a whole project.
