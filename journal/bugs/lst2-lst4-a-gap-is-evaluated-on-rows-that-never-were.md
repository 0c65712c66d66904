# LST2, LST3 and LST4: a gap is evaluated on a set of rows that no moment had

- Status: open
- Kind: wrong answer
- Found by: a model's outside test of the fixes for VAL5 and VAL7, in no release
- Tests: the three scripts of those names in `test/known/testdata`, which are expected to fail

**How it shows.** The query nodes pause for 4 s. Then an alert resolves and fires again, with no `unknown`.

| Id | The rule reads | Why VAL5's guard misses it |
| --- | --- | --- |
| LST2 | A window, joined with the latest rows of a table that is often replaced | A generation travels in `query.Window`, and a scan without a lower bound has none |
| LST3 | A dataset whose sender writes a new row and then deletes the older ones. A rule on absence also fires | Only a replacement moves the generation. A delete or a drop does not |
| LST4 | An event that is dated 30 s ahead | Only a gap's evaluation has an upper bound on `time` |

**Cause, by reading.** A gap's evaluation leaves out the events after its `now()`, but applies every delete up to the present.

**What a fix needs.** None has been tried. One rule would end the false resolves: a gap's answer ends no firing alert, and the next answer that is on time does. A rule that is always behind must then say `unknown`, or its alerts would never end. A rule on absence also needs `unknown` if anything was removed since the gap.

**Why the evaluation of gaps stays.** Without it, a rule misses events after every such pause and says nothing, whatever the data is. These cases need unusual data as well.
