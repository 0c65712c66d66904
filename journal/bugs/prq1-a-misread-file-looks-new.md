# PRQ1: A Parquet file that an earlier release misread is saved again

- Status: a limit ([checked](../runs/review-of-the-first-redesigns.md#limits)): a misread file looks like one that was replaced. The changelog has an upgrade step
- Kind: wrong answer
- Found by: a model's outside test of [PQT1](pqt1-wide-deltas-in-parquet.md)'s fix
- Test: none
- Cost: none

**How it showed.** An earlier build saved a file by DuckDB, with wrong values in most rows. The new build sent all of it again, and 200,000 rows were 400,000. If few rows were misread, the file is refused as edited.

**Cause.** A file is known by the hashes of its events, and they now read otherwise.

**The two histories.** In one, the file was misread and is unchanged. In the other it was replaced under its name, as a daily export is, and must be sent. The source holds hashes that match nothing in both. Only keeping the wrong decoder could tell them apart, and the saved values would still be wrong. So their events must be deleted first.
