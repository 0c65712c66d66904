# FUL1: A delete was refused on full log disks

- Status: fixed
- Kind: hang
- Found by: a model's outside test
- Test: `TestABurstThatGrowsTheStateStopsInTimeForRemovals` and `TestRoomIsAskedForAStateDuringItsBurst` in internal/log/core, `TestTheReserveKeepsUpWithABurstThatGrowsTheState` in internal/log/logserver
- Cost: a log node counts its states after each 256 KiB of records, as well as each second. Its reserve is larger by the records that it has not counted, and records that add stop sooner by twice that. During a rewrite, those are all since it began

## How it showed

Twenty writers sent dashboards of 120 kB to log nodes on disks of 40 MB until they were full, and another file took the rest. In about half of the runs a delete then got 503, and so did removals and writes. It could also happen with no other file.

## Cause

A node counted its states once a second, and not at all during a rewrite. The burst took about a second, so the node took it as if the states were still empty.

One run ended with 27 MiB of files, a state of 14 MiB, and 13 MiB for the reserve and the free space together. Removals need 4 MiB and the state's size. In other runs the room was there, but the reserve had 6 MiB of it. It could no longer grow and leave 8 MiB free, so the other file took the rest.

## Fix

- An entry that no count includes is taken to stay in its state. That goes for the point at which records that add stop, and for the reserve's cushion.
- A node counts again after 256 KiB, so ordinary records hold little room in that way.
- Once the states have grown by 128 KiB, the server adjusts the reserve before the next frame. That also tells the node what is then free.

Counting such an entry once was too little: it may be written again too, as a chunk or by a rewrite under way. Counting during a rewrite was not tried, since a rewrite keeps its own account of each state's growth.

The same burst now stops at about 60 dashboards, where it took up to 120. A log that an earlier build has filled in this way still needs more room from its operator.
