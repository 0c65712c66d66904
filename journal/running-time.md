# Tokens end by running time too

## The problem

A token's end was one date, by the agreed time. That follows wall clocks, so a token that was made while they were ahead lasted that
much longer ([BCK1](bugs/bck1-a-token-from-a-short-leap.md)). A rewind tried to find out which dates were wrong, by parsing the audit
log's wording. It erred both ways ([OPR3](bugs/opr3-a-rewind-lengthened-tokens.md), [BCK2](bugs/bck2-a-rewind-cut-tokens-short.md)),
and needed a stamp smuggled into the backup ([BCK3](bugs/bck3-a-rewind-revived-a-token.md)).

## The rule

A token or a group has two ends, a date and a running time, and stops at the first. Both are inherited. A rewind sets the date to the
running time that is left. `control/rewind.go` fell from 162 lines to 48, and `expiry.go` has about 100.

## How to count

**Witnessed time less the confirmed jumps** was the plan, with the argument that it never outruns real time. That is true, but it is the
wrong property. A token needs the *difference* between its creation and now never to outrun real time. Reasoning found three ways in
which it does, so this was not built:

1. Witnessed time trails by up to 20 s on a node that has just started. A token of 20 s that is made there is born ended elsewhere.
2. A query node that runs through a day's stop of the log nodes' machines is a day ahead of them afterwards, and would refuse every new
   token of an hour.
3. An accepted loss can drop a `confirm_time` record while the nodes keep the time that it gave them. The jump then counts as running.

**Anchoring a token at the first periodic record after it** is never early, but always 10 to 20 s late, which doubles a short token's life.

**A chain of ticks** was built. A tick names the tick before it, and the monotonic time since its sender saw that one. It counts only if
that is still the last. A token's own record is a tick, so no later tick covers time from before the token. Then the running time since a
token's creation is a sum of disjoint real intervals after it, whatever is lost, repeated or held up. Each view carries the total on from
when it saw the last tick, so a token ends to within the log's latency. The ticks ride on the `witness` records, and add no record.

`TestRunningTimeEndsNoTokenEarly` restarts nodes, holds ticks up, stops the log, confirms wrong times and loses records, many times in a row, in virtual time.

## What it costs

The running time falls short by the time for which the log was down or its records were lost, and by up to 20 s whenever a node that has
just started makes a tick. Only a token with a wrong date notices. It lasts that much longer, and one that has run out may work again for
that long. No node can do better after all machines were off: an hour off with right clocks, and a minute off with clocks that come back
59 minutes ahead, leave the same disks and clocks.

## Ends from before version 4

They have only a date. Giving them a running time at `finalize` was weighed. From `expires - created` it would cut short a token that
inherited a right end during a leap. From the witnessed time it would make a wrong date permanent, also over a rewind. So they stay as they
are, and a rewind ends and names them. What inherits such an end has only a date too.
