# KEE6: The runbook's repeat of a lost drop kept the old sources and settings

- Status: fixed, in the runbook and the refusal's advice
- Kind: lost data, wrong answer
- Found by: a model's outside test
- Test: `TestLostDropsAreRepeatedAfterSendersHaveResumed` in test/scenario
- Cost: none

**How it showed.** After the steps of docs/recovery.md, a reloaded file was skipped as saved, and the dropped dataset's weight still counted.

**Cause.** The runbook and the 409 offered a delete of `true` as the drop's equal. A drop also resets settings and forgets sources.

**Fix.** Both now give all three steps, and the test takes them, except that it deletes no source: `--again` is enough for a file. The finder's script takes the old ones, so it needs the two others.

The delete can't do them by itself. The repeat of a lost delete of `true` is the same request to the same state, and must keep both, or files and streams would bring its events back. A drop that takes `acknowledged` could, but is a new call.
