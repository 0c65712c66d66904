# NR9: With clocks that differ, two backups ran in one place at once, and one pruned what the other needed

- Status: fixed
- Kind: lost data
- Test: `TestARunWhoseLeaseWasTakenDoesNotGoOn` in internal/backup
- Cost: one small read at each renewal, and before each batch of removals

**How it showed.** By reading. To a machine whose clock is over 15 minutes ahead, a live run's lease has expired. Both runs went on, each pruned the other's states and blocks, and both reported a backup that could not be restored.

**Cause.** A run judged its own lease only by its own clock.

**Fix.** A run that takes over already removed the other's lease. It now looks again afterwards, and a run confirms that its lease is still there at each renewal, before it finishes, and before it removes anything.

The rest of backup, restore and export was read against their promises. It gave [NR1](a7-copy-destroys-the-original.md) and [NR8](nr8-evidence-from-another-cluster.md), and nothing in export.
