# SU2: A tie was answered although its operands were totals of recurring decimals that only seemed equal

- Status: fixed
- Kind: wrong answer
- Test: `TestTotalsThatOnlySeemEqualDoNotTie` in internal/relational
- Cost: such a tie is refused again, also where PostgreSQL happens to see it too

**How it showed.** Over a subquery with `avg(n / 3.0) AS a`, `SELECT DISTINCT a / b` gave one row where PostgreSQL has two. The mean of 4 and 5 thirds is 1.5 there, and that of 1 and 8 thirds is 1.50000000000000001667.
The statement had been refused until the fix of [SM1](sm1-ties-of-equal-operands-refused.md), and no release had that.

**Cause.** SM1 answers a tie if each operand that is a total of rounded terms has had one origin. It noted none for a total that is a short decimal, and took all such for equal.

**Fix.** The planner knows which numbers come from a total whose terms may recur (`cutTerms` in internal/sql/settle.go), and their origins count even if they are short.
Totals such as `sum(n / 1000.0)`, whose terms PostgreSQL keeps whole, are treated as before. A key that is itself a short decimal still ties, as [RB1](rb1-what-rounding-still-decides.md) says.
