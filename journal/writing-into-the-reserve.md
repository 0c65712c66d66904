# Writing into the reserve

**Problem.** A log node held [a reserve](full-disks.md), and gave up a little of it for each write that found the disk full. Whatever it gave up was free for anyone.
On ext4, a program that retried without a pause won that race until the reserve was gone ([DSK4](bugs/dsk4-retries-drained-the-reserve.md), [CAP4](bugs/cap4-retries-without-a-pause.md)).
And once root had taken the blocks that are kept for it, a node that is not root got nothing back at all ([LED7](bugs/led7-a-restart-lost-the-reserve-to-root.md)). So the node must write without ever freeing.

**Options.** Only the last was built.

| Option | Verdict |
| --- | --- |
| Give up less, and sync sooner | It narrows the race, and does nothing for LED7. |
| Preallocate the current file's tail, and keep a zeroed old file for the next rewrite | The design that CAP4's page proposed. It keeps the format. But a record's place is handed out before its write fails, so the core would have to count two kinds of room and roll ahead of time. Every start begins a new file, so two restarts on a full disk would use up the spare. It also changes every write on a healthy disk. |
| Move blocks from the reserve to the log's file | Only ext4 and XFS can, each in its own way. |
| **Lay pages of the reserve over the log's file** | Chosen. It lies below the write-ahead log, as a `disk.Dir`. Places, checksums, recovery and the core's accounting stay as they were, and nothing happens until a write finds the disk full. |

**How it works.** The bytes that don't fit go into free pages of the file `RESERVE`, each of which names its file and offset. Reads lay the pages over the file. They are synced with it, and zeroed once it has been removed, so erasure covers them.
They are never copied back: when there is room again, later writes go to the file, and the next rewrite frees the pages. A page's data has no checksum of its own, since the batches' checksums already tell torn from damaged.

**The reserve holds the snapshots' room twice.** The first plan kept its size. But after one rewrite into it, the old files' room may be gone to others while the pages hold the live state, and the next rewrite needs as much again.
So it is 5 MiB, plus a rewrite, plus the larger of a rewrite and the pages in use.

**It waits for cluster version 4.** c1638c7 would not see the pages, and so lose the end of its log. The node goes by the version that its folder records, which is what makes that release refuse the folder, and not by the one in memory.
On a full disk the second can rise while the first can't be written. Until then the reserve has no name and is given up as before. That way also remains for file systems on which overwriting needs room, such as ZFS, where a reserve never held anything for sure.

**Measured.** The script that showed CAP4 fills three ext4 disks of 64 MiB without a pause, and sends 80 deletes. Before, the 12th or the 40th got 503, in two runs of two. Now all 80 worked, in one run.
LED7 was tested on a fake disk that gives nothing back, and not with a real node that is not root. The time of a write on a healthy disk was not measured: it takes two more uncontended locks.

**Costs.** `du` and copies of a log node's folder now include the reserve, and it stays while the node is stopped. A start reads it once. The fault checker's flipped bits always hit a node's largest file, which would now have been free pages, so it passes over this one in that choice.
