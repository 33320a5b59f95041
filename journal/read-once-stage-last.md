# Read once, stage last

**Decided:** a pass reads and uploads each source once, and only then opens its bundle. Only the bundle is repeated. A pass that is not one step says so before it saves.
**Status:** holds. It ends [DS1](bugs/DS1.md), [CN1](bugs/CN1.md), [CN2](bugs/CN2.md), [CN3](bugs/CN3.md) and [CN6](bugs/CN6.md). **Code:** `sync/src/pass/`.

## The problem

One call read, uploaded and staged a file, inside an open [bundle](one-pass-at-once.md). So a bundle lived as long as its slowest file. It expired, or made way for a 65th, and each new try read everything again.

## The design

A worker has two calls: `read` and `work`. The pass keeps what `read` returned, across tries, turns and a halving.

| what is read | what is kept until the bundle |
|---|---|
| a file of over 64 kB, or a stream | its root and receipts. The upload's lease of 48 hours protects its bytes. Receipts that have expired are renewed by the save. |
| a smaller file | its bytes, which must travel with the request |
| small files past 64 MiB in one step | nothing. They are read as they are staged, and again for a new try. Each is checked against its listed stamp, as before. |

Ten thousand small files could otherwise take 640 MB. To spool them would need room on some disk.

A step begins no upload after a day, so that its first bytes are still there when it is staged.

**A fault that we found by trying it.** The quota used to refuse a pass as it was staged. Now 100 MB in files of 5 were uploaded into a quota of 20, until the members declined more (X4). That took a minute and ended with exit code 5, and the user's next save failed too. So a step of over 8 MiB first adds up its sizes, and is refused if they cannot fit.

## The options

| option | why not |
|---|---|
| Touch the bundle while a file is read | It ends the expiry, and not the limit of 64, nor the second reading of a pipe. |
| Have the ring number an unconditional change anew | It would end all overtaking of `cp -r`. But a staged change does not keep its condition, so that is a new stored format. |
| Delete the halving, and work out each step's size exactly | `cp -r` does not know the versions that it replaces, and they count. A safe guess would cut passes that fit. |

## Costs

- A conflict that only the ring knows of, or a quota that only the replaced files fill, shows after the uploads and not during them. Those bytes need not travel again.
- Small files are read before any is sent, so the two no longer overlap. Nothing was timed.
- A pass that takes turns no longer saves the files before one that cannot be read. It saves nothing of that step.

## What is left

- A single file whose upload takes over a day can outlast the leases of its step's earlier files.
- Receipts are renewed inside the bundle. For some terabytes that could take longer than a bundle lasts.
- A download still renames each file as soon as its turn comes.
