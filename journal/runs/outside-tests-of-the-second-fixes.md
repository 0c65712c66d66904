# Outside tests of the second fixes

After [the first three tests](outside-tests-after-fe104f07.md), three more models that wrote none of the code read the round's fixes and tried to break them. One took repeats and deletes, at 58fcc79a. One took values and rules, at ed564330. One recorded clients' requests under faults.
Each find was shown on unchanged programs in at least two runs, and its control held. The machine was crowded throughout.

**Every one of the 18 finds was a gap in one of the round's fixes, or came with one.** [The index](../bugs/README.md) says what became of each. The fixes that followed had [one short test](outside-test-of-the-third-fixes.md).

## Repeats and deletes

| Id | What was seen | From the fix of | In fe104f07 |
| --- | --- | --- | --- |
| ONC1 | Deleted samples came back after a delete that was repeated by positions | ADM102 | Yes |
| ONC2 | They came back under a key from before the upgrade | ADM102 | Yes |
| ONC3 | They came back under a UUIDv7 from a clock that was 5 s fast | ADM102 | Yes |
| ONC4 | After an unrelated delete, a keyed batch whose first copy had expired got 200, and none of it was saved | WRI9 | No |
| ONC5 | A batch that a delete kept out got a receipt from after that delete | WRI2 | No |
| ONC6 | Deleted events without ids came back in a restored backup of fe104f07 | WRI2 | Yes |
| ONC7 | Ten documents without times got 201, and were neither saved nor stored | WRI2 | No |
| ONC8 | A request in which only some events had ids got 503 at every try | WRI4 | For `_bulk`, and not for traces |
| ONC9 | The repeat of a stored Loki push with a cut line got 400 | WRI5 | No |

**What held:** 400 oddly spelt documents and 200 spans through the upgrade, 246 deletes under kills, and 16 combinations of held samples. Nothing counted twice.

## Values and rules

| Id | What was seen | From the fix of | In fe104f07 |
| --- | --- | --- | --- |
| VAL1 | An ordinary join in PromQL was 422 | PromQL's bounds | No |
| VAL2 | A join on a time with nanoseconds found nothing, on the PostgreSQL port | PGR1 and PGR2 | No |
| VAL3 | A restart made rules forget an outage of writes, and an alert resolved | USR2 | Yes |
| VAL4 | An upgrade took rules 15 s back, so changes were undone and sent again | USR1 | No |
| VAL5 | A late evaluation saw a replaced dataset as empty, and resolved its alert | PGR4 | No |
| VAL6 | After a hold, 5 of 8 rules fired as of a time within the outage | PGR4 and USR2 | In 1 of 8 rules |
| VAL7 | A window under `OR` or in `HAVING` missed 5 or 6 of 20 events | PGR8 | Yes |

**What held:** six kinds of outage of 40 s with no false end, 56 expressions in PromQL beside fe104f07, and about 90 statements on the PostgreSQL port.

**Leads that nobody followed:**

- One sender that keeps getting 503 may hold its dataset's rules as `unknown`. It did in one run of two.
- JDBC's text for a date matches nothing in `IN (VALUES …)` and `IN (SELECT …)`, as in fe104f07. That is a wrong answer, and is listed under CLI2.
- The evaluation of a gap leaves out rows that are dated in the future.
- A query node that is cut off only from the ingest nodes holds its rules.

## The record under faults

| Id | What was seen | From the fix of | In fe104f07 |
| --- | --- | --- | --- |
| FLT2 | With a host away that had five of seven blob nodes, one failed put left all ingest nodes unready | DUR2 | No |
| FLT3 | A sample that was never sent got 400 after a delete that it matched. That was 36 of 350 replies to remote write | ADM102 | No |

Three runs had 107,569 requests and 36 faults. One was a rolling upgrade from fe104f07, in which a host went back. The machine's load was 185 to 450. The record showed no lost, doubled or returning event.

**The checker failed all three runs,** so they are not a clean check of the promises:

- FLT3's refusals, which stand.
- Two answers had one event more than the checker's model. The tester traced that to the model, and did not run it again.
- 40 calls failed over 10 s into a hung disk, against row 185 of [the promises](../../docs/promise-list.md). That is unexplained.

Its check of rules in PromQL was loosened to allow any offset from 0 to 15 s, and nobody has reviewed that. The fixes of RES10, COR3, HIS3 and the cases of overload were only read.
