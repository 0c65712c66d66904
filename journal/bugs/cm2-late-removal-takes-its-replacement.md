# CM2: A removal that S3 carried out late took a part of a finished backup

- Status: fixed
- Kind: lost data
- Test: `TestALateRemovalTakesNoMendedBlock` and `TestAStateThatIsSupersededLeavesItsNameAlone` in internal/backup
- Cost: A manifest may have the field `revisions`, and earlier builds refuse such a backup as of a newer format. Superseded states stay until the run prunes

**How it showed.** In a run with random faults. The first try of a DELETE was held up, its repeat succeeded, and the backup exited 0. Then the first try landed, and the restore failed with "blob not found".

**Cause.** Two steps removed a name and then put it again: bringing a shard's state forward to the cut, and mending a damaged block.

**Fix.** No name is put after it has been removed. Each revision of a state has a name of its own, and the manifest says which counts. To overwrite it would not do, since a late PUT could bring the earlier one back.
A damaged block is overwritten in one request. That is safe whenever it lands, since a block's name only ever stands for the same bytes.
What pruning removes is never wanted again: runs' names are random, numbers only rise, and a block that has left its shard does not return.
