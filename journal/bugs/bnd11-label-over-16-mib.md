# BND11: a label of 16 MiB made PromQL say 500

- Status: fixed
- Kind: other broken promise
- Found by: a model's outside test of fe104f07
- Test: `TestALabelThatPromQLCannotHoldIsLeftOut` in internal/event/samples

**How it showed.** With `value_bytes` raised, the write got 204, and every query of the series got 500.

**Cause.** Prometheus's labels hold a value's length in 24 bits.

**Fix.** Such a series is left out with a 400. A query that selects one which is already stored is 422, and names the label.

**Cost.** None.
