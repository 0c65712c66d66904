# FNC3: Logs that were rolled back resumed, though an ingest node that saw more answered

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestClientsAreAskedAgainAndNoAnswerIsForgotten` in internal/log/core
- Cost: the 3 s for a silent ingest node now follow the wait for other log nodes, and recur for a log that resumes later

**How it showed.** Three voters on old disks waited for two other log nodes. The ingest node started meanwhile, and the logs resumed all the same: a count of 950 became 100.

**Cause.** A node asked once in a run, as soon as any log had heard its voters, and kept the empty answer.

**Fix.** Asking is the last step before a log resumes, and an answer counts for a second. Answers add up, so a client that has gone since is not forgotten.

**Seen beside it, and [since fixed](rev2-an-idle-log-resumes-on-old-disks.md).** `TestLogsThatAreRolledBackTogetherWait/one` failed once on busy cores, with "replay diverged from the log". An idle shard had only a retention node's mark since the snapshot. No ingest node had seen that, so the shard resumed on the old disk. By reading, the cause is that only ingest nodes are asked. Without this fix it failed the same way in 1 run of 11.
