# A file's identity

**Problem.** `send` must find [its source](sources.md) again with only the ingest scope, perhaps from another machine. A wrong match skips events, and a missed one doubles them.
The options were weighed by their failures, and only the last was built.

| Known by | Fails when |
| --- | --- |
| Path | A rotated log is skipped up to the old length, and is doubled under its new name. |
| Inode | Inodes are reused, and a copy or an editor's save gets a new one. |
| A hash of all of it | A file that has grown is doubled. |
| A hash of its start | Logs with one banner skip each other, and an edit further on goes unseen. |
| A state file beside it | That can't be written in one step with the batch, and containers lose it. |
| **Its start finds candidates, and a hash of all that is saved decides** | See below. |

So a source keeps a few bytes of metadata with its offset, as a Kafka commit does. Each batch also names the metadata that it follows. Without that,
two senders of files that differ late could interleave: one's batch 7 is refused, and its batch 8, already in flight, fits.

**Offsets count events, not bytes,** so that they mean the same for gzip, Parquet and a JSON array, and a log that was rotated and compressed still resumes. Resuming reads the file from its start, which the check does anyway.

**The name hashes 16 events.** With one, every log that has a banner would join one chain of candidates, and a thousand such files would cost half a million reads. A shorter file is named by all of its events, so 16 names are tried at once.

**An edit in the first lines changes the name,** and would look like a rotation. A second source, named by the path, points at the last one sent from there. The first idea was to search the file for that source's last few events.
A MinHash of six events is no larger, and also recognises a file that was sorted, trimmed or changed at both ends. If half of them are there, `send` refuses.

**A file that is moved and edited** has neither its name nor its path. At first it was sent whole, which [doubled its events](bugs/fs1-a-moved-and-edited-file-counted-twice.md). Now each file leaves a MinHash of 38 events, and what is about to be sent is compared with all of them.

| Option | |
| --- | --- |
| Refuse whatever shares its first 16 events | Misses an edit in those, and stops logs with a long banner |
| Sources named by a file's highest hashes, as an index | No new call. But eight a file take five times the quota, and still miss one in 250 files that were cut to half |
| **List every sample** | Built. One more source a file, and a reply of 250 bytes for each file of the dataset |

Six events were too few across paths: a file that is a quarter banner would pass for an edit one time in six. A mark includes how often its event occurs, or all files with the same few kinds of event would look alike.
Up to four shared events refuse nothing unless they are most of both files, so that one tiny log's banner does not stop all later logs.

**What can't be told.** A short file that is mostly a long banner looks like an edit of another, and is refused. An excerpt of under a tenth of a file may miss its sample.
Two files with the very same events look like a copy, and the second is skipped with a remark.

**Half a last line.** Leaving it out by default would let a truncated download succeed, and would never send the last row of the many CSV files that lack a final line end.
Asking whether the file is open for writing fails for a script that holds its temporary file open. So it is left out only with `--growing`, or if the file grows within half a second.

**Idle files were forgotten only at the quota,** and [now never are](bugs/kn5-idle-files-are-forgotten.md). Forgetting them on day 31 would double every file that is sent again after that, for no gain while there is room.

**Cost.** The file is parsed for the check and hashed twice. 3M events (294 MB) took 5.1, 5.8 and 6.1 s, against 3.1, 3.2 and 3.5 s with ab18a17's `send`: in turn, into one cluster on the same three busy cores.
Interrupted after 560,000 and then run twice at once, that file left exactly 3,000,000 rows, with the right sum.

Outlines [have since taken over](bugs/inp2-a-joined-or-cut-file-counts-twice.md) most of the sample's work.
