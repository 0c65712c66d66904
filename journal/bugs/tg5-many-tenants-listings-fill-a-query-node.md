# TG5: Several tenants' Alertmanagers can together fill a query node's memory

- Status: fixed
- Kind: security
- Test: `TestManyTenantsLongListingsFitANode`, `TestManyTenantsShorterListingsFitANode` and `TestStraysAreEndedWhileOthersHaveEveryPlace` in internal/alert/notify
- Cost: While hostile receivers have all of a node's places, stray alerts are ended 64 KiB at a time, and a reading stops at any one alert that is larger

**How it showed.** In an attack on [SJ2](sj2-a-listing-filled-a-query-node.md)'s fix, on real processes. Receivers listed endless alerts of 9 MB, each mostly one string of bytes that are not UTF-8.
Within 35 s a query node that was given 512 MiB had used 510 MiB with four such tenants, and 795 MiB with ten. With ten and plain ASCII it used 485 MiB. That breaks promise 69.

**Cause.** Long listings take turns within a tenant, and nothing bounds their sum. Decoding also turns each invalid byte into three.

**Fix.** A reading needs one of the node's 24 places to hold over 64 KiB, and one of 2 to hold over 1 MiB. What counts is the alert that it is reading and the strays that it has found, not the length of the listing.
Without a place it does not wait: it ends the [strays](rp1-a-late-firing-outlives-its-end.md) that it has, and the next reading goes on. Turns for whole listings would have let a few receivers that hang keep everyone else's from being read.

The test was an expected failure that counted all bytes read. It now leaves out those of readings that have ended, and also tries 16 readings for each tenant.
