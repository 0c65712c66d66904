# TB1: A test of exact answers measured the machine's speed, and could take minutes to check its record

- Status: fixed
- Kind: test
- Test: `TestEveryAnswerIsExactFreshAndMonotonic` in internal/query
- Cost: None

**How it showed.** Under the race detector on a slow machine, the test failed with "never: answers come". On shared cores it does so at will, and does at f18f650 too.

**Cause.** Its last stage wanted 600 answers within 20 s. Nothing had stalled or collapsed: with `GOMAXPROCS=32` on one core, answers came steadily, none took a second, none was refused,
and the numbers of blocks and of pending deletes stayed level. There were only fewer than 30 a second.

A slow run that did pass was worse. The check of the record went through every delete for every event for every answer, and both events and deletes grow with the run's length.
One such run took 326 s, nearly all of it in that check.

**Fix.** The workload, the numbers of answers and what is checked of each are as before. The 20 s are now counted on the writer's clock, as 10,000 of its pauses of 2 ms.
That clock slows down with the machine, as the queries do, so the test still fails if queries fall behind the writes. Starved runs use about 1,700. It also fails if no answer comes for 20 s by the wall clock.
The check works out once for each event which delete hides it.
