# Erasure coding

**Problem.** At the target's size, two weeks of events in three copies take 3 to 4 PB, nearly all of it in blocks that are seldom read. Reed-Solomon 6+3 or 4+2 takes half of that.

## Options

These were cold by argument, unless a figure is given.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Who codes? | Blob nodes, by the age in a blob's name. Logs, compactors, backups and collection know nothing of it | The compactor, which would spare writing three copies first. But it can't know that a block will last, recent blocks would lose the copy on their reader's host, and a put would wait for nine disks |
| Where is the layout recorded? | In each fragment's name: scheme, size, the writer's sum and the index. A fragment is otherwise an object like any other, so scrubbing, erasing and draining needed next to nothing | In the log: every conversion a record, and the blob service would depend on it. In a small replicated object: a second thing to repair |
| How is an object cut? | Into runs, so that a column is mostly in one fragment. A reader learns the size from its first call | Cells dealt out in turn need no size, but a column of 500 KB would be on every node |
| Which nodes? | The group's three homes and the next best, so the node that a reader asks first can always answer, and "not found" keeps its proof | Nodes chosen apart from the homes: one more round trip for each cold block |
| Which fragment on which? | A matching by hashes. A thirteenth host moves 15% of the fragments of 6+3, twice its share | In order of rank, where one new node shifts half of a stripe. Any fragment anywhere moves least, but two nodes can then each drop one on the other's word |
| Who repairs? | For each object, a holder picked by its sum reads it once and pushes what is missing | Pulling, as for copies: a new disk would read six times its size through one network card |
| What is coded? | Single blobs of 512 KiB or more | Whole groups of blocks make fewer fragments, but one erased block would mean coding its group again |
| What does the switch undo? | Nothing. Off only stops new work | Going back to copies: while hosts restart one by one, some would code what others undo |

Coding, repair, moving, a change of scheme and the way back to copies are one job, whose rule for dropping is in `blobserver/converge.go`. A rebuilt object must have its writer's sum before any fragment is made of it.

**The cluster version.** Fragments are part of version 2. ab18a17 can neither run beside this build nor open its folders, and that step has no `finalize`, so there is nothing to gate. A new scheme would need one.
