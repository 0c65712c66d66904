# ADM139: The benchmark's short run failed by luck

- Status: fixed
- Kind: a test that was wrong
- Found by: CI, and explained by a model's outside review
- Test: `TestAShortRunIsCheckedAndRight` in bench/standard, and `TestASummaryEndsWithItsHeadingAndEveryVerdictThatFits` in bench/report
- Cost: a varied tenant's final audit has four more queries

**How it showed.** `a_varied_whale` failed with one message for five conditions, and no wrong answer.

**Cause.** Two conditions went by chance. The harder kinds of query came only from the few alerts that fell into the run's 8 s. And the summary's length goes by the digits of its timings, though lines that don't fit are meant to go above its heading.

**Fix.** The final audit asks for every kind, and the test demands each by name. The length is checked on fixed results. Each condition has its own message.
