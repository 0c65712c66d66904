# THR3: At a rate, an equal request that was new was partly saved, and its retry doubled that

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestANewRequestIsRefusedWholeThoughAnIndexHasForgottenItsEqual` and `TestAWaivedRequestThatHasSavedALineIsFinished` in internal/api/elastic
- Cost: a repeat that a limit would refuse is read for its times, and if they don't identify it, its indexes' settings are read too

**How it showed.** Four workers with syslog-ng's headers sent equal requests for 8 indexes, under 20 events a second and a key window of 15 s. In 100 s, 4 of 8 tenants had more lines than were confirmed. The fix of [SND1](snd1-a-repeat-starved-by-other-senders.md) caused this under such load. By reading, a debt of over 2 s could do so before.

**Cause.** A request is spared a refusal if any of its indexes knows its key, and they forget it at different moments. Those that had forgotten it saved the lines. Only then did the request prove to be new, and get its refusal. The retry saved all lines under a new key.

**Fix.** A request that was spared gets its refusal before anything is saved, if it is not identified and is new: by its connection, or because any of its indexes keeps equal requests.

That can't be known in time if a request for one index is spared only as its batch is sent, or if its times were those of items that prove bad. If such a request has saved a line, it is finished unpaid rather than refused. That takes a key which is forgotten just then, so it happens at most once in that key's life.
