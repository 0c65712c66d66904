# The fifth fixes after d33a325

CI refused the fourth fixes for one wrong test: [CI12](../bugs/ci12-a-test-raced-the-moves-of-its-logs.md). Two more runs of its lane on crowded cores reproduced one of KN53's failures, which is fixed too.

## Outside tests of 112d4596, by models

- **A record against the promises:** HLD1 to HLD3. Ten runs had 375,217 requests and 180 faults, and none of 140,082 recomputed answers was wrong. Of 205 promises, 21 held, 63 held in the part that was checked, 6 were broken, and 115 were not checked.
- **Clients:** SND1 to SND6. The fixes of END1 to END3, SHP2, ZAP1, ZAP4, AUD1, AUD3, AUD5 and KN19 held, apart from those.
- **Operator's tools:** OPR1 to OPR5. The fixes of RUN2, KEE7, BAK3 and LED6 held, apart from those, and so did an upgrade from d33a325 with 21 restores.

## Outside tests of the fixes, by models

They found PRQ1 to PRQ3, DSK1 to DSK5, RET1 to RET3, BCK1 to BCK4, THR1 to THR5, PRL1, PRL2, LAT1 to LAT3, CAP1 to CAP4, STL1 and STL2. Of those, PRQ1, PRQ3, RET2, RET3, BCK2, THR3, THR5, PRL2, LAT2 and STL1 came with a fix. A last test of the fixes of the LAT, THR, PRL and STL bugs found nothing.

Nobody tried to break the fixes of PRQ2, PRQ3, BCK2, BCK3, CAP1, CAP2 and CI13.

The record was taken again on a2bf372d, with 81,288 requests and 32 faults. All 35,646 answers were right, and one check failed: FNL1. It had no restore, accepted loss or upgrade.

There, 216 of the 218 earlier scripts held. OPS2 failed, and REC2 was [unsure](unsure-outside-scripts.md), as it is on 112d4596.

## Leads

- By reading, two tries of one `_bulk` that race across a drop may claim a document that the saved block lacks.
- By reading, a retry that is batched anew, and then can't read a block to confirm its repeats, keeps no ids from ageing.
- By reading, a sender that keeps failing with ever newer saved keys is bounded only by half of the log node's room for keys.
- By reading, blobs that are named in the future are never orphans after a rewind.
- A burst of long deletes filled log disks of 40 MiB, and drops were refused for 50 s.
- A restarted log node on a full disk exited without a message, once. Its test's shell ended in the same second.
- What FUL1's fix costs in processor time was not measured.
- `to_timestamp` of a computed double keeps digits below a microsecond, so `=` can miss.
- Lists of 20,000 are refused for some casts, such as timestamps to `date[]`.
- A restore into a mistyped bucket takes 60 s to fail.
- `TestAnswersGoByOneRecentDefinitionWhileNodesFail` catches neither REC1 nor a composite query without its own check of definitions.
