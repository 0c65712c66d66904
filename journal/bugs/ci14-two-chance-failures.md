# CI14: Two tests failed by chance under the race detector

- Status: fixed
- Kind: test
- Test: `TestAgainstPostgres/idioms` in test/composite, and `TestAStatementStartsAgainIfItsHolderDies` in internal/query

Both failed in one run of CI on b83e5b14, and both causes are in c1638c7 too.

**A window's frame with `EXCLUDE` was summed anew for each row.** One such query ran past its timeout while the machine's processors were stolen. My first guess was the new exact sums, but c1638c7 was no quicker: over 6,000 rows it took 5.6 s, and b83e5b14 2.3 to 4.5 s. Counts and sums now follow each of the frame's three parts. Other aggregates with `EXCLUDE` are still recomputed. The test is unchanged.

**The other test was wrong.** It demanded that a later query report the same positions, but readers append pins in the background. It failed 8 of 600 runs on c1638c7, and 4 of 150 on b83e5b14. It now demands equal rows, and that each position lie between the shard's last batch and the later query's. That passed 600 runs, and is model-reviewed.
