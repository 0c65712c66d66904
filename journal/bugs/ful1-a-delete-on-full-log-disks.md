# FUL1: A delete was refused on full log disks

- Status: open, no time
- Kind: hang
- Found by: a model's outside test
- Test: none in the project
- Cost: none

## How it showed

Log nodes on disks of 40 MB took dashboards until they were full, and another file took the rest. A delete, the dashboards' removal and a write then worked, and the file was removed. After the same steps again, the delete got 503, and removals and writes failed too. In another run, on a58bcb78, that happened the first time.

## Cause

It is not traced, and no fix was tried.
