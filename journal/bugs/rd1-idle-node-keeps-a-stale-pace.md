# RD1: An idle log node kept the pace of a disk that was fast again

- Status: fixed
- Kind: hang
- Test: `TestAnIdleNodeDoesNotKeepThePaceOfADiskThatIsFastAgain` in internal/log/sim
- Cost: a log node whose last fsync took over 200 ms writes a few bytes after each 5 s without a write, until one is quick. A record that comes meanwhile waits behind that fsync

**How it showed.** By reading `core/pace.go`, and then in a script. All disks took 20 s for their last batch, and then became fast while the logs were idle. A sequencer died, and the requests of the campaign that followed were lost. The candidate waited for four batches at its peer's old pace before it tried again, which can be 2 minutes. A write to any other log on that peer ended the wait.

**Cause.** Only a batch changed the pace, and an idle node has none.

**Fix.** A node with a pace times a batch of its own once it has been idle for 5 s (`remeasure`). Forgetting the pace with time would instead make an idle node with a slow disk look fast, and draw leadership to it.
