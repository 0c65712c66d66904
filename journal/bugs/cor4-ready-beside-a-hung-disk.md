# COR4: One hung disk kept restarted peers from being ready

- Status: fixed
- Kind: hang
- Found by: a model's outside test
- Test: `TestANodeGetsReadyBesideAPeerWhoseWritesHang` in internal/blob/blobserver
- Cost: beside a hung disk, a start still takes 10 s longer

## How it showed

A blob node restarted on its own sound disk while another's writes hung. After 100 s, `/readyz` still said that it was comparing copies.

## Cause

A node is ready once it has visited each peer. A visit also offers the peer what that lacks, and waited ten minutes for it to be stored.

## Fix

A first visit waits 10 s for all its offers together, and later visits offer the rest. Those copies still count as lacking, so no further step is called safe. Leaving the offers out was not chosen: they are how a returning node hears of the deletes that it missed.
