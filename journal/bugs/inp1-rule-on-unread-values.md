# INP1: A rule decided on values that it could not read

- Status: fixed
- Kind: wrong answer
- Test: `TestARuleDoesNotDecideOnValuesThatItCouldNotRead` in internal/query

**How it showed.** An alert on `success = false` resolved when the sender began to write `"false"`. A rule that compared Unix milliseconds with a time stayed `ok`.

**Cause.** Only numbers written as text made a rule `unknown`.

**Fix.** Every value that an expression or an aggregate passes over does. That includes a cast that fails: `duration::numeric > 500` would otherwise resolve when `512` became `"512ms"`. `try()` allows for such values. It marks the nodes below it when the statement is bound, so they keep their column-wise kernels, which masking the warnings at run time would have lost.
