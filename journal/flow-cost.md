# What an event costs a query node

**Problem.** In the full-size `steady` run, query nodes took 2.0 to 3.8 µs an event, and nobody knew why runs differed.
