# PUB9: two Prometheus servers that write one series give a wrong rate

- Status: a limit (model-reviewed)
- Kind: wrong answer
- Found by: a model's outside test of fe104f07
- Test: none

**How it showed.** A pair of servers had no label to tell them apart, and 2 s between their clocks. A rate of 100 read as 73,809, and every write got 204.

**Cause.** The two servers' samples took turns in one series. Each of the later clock's was less than the one before it, which PromQL takes for a reset.

**The two histories.** A node gets 1000 at second 10, and then 900 at second 11, in two requests with the same token. In one history a single server saw its target restart, and the rate must count a reset. In the other a second server saw the counter a little earlier, and the rate must not. Remote write names no sender, and one server uses many connections. Prometheus refuses only those samples that come out of order, which these do not. Refusing late ones would also break the promise that samples may come in any order, on which retries and backfills rest.

**The verdict, model-reviewed.** It is a limit. The two histories can have the same bytes from the same address, as behind one proxy. A reset is the only right reading of the first and a wrong one of the second, and a refusal loses the first's sample. Watching for longer does not help, since a target that keeps restarting falls and rises in turn too. A start time would tell them apart, but remote write 1.0 has none. Prometheus gives the same rate for these samples.

**What to do.** [The manual](../../docs/reference/metrics.md#a-pair-of-prometheus-servers) gives each server a label.
