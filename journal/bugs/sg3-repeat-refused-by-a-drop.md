# SG3: A delete struck the next dataset after a drop had made its repeat 404

- Status: fixed
- Kind: lost data
- Test: `TestAFirstTryNeverStrikesAfterADropRefusedItsRepeat` in internal/writer
- Cost: A delete whose dataset is dropped while it is being checked takes 2 s more to get its 404, and counts against `definition_changes_per_minute`, as other such refusals do

**How it showed.** In random interleavings of batches, deletes, drops and changes of width on fake logs, with pauses and no loss: once in about 20,000 runs.
A delete's first try failed, with its record still on the way. The repeat passed its checks, a drop ended, and the repeat got 404. A batch then made the dataset anew and was acknowledged. The first try's record arrived, and deleted it.
A key did not help. The first try must have arrived within about 2 s before the drop, but may then be held for as long as any try lives.

**Cause.** [NU1's fix](nu1-first-try-after-a-refused-repeat.md) has the home remember a delete that its checks refuse. This one was refused by the home's verdict, which leaves no trace. And the drop overtakes only tries from well before it.

**Fix.** That refusal takes the same path as the others: it waits until earlier tries are beyond doubt, and is noted before it is answered.
