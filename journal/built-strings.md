# Garbage from built strings

**Problem.** Twenty queries that group by `lpad(n::text, 1000000, 'x')` took a query node with a budget of 128 MiB to 1.3 GiB. All that they kept was charged. The rest was garbage: the runtime's
limit is soft, and gives way once collecting takes half of the CPU. The checker's attack had hidden it, having been cut to ten callers that left after 3 s. It now has both forms.

Peak resident memory in that attack, in budgets, one run each on a busy 32-core machine. The promise is 1.25.

| Each on top of the last | |
| --- | --: |
| Before | 3.32 |
| Whoever builds a long string waits for a collection if the heap is past three quarters of the limit | 1.38 |
| A small process lets one evaluation hold 2 MiB, not 16 | 1.45 |
| The collection leaves 64 MiB of room at least | 1.27 |
| The limit allows a fifth of a small budget for the binary's 39 MiB of pages | just over 1.25 |

So the attack still failed at 128 MiB, narrowly. It passes since [the later changes](small-budgets.md).
