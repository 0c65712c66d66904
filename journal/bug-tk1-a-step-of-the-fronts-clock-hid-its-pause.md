# TK1: After `host`'s clock was set forward, a try that it held through a pause looked new again

- Status: partly fixed
- Kind: lost data
- Test: `TestAStepOfTheProxysClockMakesNoRequestYounger` in internal/api. `TestASleepOfTheNodesMachineMakesNoRequestYounger` there is expected to fail
- Cost: When `host`'s wall clock steps forward, or its machine sleeps, its connections to ingest nodes on other machines are replaced after one more write. After a sleep that write counts as older by as much, and may get 503
- Known issue: If an ingest node's machine is suspended so that its steady clock stops, and connections to it from a `host` on another machine outlast that, then for up to 10 minutes the node can miss a pause of that `host` of up to the same length. A try that `host` held through such a pause looks new, so a delete or a drop can take later events, and a batch can count twice. Restart the nodes of a machine that has been suspended.

**How it showed.** In a review of [CP1's fix](bug-cp1-a-paused-front-sends-an-old-try.md), and then in a test of the header. It was not shown on real processes, since that takes a step of the machine's clock.

**Cause.** The proxy took a connection's age from whichever of its clocks said more. That is the safe side for a request's age, and the wrong one here. Once the wall clock had been set forward by under 10 minutes,
every request on an open connection was said to have come that much later than it had. So a pause of up to that length went unseen, as before CP1's fix.

**Fix.** The connection's age is by the steady clock alone. That one stops while a machine sleeps, so a connection is closed if the wall clock says more.

**What is left.** The node also counts the connection's age by its steady clock, and there too little is the wrong side. Taking the wall clock's word was considered and not built: after a mere step,
each idle connection would refuse one write, and one sender's tries could meet them all in turn. The node could instead close its idle connections when its clocks jump apart. That has not been tried.
