# LST2: A replayed DELETE forgot a source that had resumed while stamps trailed

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestAReplayForgetsNoSourceThatResumedWhileStampsTrailed` in internal/writer
- Cost: after an accepted loss, the repeat for an idle source that has moved between shards gets 409 if the dataset has later events

**How it showed.** A restore undid the `DELETE`, and the source resumed. The repeat, under its UUIDv7, got 200, and 100 lines counted as 200.

**Cause.** The check was skipped if the stamp of the source's last batch was older than the key.

**Fix.** It is skipped only if the positions of the source's batches prove that order too (`ReplayGuard.IsInOrder`).
