# CI17: A delete's check ran past its timeout in a starved lane

- Status: fixed
- Kind: slow path
- Test: `TestAPatternForTheEndReadsOnlyTheEnd` and `TestATextsTailAgreesWithRegexp` in internal/sql/automaton, and the lane `race-starved`

`TestDeletesAreExactForLongValuesAndObjects` failed in one of its three copies on bfc8b22c, as it had in [CI15](ci15-a-crowded-lane.md). Its dry run met the query's timeout of 30 s, while the other two copies ran the lane's heavier test on the same core. Neither the test nor the lane was changed.

**Cause.** Under the race detector that query took 0.55 to 0.6 s on an idle core, so it must have had about a fiftieth of one. Two thirds of that work were needless.

- The pattern `x$` read all 4 MB of its text. A pattern that must end with the text, and whose matches have a bounded length, now reads only the last characters. That also serves ordinary patterns such as `\.(png|jpe?g)$`.
- `length` checks that its text is ASCII. It put each word together from eight bytes, which the race detector checks one by one. It now reads aligned words. That gains little without the detector.

Each was about a third of the profile. The query now takes 0.2 to 0.3 s, in two runs, and most of that is the joining of its strings.

**Not shown.** The starvation was not repeated, so nothing proves that the node did not also wait for something else. `TestALongTextMeetsTheDFAInStretches` demanded that `€$` read its whole text. It now has `€+$`, which must. Another model found that as strict, and no way for a result to differ.
