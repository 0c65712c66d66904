# CI15: Two queries ran past their timeout in a crowded lane

- Status: fixed
- Kind: slow path
- Test: `TestALongTextMeetsTheDFAInStretches`, `TestAStatementsScansKeepItsDefinitions`, and the lane `race-starved`

`TestDeletesAreExactForLongValuesAndObjects` and `TestAnswersGoByOneRecentDefinitionWhileNodesFail` failed in CI on 8f6d98be, in the lane `race-cluster`, with a query's timeout of 30 s. Neither test was changed.

**A pattern over a long value missed the DFA.** A value so long that its match must be able to stop halfway went to Go's regexp, one metered character at a time. The DFA now reads it in stretches, and the meter is charged at the same rate, but for each byte where it was for each character.
Under `-race` on six cores the first test took 9.5 s, and now takes 2.2 to 2.4.

**A composite statement's scans each went by the definitions that the node knew at that moment.** After a change, the first scan ran by the old ones, ran again by the new, and only then started the statement again.
A change during the statement was worse: each later scan ran by the newer definitions, met the held snapshot's older ones, put those back for every query of the node, and ran again. The scans now all take the statement's definitions, and a difference starts it again at once.

The second test takes 29 s alone, and took 255 s in the lane, which ran up to 27 clusters under the race detector on 9 cores. Before the fix:

| Cores for each copy of the test | Copies | Slowest query |
| --- | --- | --- |
| 0.5 | 2 | 5.2 s |
| 0.4, stopped after two minutes | 5 | 8.7 s |
| 0.33, and far less for three minutes, when another cluster shared the core | 3 | Two copies timed out, in the composite statement as in CI |

The wasted scans are shown by the new test. That they caused the timeouts is likely, and not proved: the last row's starvation can't be repeated exactly.

## The lane

After the first two rows I blamed the crowding alone, and gave the lane 21 clusters on 13 cores. Another model found that this made the failed test easier, with no cause shown. It was right, and the third row led to the cause.
So the lane `race-starved` now runs both tests on the share that they had, a third of a core, three times over. A third model found that as strict for them. It is not shown to fail without the fix, and its first run passed in 680 s. That model also found the lane's other tests easier, so `race-cluster` is back at 27 clusters on 9 cores. The fixes have passed a whole run of CI only with the roomier lane.

**Left.** A statement that lists a dataset's fields still notes its held snapshot's definitions for the whole node, which costs other queries a second try.

## The order of the lanes

A search chose the order while that lane had 13 cores, with each of these times varied by up to 12%. It ends at 1,820 s in the model, and no order can beat 1,741 s.

| Lane | Cores | Seconds | Lane | Cores | Seconds |
| --- | --- | --- | --- | --- | --- |
| test | 6 | 1,100 | race-checker | 12 | 330 |
| race | 8 | 900 | coded-faults | 12 | 150 |
| race-cluster | 13 | 1,200 | modules | 4 | 240 |
| sim | 4 | 600 | features | 8 | 240 |
| lint | 2 | 90 | planted | 4 | 175 |
| race-query | 5 | 800 | hosts | 16 | 135 |
| faults | 8 | 660 | coding | 4 | 21 |
| checker | 6 | 480 | | | |
