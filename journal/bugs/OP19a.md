# OP19a: a quorum that a recovery gave up confirms saves when it comes back

**State:** open, and no fix is possible. A model found it, fixing [OP19](OP19.md).

## How it showed

Three of four members are given up. They come back while the survivor and the new members are off, and confirm a save. It is later only set aside.

## Why no fix is possible

The three have whole disks, and hear from nobody else. The client has not heard of the recovery. So all of them see exactly what they would if the fourth member were merely down, and no recovery had happened.
There the ring must save, since that is the one fault which it promises to survive. A lease does not help: whoever renews it would be a server that a quorum cannot do without.

## What was done

A client or server that has heard of the recovery ends the old history, and its saves are set aside. If the missing members are a quorum, the plan now has a line KEEP OFF that says what they could do. So does the runbook.
