# ST2: A padded number was taken for a time when a statement repeated

- Status: fixed
- Kind: wrong answer
- Test: `TestAPaddedNumberIsNotTakenForATime` in internal/sql
- Cost: none

**How it showed.** By reading, while fixing [ST1](st1-names-resolved-at-other-positions.md), which needs every node to ask about the same fields. For `coalesce(n, '    -12345')` a node asked for the type of `n` the first time, and not once it had cached the statement's form.
The literal would then have been a number in one run and a string in the next. The test shows the difference in what is asked.

**Cause.** A form leaves out literals that look like times, and any ten digits, spaces and signs with a `-` in fifth place did.

**Fix.** A time must begin with a digit.
