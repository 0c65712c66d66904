# TK1: After `host`'s clock was set forward, a try that it held through a pause looked new again

- Status: fixed
- Kind: lost data
- Test: `TestAStepOfTheProxysClockMakesNoRequestYounger` and `TestASleepOfTheNodesMachineMakesNoRequestYounger` in internal/api
- Cost: When `host`'s wall clock steps forward, or its machine sleeps, its connections to ingest nodes on other machines are replaced after one more write. After a sleep that write counts as older by as much, and may get 503. When an ingest node's wall clock steps forward, the next write on each open connection from a `host` counts as older by the step, and may get 503

**How it showed.** In a model's review of [CP1's fix](cp1-a-paused-front-sends-an-old-try.md), and then in a test of the header. It was not shown on real processes, since that takes a step of the machine's clock.

**Cause.** The proxy took a connection's age from whichever of its clocks said more. That is the safe side for a request's age, and the wrong one here. Once the wall clock had been set forward by under 10 minutes,
every request on an open connection was said to have come that much later than it had. So a pause of up to that length went unseen, as before CP1's fix.

**Fix.** The connection's age is by the steady clock alone. That one stops while a machine sleeps, so a connection is closed if the wall clock says more.

**The node's side.** It too counted the connection's age by its steady clock, and there too little is the wrong side: after a sleep of its machine it missed a pause of `host`. A process can't tell a sleep from a step,
so it takes whichever clock says more, and closes the connection if they differ. After a mere step each open connection can therefore refuse one write, and one sender's tries could meet several in turn. That costs time, where the other choice lost events.
