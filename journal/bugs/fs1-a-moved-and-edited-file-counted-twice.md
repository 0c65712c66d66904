# FS1: `send` saved a file again that was both moved and edited

- Status: fixed
- Kind: wrong answer
- Test: `TestSendNeitherSkipsNorDoublesAFileInSilence` in test/contract
- Cost: a third source for each file, and one more call

**How it showed.** Send 100 events, change one, save the file under another name and send that: 200 rows. There was a remark only if the first 16 events were the same. So too for `cat a b > c`, after both had been sent.

**Cause.** A file was found only by its first events or by its path, and an edit was noticed only by its path.

**Fix.** Each file leaves a sample of its events. What is about to be sent is compared with all samples of the dataset, and is refused if it has much in common with one. [The options](../file-identity.md).
