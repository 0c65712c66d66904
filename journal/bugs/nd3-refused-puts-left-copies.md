# ND3: Puts that a full store refused left copies that filled it again

- Status: fixed
- Kind: hang
- Test: `TestRefusedPutsLeaveNoCopies` in internal/retention
- Cost: one delete for each put that a full store refuses

## How it showed

By reading, as "What a full disk needs" had it: a node with a little more room than the others kept its copy of a refused put.

## Cause

Each try has a new name, and nobody deleted the old one. Repair then copied it to the other nodes as soon as they had room, and it stayed for 5 to 15 minutes, until the search for orphans. A compaction's outputs can be much of a small disk.

## Fix

Ingest, compaction, deletion vectors, checkpoints and the health probe delete what they tried to store when the store says that it is full. No record has named those blobs, so that is safe.
