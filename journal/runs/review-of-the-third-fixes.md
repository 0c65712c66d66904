# Review of the third fixes

A model that wrote none of them read the changes to existing tests from 06393fd9 on, and `testEditedRule` in 19f00bd8.

## Looser

| Change | Now |
| --- | --- |
| Row 78 gained an exception | It has its old words. The case is listed as a break, as are those of rows 82, 118, 160 and 172 |
| `resendAfterALoss` gave half its cases to a new variant, and let a document that gets 409 be stored any number of times | All 36 run both ways, and that document must be absent. It is still not saved, which the expected failure had asked for |
| The checker takes a 409 for a `_bulk` repeat after any delete in its dataset, even one that matches none of it | Left. A node rightly says that once the condition is erased, and the record does not show when. `TestARepeatIsToldWhichOfItsDocumentsWereDeleted` has the exact case |
| `sendInTurn` no longer writes an equal file anew | Left. With the old helper only `equal_reports` fails, by KN4's intended refusal, which has its own test |
| The engine's reference model sorts by the product's collation | Left. A literal order in internal/sql/functions, and PostgreSQL in test/reference, check that independently |
| The test of shed calls reads a delete's body without its handler | Left |

## As strict, or stricter

| Change | Why |
| --- | --- |
| The drill (CI8) | Only the original's calls and changes are excused. Each of the drill's own must be silenced |
| `checkNotice` | It only loses excuses |
| `TestEventsWithIDsCountOnceHoweverTheyAreBatched` | Just the 50 deleted events must be refused, and the counts are the same |
| The delete under way | Only the variant with no trace gives a time, after a refusal that must change nothing. `insistWithTime` is unchanged |
| `awaitOnDisk` (FNC7) | Both parts of the old sum must be equal |
| `TestARestartedNodeBuildsAllViewsOnceAQueryComesToIt` | The same assertions, for rules' queries. Panels no longer have that behaviour (KN29) |
| The two of CI9 | The same bodies and limits, and no reply is now a failure. They no longer run beside other tests' floods |
| `testEditedRule` | Exact counts for the new behaviour. The old count is checked under the annotation's link |
| Twelve cuts of power in coding, for four | They bound the tries to cause a fault, which must still bite |

## Expected failures

A body that passes is only logged, so none can fail CI. Eight new tests also assert outside the body, and gave the same result in ten runs on busy cores.

## Decisions

| Decision | Verdict |
| --- | --- |
| KEE6 | Holds, as does the finder's script with the settings reset and `--again`. No test deletes the sources, as its page had said |
| FNC7 | Holds. Every append to the control log goes through the function that trims it |
| [The unsure scripts](unsure-outside-scripts.md) | By reading, they claim no more than was run, and the manual bears out Q0 |
| REV1 | Holds |
| KN4 | No answer is right for both histories, but exit 0 is a choice. The page says so now |
| KN35, UPG2, KN15 | Too strong: the two histories cover only part of each case, or only what the client sees. The pages say what is open |
| An outside checker lets a retried replacement without a key count twice in usage | Right, since each try is a new call. The three high counts that led to it stay unexplained, since their record lacks the keys |

## A later reading

Another model read the last changes. Those of CI10, the takeover, the cuts in coding and the order of times are as strict or stricter. [Two for IDS5](../bugs/ids5-a-dropped-dataset-stayed-empty.md) were looser, and were then tightened in part, which nobody has read.

These open bugs, or their rests, have no test that is expected to fail: IDS3, KEE2, KEE7, LED6, LST1, LST5, SHP2, PRB3, OPS1, NA9, KN38, KN46, KN47, KN55, KN65, KN15's notice, the untraced ones, and those of tests and CI.
