# NR7: `init` on a replaced disk passed it off as one that forgot nothing

- Status: fixed
- Kind: lost data
- Test: `TestInitRefusesAReplacedDiskThoughNoNodeAnswers` in internal/launch, `TestInitRefusesToReplaceLostDisks` and `TestInitWhileEveryLogNodeIsDownLosesNothing` in test/scenario
- Cost: a small file beside the cluster file
- Upgrade: `init` and `restore --host` refuse a host that they have formatted before. To begin again with no data, plan a new cluster.

**How it showed.** Only a sentence in operations.md guarded against it. [Founding in two steps](../log-operator-recovery.md) has since let a log's other replicas convict such a disk.
That left `--replicas 1`, hosts with only blob nodes, and every log disk replaced at once. There the logs began empty, queries counted nothing, and the orphan search deleted every block.

**Cause.** All the evidence was on the disks that were replaced.

**Fix.** `init` and `restore --host` leave a note beside the cluster file, which is outside the nodes' folders, and refuse to format that host of that cluster again.
Where that folder is read-only, or the whole machine is new, the log nodes' own checks still apply.
