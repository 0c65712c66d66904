# UA2: A refusal for want of memory can come after 15 s

- Status: open
- Kind: hang
- Test: none yet

Set a tenant's `concurrent_queries` to 8 on nodes of 512 MiB, and have 120 clients each group 2 million rows by a million new values, with a timeout of 20 s. One admitted query in 66 got its 429 only after 16 s.

Admission foresees a scan's time, but not its memory. So such a query is let in, and then queues for memory. In the `crowd` and `incident` runs, up to 6% of the panels failed late, by that or by their timeout.
