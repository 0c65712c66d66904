# ONC5: a batch that was left out got a receipt above its delete

- Status: fixed, unless the delete took only a part of the batch
- Kind: wrong answer
- Found by: a model's outside test of this round's fixes
- Test: `TestTheReceiptOfABatchThatIsLeftOutLiesBelowItsDelete` in internal/gateway/elastic

**How it showed.** A keyed batch was deleted after its key window, and sent again. It was rightly left out, but its receipt's position was above the delete's, so by the API's rule its events were owed. No release had this.

**Cause.** A receipt that is made from a mark had the position of the lookup, also if the mark was that of a deleted row.

**Fix.** If only deleted rows are found, the position is 1. A stripped tombstone does not say where its rows were saved, and any position below the delete is right for every later answer. A warning in the reply was the other option, but programs that go by positions would not have read it.

**What is left.** If a delete took only some of the batch's rows, the receipt still has the position at which the others were found, as in fe104f07. That was read and not reproduced.

**Cost.** Such a receipt says nothing about answers from before the delete.
