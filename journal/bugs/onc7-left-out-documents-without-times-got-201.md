# ONC7: documents without times got 201 though they were left out

- Status: fixed within the key window of the delete
- Kind: wrong answer
- Found by: a model's outside test of this round's fixes
- Test: `TestDocumentsWithoutTimesSucceedOnlyIfTheDeleteHasSparedThem` in internal/gateway/elastic

**How it showed.** A `_bulk` without ids had documents with and without times. It was deleted after its key window, and sent again. Those without times got 201, and the dataset was empty. No release had this.

**Cause.** Without a receipt, a row with neither an id nor a time was taken to be stored because its request's mark was found. Since the fix for WRI2, a deleted row's mark is found too.

**Fix.** If any row with the request's mark has just been deleted, those rows are looked for by that mark and their values.

**What is left.** If a delete took only the documents without times, and its own key window has ended, they still get 201, as in fe104f07. That was read and not reproduced.

**Cost.** Nothing says when such rows arrived, so that lookup meets all of the dataset's blocks, and the request gets 503 if it can't finish. It was not measured.
