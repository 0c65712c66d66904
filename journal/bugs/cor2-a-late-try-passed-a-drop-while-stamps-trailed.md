# COR2: a held batch of a source passed a drop while stamps trailed

- Status: fixed for a try that a node holds before its record is sent
- Kind: deleted data returns, and a double count
- Found by: a model's outside test of this round's build
- Test: `TestATryThatOutlivedItsLifeUndoesNoEndWhileStampsTrail` in internal/ingest

**How it showed.** Stamps trailed after a long stop. Two ingest nodes paused for longer than a request's life, one with a source's first batch from the other in its socket. The batch was saved through a third node and its dataset was dropped. The nodes woke, and the events came back.

**Cause.** The shard tests a try's life against its stamp, which trailed. And an end that lies beyond a try's life is taken for one that wrong clocks have dated, and is ignored.

**Fix.** Just before it sends a record, the writer voids each batch whose life is over by the agreed time. So a try ignores such an end only if it was alive after it had read it.

**What is left.** By reading, the hole remains for a record that is held between that check and the log for over a life, while stamps trail, across a source's `DELETE` or across a drop after which the source has started again. The shard would need the position of each end, as it has for calls. It was not reproduced.

**Cost.** While stamps trail, a batch that takes over two minutes now gets 503, as it does at other times.
