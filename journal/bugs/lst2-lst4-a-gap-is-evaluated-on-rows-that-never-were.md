# LST2, LST3 and LST4: a gap is evaluated on a set of rows that no moment had

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test of the fixes for VAL5 and VAL7, in no release
- Tests: those of gapchanges_test.go in internal/alert
- Cost: a gap's answer that would fire or end an alert takes one or two more queries. A short-lived alert that only the gap had becomes `unknown` if later events undo it, as they do for absence or a ratio

**How it showed.** The query nodes pause for 4 s. Then an alert resolves and fires again, with no `unknown`.

| Id | The rule reads | Why VAL5's guard missed it |
| --- | --- | --- |
| LST2 | A window, joined with the latest rows of a table that is often replaced | A generation travels in `query.Window`, and a scan without a lower bound has none |
| LST3 | A dataset whose sender writes a new row and then deletes the older ones. A rule on absence also fires | Only a replacement moves the generation. A delete or a drop does not |
| LST4 | An event that is dated 30 s ahead | Only a gap's evaluation has an upper bound on `time` |

**Cause.** A gap's evaluation leaves out the events after its `now()`, but applies every delete up to the present.

**Fix.** A gap's answer changes an alert only if something else bears that out (gapchanges.go). This replaces VAL5's generations.

| The gap's answer would | It may if |
| --- | --- |
| End an alert | The present's answer lacks it too |
| Fire one | The present's answer has it too, or the gap's window has it with all later events. Those include the events that were dated ahead, and the rows that took the place of removed ones |
| Fire one that the present lacks, from a window with an end of its own | That holds, and the dataset's home has had no removal since the last answer that was on time. Such a window can't show later events, and PromQL has no other kind |

[GAP1](gap1-a-removed-row-had-kept-a-rule-quiet.md) has since replaced the test for a window's end.

An end that may not be is left to the next answer. For an alert that may not fire, the rule says `unknown`.

| Option | Why not |
| --- | --- |
| A gap's answer ends no alert | A rule can stay a little behind for good, and its alerts would never end |
| `unknown` after any removal | A dataset with a delete each second would never have a gap evaluated, and it misses LST4 |
| Carry each shard's last removal in the answer | It changes a message between query nodes, and misses LST4 too |

The three scripts held with the fix, as did those of PGR4, PGR8 and USR2.
