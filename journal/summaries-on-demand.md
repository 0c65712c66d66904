# Summaries on demand

**Problem.** In `steady` compactors took 0.65 µs an event, where the release before summaries took 0.33. At 40M events a second, a profile of all 64 compactors had 55% in merges and about 27% in summaries. Few queries read those: rules and panels that repeat have views.

## What a table must earn

A busy dataset's tables cost about 200 ns an event, and a scan about 5. So they pay if new queries read each event 40 times. That is so for a tenant whose people open dashboards all day, or ask about a week. It is not so for one that has rules and a wall of old panels.

| Rule | Why not |
| --- | --- |
| Delete the learned tables | A large tenant's new dashboards would all be scans, and each needs its own wish |
| Summarize an hour only when it has ended | It only puts the cost off. A run of 150 s would not show it, and all compactors would start on the hour |
| None for a short retention | It spares half of the tenants whatever they ask, and charges the others whatever they ask |
| Count new panels, as table views did | A panel of a week is worth 168 of an hour |
| Mark blocks as paid for | Erasure and regrouping make new blocks of old rows |
| **A query node keeps a credit in time, and the planner passes over dense cells without it** | Chosen |

The demand is a wish for no table, so it needs no new record, and the release's compactors take it for served. Only cells of 6,000 events a second or more need it. Thinner ones are few of a cluster's events, and a history that was just loaded has its tables before anybody asks.

**What it costs.** A busy tenant that has asked nothing new for a while has no summaries of those times. Its next dashboard is scanned, and compactors then catch up at a low priority. The credit is lost with a query node, and is earned again by the panels that come back.

**The gain is not for good.** `steady`'s windows are a fifth full, and it has minutes of history. With weeks of it, its first-time queries would keep most large tenants' demand up, and summaries would then spare query nodes more than they cost.

## Figures

These are one run each of one build, with and without the rule, on three cores of a crowded AMD EPYC that also ran the generator. Ingest nodes show how the machine varied.

```sh
standard --seed 7301 --rate 250k --warmup 90s --duration 60s --dense 5m --history 3M --copies 1 -- --replicas 1 --log 1 --blob 1 --memory 4GiB
```

| µs an event | Compactor | Blob | Query | Ingest | Limits missed | First showings within 250 ms |
| --- | --: | --: | --: | --: | --: | --- |
| Always | 0.67 | 0.32 | 1.71 | 1.41 | 0 | 26%, in the warm-up |
| On demand | **0.44** | 0.28 | 1.69 | 1.30 | 0 | 22% |
| Always, with `--whale --rate 200k --duration 70s` | 0.93 | 0.60 | 4.40 | 1.03 | 4 | 5% |
| On demand, likewise | 1.04 | 0.78 | 6.98 | 1.14 | 5 | 5% |

The whale's demand came in its warm-up, and both of its runs then summarized about two rows for each event. **Its query nodes were far dearer in the run on demand, and one pair of runs can't clear the rule of that.** But the time went to exact percentiles and first-time queries that read no table in either run, and equal scans took up to 2.7 times as long.

**The aim of 0.35 to 0.4 µs is missed.** The merge is now four fifths of a compactor, at 0.34 µs, and rows are merged 1.04 times. At full size no function has a tenth of it: picking values 9%, interning 10%, clustering 9%, the word index and filters 17%, and decoding 12%. Copies as scratch space grows are 3%, which this machine could not have shown. The merge was left as it is.

## Waves

All of a run's streams begin together, and those that gather for 40 s were spread by only 2.5 s. At full size, compactors so went from 0.5 µs to 0.9 or more every 40 s, and alerts missed their limit just then. A wider random spread takes several periods to even out, and makes some blocks too small to keep.
Now each stream has a hashed phase in the period, so only its first wait differs. `TestStreamsThatBeganTogetherAreMergedAtTheirOwnTimes` shows that. It was not timed alone.

## Calls to blob nodes

In 55 s of the run that always summarizes, with one blob node, 77 merges and 111 summaries:

| For | Calls |
| --- | --- |
| A merge | One bulk get for each blob node that has inputs, and a put of each lane's block for each copy. Each row is fetched once and stored once |
| A summary | Two gets or more for each block, for its header and its columns, and a put. These go with the summaries |
| Collection | 81 deletes and 114 looks at the claims, each of which goes to every blob node |
| Audits and orphans | 67 surveys and 4 listings |

With 64 blob nodes the deletes and claims were 92 of a host's 390 calls a second. So a retention worker now joins deletes for 0.5 s more for each 16 blob nodes, up to 2.5 s. That was not timed.
