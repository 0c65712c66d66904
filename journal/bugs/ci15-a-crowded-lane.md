# CI15: Two queries ran past their timeout in a crowded lane

- Status: fixed
- Kind: test
- Test: `TestDeletesAreExactForLongValuesAndObjects` and `TestAnswersGoByOneRecentDefinitionWhileNodesFail` in test/contract, and `TestALongTextMeetsTheDFAInStretches`

Both failed in CI on 8f6d98be, in the lane `race-cluster`, with a query's timeout of 30 s. Neither test was changed.

**A pattern over a long value missed the DFA.** A value so long that its match must be able to stop halfway went to Go's regexp, one metered character at a time. The DFA now reads it in stretches, and the meter is charged as before.
Under `-race` on six cores the first test took 9.5 s, and now takes 2.2 to 2.4.

**The lane ran up to 27 clusters under the race detector on 9 cores.** The second test takes 29 s alone, and took 255 s there. I first suspected a livelock, since a statement starts again when the definitions change. It was not seen:

| Cores for each copy of the test | Copies | Slowest query |
| --- | --- | --- |
| 0.5 | 2 | 5.2 s |
| 0.4, stopped after two minutes | 5 | 8.7 s, for 378,000 rows |

Waits grew with the rows and with the crowding, and no query stood still. The lane gave a cluster 0.33 cores on average, and less beside a flood, and the failed query had 690,000 rows to read. So crowding is the likely cause, though a timeout was not reproduced.
The first query after a change of definitions took about three times as long as the next ones, which was not traced.

The lane now runs 21 clusters on 13 cores. No limit, load or seed changed.

## The order of the lanes

A search chose the order, with each of these times varied by up to 12%. It ends at 1,820 s in the model, and no order can beat 1,741 s.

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
