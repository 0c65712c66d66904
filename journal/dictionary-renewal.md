# Erasing values from dictionaries

Since [views](views.md), each view moves to a new dictionary by itself, and the rest of what is described here is gone.

**Problem.** A [dictionary](distinct-counts.md) never forgets a value, so it was dropped an hour after any delete, after half an
hour of being full, and daily. Every kept result with its numbers went with it. Under the standard load each tenant deletes every ten
minutes, so once an hour all of its top-N and distinct queries would scan their whole windows again. We knew this from the code:
no run of ours had lasted an hour.

**Options.** Only the last was built.

1. *Erase the deleted values in place.* A delete by user also takes the last rows of some sessions or hosts, and nothing says which.
2. *Put a keyed hash in an idle value's place,* and restore the value if it comes again. A result may still need its text, and a
   hash of `user-123` erases little.
3. *Mark the numbers that results use, and sweep the rest.* Nothing is rewritten, but numbers can't be used again while any query,
   column or other node may know them. A field whose values come and go would fill with holes.
4. *Start an empty successor, and write each result again in its numbers.* Chosen. Partials with different dictionaries could
   already be merged, so a conversion is a merge. It also packs the numbers, and frees a full dictionary of values gone stale.

A result registers itself with its dictionaries by a weak pointer, so no cache need know of renewals, and keys don't change. Whoever
meets a result in other numbers than their own converts it, forwards or backwards. So no timer decides whether a merge is right. The one
timer that matters keeps the promise: a renewal that is not done in 20 minutes drops the dictionary, as before.

**The price.** While a renewal runs, a query may convert a result before the renewal reaches it, though the latest used go first.
Columns and other nodes' replies are hashed once more after it.

`BenchmarkRenewal` carries the results of 156 standard queries over blocks of 100,000 rows at 233 and 284 ns a row (two runs, on a shared machine
with a load average of 65). That is about what scanning their decoded columns again would cost, but it reads no blob, decodes nothing, and no query waits for all of it.

## Room

Every tenant of the standard load comes to a million users within a few hours, and at 46 bytes each only five such dictionaries fitted in a 3 GB node's 9%.
A full one sends the rarer users back to being hashed in every merge. Dictionaries now have a table of their own, with 4-byte slots up to
four fifths full, and grow by a quarter and not double. They may also take another 9% from the cache, which makes room for about twenty.

| A million users (`BenchmarkDictionary`, two runs each, same machine) | Before | After |
| --- | --: | --: |
| Bytes for each | 46.4 | 27.1 |
| Adding them all, ms | 188, 209 | 287, 275 |
| Finding them all, ms | 162, 108 | 120, 96 |

Growing is slower because the slots no longer hold enough of the hash to be moved without it. Half of what is left is the text itself. Storing a shared
prefix once would shrink that, and was not built.

**How it is checked.** Three goroutines keep, merge and bundle results under dictionaries of all ages while a fourth renews them
without pause, and each answer is compared with one that uses none. Another test looks for a deleted value's bytes in the successor, and for
the old dictionary on the heap. Under `--hurry` a dataset with deletes is renewed every 3 s, so the checker meets it all the time.

**The deadline was hurried too, at first,** to 2 s. With 50,000 watched events a second on six saturated cores (seed 660101), renewals missed it 261 times.
Each miss threw away results that then had to be scanned again, and the run failed `fresh` twice. The deadline is now 20 minutes at either pace. The same run
then lost no dictionary and passed, though a few of its queries still took 8 s: that load is more than those cores can carry.
