# SMP1: a view that began before its dataset had samples counted their repeats

- Status: fixed
- Kind: wrong answer, in no release
- Test: `TestAViewThatBeganBeforeSamplesDoesNotCountTheirRepeats` in internal/query

**How it showed.** It was suspected from the code, and then reproduced: ten events and one sample that was sent twice were counted as 12.

**Cause.** A query passed views over if its own snapshots had samples. But a view went on taking in new blocks, and a query may be answered from a view that is ahead of its snapshots. Those panes could also have outlived the samples, since a merge drops a repeat without an effect.

**Fix.** An advance that meets a sample fails, and the dataset's views are dropped. So no state has ever held one, whoever reads it.
