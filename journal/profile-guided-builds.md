# Building with a profile

**Problem.** Every role's profile is flat, so what is left is many small calls. Go's compiler can inline and devirtualize those, given a profile.

`steady` ran three times each on a quiet machine, in turn, with 8d5259aa and the same with a profile of 64 hosts at 40M events/s.

| Thousand events per CPU-second | First | Second | Third |
| --- | --: | --: | --: |
| Without | 147 | 231 | 226 |
| With | 233 | 243 | 241 |

The first pair waited for the machine's host, so the gain is about 5%. Blob nodes and compactors gained most, about 9%.

**Cost.** `cmd/shardlog/default.pgo` is a binary file of 0.9 MB. A clean build took 42 s in place of 41 on 32 cores. But the program no longer shares compiled packages with the tests, so tests' own builds give `-pgo=off`. CI's plain binary has the profile, so the checker runs what users get.

The committed profile is of ten hosts of [run B](runs/full-size-after-fe104f07.md), which were overloaded. It was not timed apart from the first. A stale profile only loses its gain.
