# LED5: A batch that was retried through a spell of full disks counted twice

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestARepeatGetsItsReceiptFromAStoreThatTakesNoBlock` in internal/ingest
- Cost: a keyed batch that the blob store fails asks two questions of the log before it is refused

**How it showed.** A batch of 28 MB was saved, and retried as after a lost reply. The disks had 20 MiB left, so each retry got 503. Once room was freed, after the key window, it was saved again.

**Cause.** A retry had to store its block before its shard could tell it that it was one. The heartbeats' probe of one byte still fitted, so the key aged meanwhile.

**Fix.** A batch whose put fails, for whatever reason, has its key looked up, and gets its first receipt. The repeat of a replacement puts no block. A larger probe would only move the threshold.
