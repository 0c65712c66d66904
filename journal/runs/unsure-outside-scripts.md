# Four outside scripts that gave no verdict, and a lead

A model ran adapted copies of each, on four shared cores.

| Script | Why | The copy |
| --- | --- | --- |
| X0 | It damages a random large file of a blob node, and needs varied bytes in it. `BALLAST` is all zeros. The script broke in 3 of 9 runs that finished, and one of those was traced. | It skips such files, and held twice. |
| REC1 | It wants 100 answers in 40 s. Each change of definitions has a query of a million rows run again. | At 150 s it holds with 150 answers, and d33a325 fails 62 of 167. With a tenth of the rows, d33a325 holds too. |
| REC2 | It wants 20 exports. One gets 503 if the definitions change twice while it begins, as 28 of 39 did. | With a tenth of the rows it holds with 51 exports, and d33a325 fails 14 of 74. |
| Q0, seed 434224524 | Its model takes whole floats such as `1e23` and `-1e289` for integers, and so wants every digit of their mean. The manual makes them floats. | It compares numerics past 2^63 as floats, which is looser, and holds. |

The lead that a view keeps the warning of deleted rows did not reproduce. A pane is built again if a deleted row raised a warning. `TestAViewForgetsTheWarningsOfDeletedRows` in internal/query tries five kinds of query.
