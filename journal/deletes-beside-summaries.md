# What a delete costs beside summaries

**Problem.** In the first run of `weeks`, a lone delete cost 77 ns and 14.5 bytes for each stored row, against bars of 0.5 and 0.3. The next refresh took up to 3 s, against 2.

## Where it went

The search was a tenth of the compactor's share. The rest was **fetching the deleted rows' values.** A user has a row on nearly every page, so that reads all of a block's summarized columns, at about 30 ns and 9 bytes a row.
Half of that run's rows were under two hours old, and so were not regrouped. And up to four parties each fetched the same rows.

| Finding | Change |
| --- | --- |
| **An announced delete never waited for its corrections.** The shard counted each waiting summary as one row, which is below what the delete waits for. So the corrections were void and were made again, and both query nodes meanwhile found the rows themselves. The tests had a threshold of zero | A summary counts its rows. A correction that its delete overtakes is saved as an ordinary one (ae5a4e04) |
| After a delete that was not announced, each panel searched and fetched for itself | One search and one fetch for each block, with all tables' fields, shared by all panels. A lone panel so reads more than it needs |
| The thresholds for searches went by one shard's rows, so a dataset of 64 shards left up to 32M rows to its queries | They are divided by the dataset's width, up to 16 (48ad756f) |
| Regrouping began after eight deletes, and 2 to 3 hours after an event | It begins with the first, and after 70 minutes (08f57642) |

## Regrouping from the first delete

A delete with rows in most blocks has them all rewritten within a week anyway. Regrouping them at once is that rewrite, done early, so it needs no guess at how many deletes will follow. That also tells when not to:

- The delete has rows in under half of the blocks, as that of one id does. Filters make its search cheap, and its erasure is small.
- It takes over one row in 256, or its field has under 1,024 values. Blocks are regrouped only once, so such a field would shut out a better one.
- Retention will remove the blocks first.

[The older rule](regrouping.md#when) still serves those that deletes keep searching. Rows wait 70 minutes so that an hour's panels have blocks by time. A busy hour does not wait for its end, but goes a full job at a time.

**Regrouping had each summary made anew,** since its blocks then looked erased. That doubled the cost of summaries for any tenant that deletes. It is now put off while an older bucket keeps the delete pending. This is by reading the code and a test of the planner, since no run here lasted for hours.

## Runs

One run each, with one copy, on four crowded cores. No answer was wrong.

| Build and history | A lone delete, for each stored row | The refresh after it, p99 | A served long panel | After the kill |
| --- | --- | --: | --: | --- |
| 76604a7c, `--times 1` | 77 ns, 14.5 bytes | 3.05 s | 0.38 CPU-s | Not back |
| 08f57642, `--times 4 --scale 0.3` | 31 ns, 5.1 bytes | 1.82 s | 0.14 CPU-s | Back in 28 s |
| 72549709, the same | 58 ns, 5.8 bytes | Refused | 0.86 CPU-s | Not back |

The first row has another history than the others, with more of it too young to regroup, so **these rows don't show what the changes gain.** The second is from before deletes waited for their corrections.
During the third the machine's load average was over 200. Its lone deletes ran out of their wait, so their corrections were overtaken, and one query node still fetched the rows itself. Its served panels also got views, whose builds read 500 MB.
What waiting for corrections gains on a cluster is therefore not measured.

## What stands in the way

A delete reads one bucket of each job, which is a 16th to a 64th of its rows. At 30 ns and 12 bytes for a row that is read, that is 0.5 to 2 ns and 0.2 to 0.75 bytes for each that is stored, before views fetch theirs.
The last 70 minutes cost the whole 30 ns. **So the bars of 0.5 ns and 0.3 bytes are missed,** and need smaller buckets, which make every scan dearer. Jobs of 16M rows now make 256 buckets, but they take 6 GB of a compactor's memory for merges.

## Tried, and not kept

**Not fetching the column that the delete names.** It is over a quarter of the bytes, and its value is known. That was built in ae5a4e04, and removed in 014be2ee: the fault checker did not catch a bug that was planted in it, most likely because a subtraction that does not fit falls back to a scan.

## Not done

- Views fetch the deleted rows again, though the compactor has just saved them for summaries.
- A panel subtracts all of a summary's removed rows again after each delete, and not just the new ones.
- A summary that has lost 1% of its rows is still made anew from its blocks. At a delete every ten minutes that is about four times a week.
