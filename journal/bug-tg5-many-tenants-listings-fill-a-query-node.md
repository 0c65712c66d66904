# TG5: Several tenants' Alertmanagers can together fill a query node's memory

- Status: open
- Kind: security
- Test: `TestManyTenantsLongListingsFitANode` in internal/alert/notify, an expected failure
- Cost: None
- Known issue: A receiver of type `alertmanager` that lists alerts of many megabytes makes a query node hold about 100 MiB for its tenant, outside the node's budget. Several tenants with such receivers can take the node past that budget. List in `--notify-allow` only receivers that you trust.

**How it showed.** In an attack on [SJ2](bug-sj2-a-listing-filled-a-query-node.md)'s fix, on real processes. Receivers listed endless alerts of 9 MB, each mostly one string of bytes that are not UTF-8.
Within 35 s a query node that was given 512 MiB had used 510 MiB with four such tenants, and 795 MiB with ten. With ten and plain ASCII it used 485 MiB. That breaks promise 69.

**Cause.** Long listings take turns within a tenant, and nothing bounds their sum. Decoding also turns each invalid byte into three.

**What is left to try.** No fix has been tried. Turns for the whole node would bound it, but then a few receivers that hang would keep every other tenant's long listing from being read, and its [stray alerts](bug-rp1-a-late-firing-outlives-its-end.md) from being ended.
A parser that skips what is not the rule's own, without holding it, would avoid that.
