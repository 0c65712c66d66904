# NR14: A cluster that was rolled back as a whole replaced its backups once it had run on past them

- Status: fixed
- Kind: lost data
- Test: `TestARolledBackClusterNeverReplacesItsBackups` in internal/backup, `TestStoredNotesOfBackups` in internal/control
- Cost: a new control record, `note_backup`, for each backup; 30 bytes of control state for each place ever backed up to; the fields `place` and `noted` in manifests, which earlier builds refuse

**How it showed.** By reading the fix of NR1, and then in the test. After every folder had been put back to an earlier state, `backup` refused its old place only until the logs' positions had passed the latest backup's.
It then pruned that backup, which may be the only copy of what was rolled back. The rollback itself is beyond the failure model.

**Cause.** A run told one history from another only by its positions.

**Fix.** A run notes [a new number](nq1-note-of-a-failed-run.md) in the control log just before it writes its manifest, and the next run refuses a cluster that lacks the note. A refused run notes nothing, so the refusal lasts.
If the control log takes no record, as on full disks, the backup is finished without its note. Until the next run, only positions and the earlier notes guard that one. The same holds for a backup by an earlier build.
