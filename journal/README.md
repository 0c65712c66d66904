# The journal

One page for each design decision: the problem, the options with their figures, what failed, and the wrong guesses. A page tells of the code as it was then, and its figures are of the commits that it names.
[The docs](../docs/README.md) say what is true now. Two commits recur: 2631253, "the baseline", and bc6673b, the last before views, alert rules and composite statements were begun.

**[The bugs](bugs/README.md)** have an index of their own, and a page each. The commits between bc6673b and 8f3940e were folded into the latter, so their hashes name a run but can't be checked out.

## Repeating queries

These are one story, oldest first.

| Page | Decision | Since then |
| --- | --- | --- |
| [Caches and hedging](query-caches-and-hedging.md) | Keep each block's partial result. Hedge a slow node, within a budget. | Results by block were **replaced** by views. The column cache and hedging stand. |
| [Working ahead](repeating-queries.md) | Precompute repeating queries as bundles of blocks. A first try along the log lost. | **Replaced** by shelves, then by views. |
| [Shelves](shelves.md) | Carry kept results through deletes and compaction. | **Replaced** by views, in 8251dcd. |
| [Views](views.md) | Keep repeating aggregations current along the log, in panes of time. | Panes stand. How rows reach them was **replaced** by the flow. |
| [The flow](flow.md) | Keep the rows of alerts' windows in memory. Fold each pane once, and let it owe late rows. | Stands. |
| [An event's cost on query nodes](flow-cost.md) | Number many-valued fields once, in the node's dictionary, and let the heap's goal fall slowly. | Stands. |
| [The steady cost of query nodes](steady-cost.md) | Don't read open segments again for a new field, backfill beside the maintainer, and search the dictionary by buckets. | Stands. The goal is **missed**. |
| [The cold start](cold-start.md) | First alerts scan, and are then folded together from one read of their rows. Only windows of hours have slices. | Stands. |
| [Why query nodes had become dearer](cold-start-cost.md) | Keep table views only on demand, send no instalments while builds are short of processors, and save fewer slices. | Stands. |
| [What query nodes fetch](cheap-reads.md) | Keep stored columns for five minutes, allow more garbage, put the heap in huge pages, and spread no scan within one machine. | Stands. The goal is **missed**. |
| [Several windows in one query](bands.md) | Cut the window into bands, each of which gets a view. | Stands. |
| [Saved slices](saved-slices.md) | Save the results of long windows by lists of blocks, so that a restart scans little. | Stands. |
| [The cost of queries](query-cost.md) | Keep a backfilled dataset narrow, and merge quiet panes once. Larger groups of shards lost. | Stands. |
| [Builds and rushes](builds.md) | Build beside the upkeep, a minute at a time, and save slices from that pass. Keep upkeep out of the minute's rush. | Stands. A new dashboard on a very large tenant **misses** its limit. |
| [Waiting for views](waiting-for-views.md) | A waiter wakes only for what it needs, few scan at once, and one whose build can't end in time is refused. | Stands. Late failures, and a crowd's share, **miss** their goals. |
| [Cold starts on a full machine](settling.md) | Scan what a build will cover only on idle processors, and do not take a cold start for a crowd. | Stands for panels, and taken back for alerts. Five cores, and a takeover at the peak, **miss** their limits. |
| [Edges and kernels](edges-and-kernels.md) | Read a dashboard's next edge, events that are dated ahead and an announced delete's rows before any query needs them. | Stands. A new dashboard on a very large tenant still **misses** its limit. |
| [The cost of a request](request-cost.md) | Keep sliding plans, name the owner, and ask the log once for rules that are due together. | Stands. |
| [Splitting views](views-split.md) | Keep the exact state apart from a pure policy, rank views by the work that they save, and have `shard` report effects. | Stands. The code grew, and the scenarios of crowds were not run again. |

## Queries

| Page | Decision | Since then |
| --- | --- | --- |
| [Fresh reads](fresh-reads.md) | Ask the log for its committed position in every query. | Stands. |
| [A real numeric](numeric.md) | Compute in 128 bits, and in `math/big` past them, as PostgreSQL does. | Stands. |
| [The scan](scan-kernels.md) | One evaluator, called once for each distinct combination of values, and a few kernels. | Stands. |
| [Exact sums](exact-sums.md) | Sums, ranks and sketches depend on the values alone, and not on their order. | Stands. |
| [Distinct counts](distinct-counts.md) | Number a field's values once on each node, and merge bitmaps. | Stands. |
| [Renewing dictionaries](dictionary-renewal.md) | Erase deleted values by moving results to an empty dictionary. | The idea stands. Its mechanism was **replaced**: each view moves itself. |
| [Taking rows out](taking-rows-out.md) | Subtract deleted rows from an encoded result. | Stands, now for views' panes. |
| [Counted results](counted-results.md) | Count the rows behind extremes and distinct values, so that deletes subtract. | Stands. |
| [Merging between nodes](merging-between-nodes.md) | The receiver remembers the sender's numbers for values. | **Replaced** by the next page, and removed in f03d126. |
| [Abridged replies](abridged-replies.md) | Send only what can matter to a top N or a percentile, check, and retry if in doubt. | Stands. The code calls it pruning. |
| [Taking over](taking-over.md) | A shard's next node remembers its repeating queries, and computes them on taking over. | Stands, but it now builds views, and [hands them back warm](handover.md). |
| [Long scans](long-scans.md) | Share a long scan between nodes by block. | Stands. |
| [Large results](large-results.md) | Past one node's memory, run in passes by hash, and don't spill. | Stands. |
| [Partial answers without the home shard](partial-answers-without-the-home-shard.md) | A survey of all other shards stands in for the home's reply. | Stands. |
| [Polls of rules](rule-polls.md) | Only seven nodes read a shard's rules, and willingness rests on finished work. | Stands. |
| [Targets that may not know](targets-that-may-not-know.md) | Mark what holds as untold, and resolve a silent node's notices blindly. | Stands. |
| [What a rule has covered](rule-coverage.md) | A rule knows which times it has evaluated, and when the cluster took no writes. | Stands. |
| [Named targets and `apply`](as-code.md) | One record retargets all of a name's rules. Settings change in two steps, around the rules that need them. | **Removed** by e13f7e70. The code is in 36845d6e. |
| [Templates in rules](alert-templates.md) | Use Prometheus's package, behind a rewrite and a budget. | Stands. |

## SQL and clients

| Page | Decision | Since then |
| --- | --- | --- |
| [Definitions](definitions.md) | Bind derived fields and weights into the plan. Keep a state for each binary digit of the weights. | Stands. |
| [Bounds on PromQL](promql-bounds.md) | Make Prometheus's engine yield, stop, and pay for what it makes. | Stands. |
| [The front end](sql-front-end.md) | PostgreSQL's own parser, behind a guard. | Stands. Metering made evaluation interruptible. |
| [Quoted literals and dialects](quoted-literals-and-dialects.md) | A quoted literal takes the type of what it meets. A stored delete keeps its dialect. | Stands. |
| [Known fields](known-fields.md) | Remember fields until the dataset is dropped, and refuse unknown ones. | Stands. |
| [Skipped rows](skipped-rows.md) | A rule or a delete that would pass over numbers written as text is refused. | Stands. |
| [Differences from PostgreSQL](postgresql-differences.md) | Test against a real PostgreSQL, and give expressions declared types. | Stands. |
| [Lookup tables](lookup-tables.md) | A replacement is one record, and a generation of the settings. Scans below a join send their aggregates' states. | Stands. |
| [The relational layer](relational-layer.md) | Our own joins and windows above the engine, and not DuckDB. Hold snapshots between scans, make independent ones together, and keep plans while only times change. | Stands. Its scans as text were **replaced** by fragments. |
| [Splitting `sql`](sql-packages.md) | Six packages around one typed plan. Scans go to other nodes as resolved trees. | Stands. |
| [Resolving names once](one-resolver.md) | One pass in the parser says what each name means, with no fields known. | Stands. |
| [Held snapshots](held-snapshots.md) | A statement's hold is a lease that its coordinator renews. A long read holds only its own blobs. | Stands. |
| [JSON and ordered aggregates](json-and-ordered-aggregates.md) | Rebuild flattened objects in the scan. Three new states serve the new aggregates. | Stands. |
| [Patterns, lists and stars](text-search.md) | Look for literals first, then run a DFA. Read a `*` only for the events in the answer. | Stands. |
| [Cache by need](cache-by-need.md) | Drop what has gone unused for as long as its memory costs as much as making it again. | Stands. Stored columns [stay longer](cheap-reads.md), and the collector has more room. |
| [Word search](word-search.md) | A Bloom filter of words in each kept block. | [Clustering](clustering.md) replaced the filter by an index. |
| [Equal requests](equal-requests.md) | Tell a shipper when a repeat that may be meant as new was not saved, or keep it if the dataset says so. A syslog daemon's request is never left out on a guess. | Stands. |
| [Counting an id once](event-ids.md) | Claim the ids of documents and spans in the home shard, and let only a receipt make one a repeat. | Claims stand. What followed a forgotten one was **replaced** by marks. |
| [OTLP and PostgreSQL](other-protocols.md) | Thin adapters that borrow only codecs. An OTLP request's hash is its key. | Its parameter types were **replaced** by quoted literals, its catalog by real tables, and its conversion to JSON by direct decoders. |
| [Alerts](alerts.md) | Rules live in the tenant's directory shard, with no lease or coordinator. | Stands. |
| [Samples](samples-layout.md) | Keep one block format, with columns by series. Merge by ranges of keys, and let the greatest repeat count. | Stands. |
| [PromQL's steps](promql-steps.md) | Use a range query's steps again wherever two snapshots have the same blocks. | Stands. |
| [Rules in PromQL](promql-rules.md) | A series is a row. An alert's name travels in its labels, and `keep_firing_for` is counted in memory. | Stands. |
| [OTLP's metrics](otlp-metrics.md) | Translate on the existing wire decoder, with Prometheus's library for names alone. | Stands. |
| [Checking metrics](checking-metrics.md) | Prometheus's engine decides which cases of its suite apply. The checker judges samples at an answer's positions. | Stands. |
| [Owed ends](owed-ends.md) | An alert's end stays in the log until every late call has lapsed. | Stands. |
| [Silences and paging](silences.md) | The log decides what is silenced. A PagerDuty key names one firing. | Stands. |
| [Notices](notices.md) | While its log is down, a rule says `unknown` outside the order of its changes. | Stands. |
| [TLS and the first page](tls-and-the-page.md) | One certificate for each machine. A page without libraries. | TLS stands. The page was **replaced** by the next. |
| [The web page](the-page.md) | Libraries under the same content policy. Series are cut on the server. | Stands. |
| [Right figures on the page](right-figures-on-the-page.md) | A grammar for searches, one copy of each question, an age on every live value, and revisions for edits. | Stands. |
| [Comparing and sizing](comparing-and-sizing.md) | An earlier period is the same query asked again. Bytes by field come from a priority sample of headers. | **Removed** by e13f7e70. The code is in 36845d6e. |
| [Planning again](planning-again.md) | Plan a query again when a field's values call for it. | Stands. |
| [Only what was shown](only-what-was-shown.md) | A load gives only the answer to its present inputs, and every change names the version on the screen. | Stands. |
| [Parquet page by page](parquet-pages.md) | Walk the pages, and use parquet-go only for encodings and codecs. | Stands. |
| [What a code proves](sign-in-by-code.md) | Judge by its looks only a token that is handed in. | Stands. |

## Writing and blocks

| Page | Decision | Since then |
| --- | --- | --- |
| [Keys](keys.md) | The log's replicas remember keys, and apart from them blob names. | Stands. |
| [Repartitioning](repartitioning.md) | At most one shard accepts a key, and receipts are handed over. | Stands. |
| [Sources](sources.md) | Keep offsets in the catalog, move them with their key, and put batches in order at the ingest node. | Stands. |
| [Feeding from Kafka](kafka.md) | A source for each partition, and a group that only shares out the work. | Stands. |
| [Tailing](tail.md) | Read the log's records from a cursor that counts events, and keep nothing on the node. | Stands. |
| [A file's identity](file-identity.md) | Know a file by its events, and notice an edit by its path or a sample. | Stands. |
| [Ordinary inputs](ordinary-inputs.md) | Read what has one meaning, and name what has two. One reader of times, and CSV types by column. | Stands. |
| [Parsing events](event-parser.md) | One scanner of our own, tested against a library. Lines are read by windows, key by key. A cache of whole members lost. | Stands. |
| [Direct decoders](direct-decoders.md) | Shippers' requests go to ingest as they were sent, and become lines only to be sifted. Our own inflater. | Stands. |
| [Joining batches](joining-batches.md) | Hold batches only if their senders are on timers, and forward them to one node. | Its probe is replaced by the next. |
| [One tick](one-tick.md) | Small batches leave together on a tick, load never changes a route, and an overloaded node has its tenants take turns. | Its turns are replaced by the next. |
| [Why `fleet` collapsed](fleet-collapse.md) | Bound the batches in progress and not their rate, skip ticks when behind, and serve small batches at the door. | Stands. |
| [Taking the cost back](taking-cost-back.md) | Reuse a blob node's cache, let the door take first requests in an overload, and move no log while logs are founded. Profile-guided optimization lost again. | Stands. The bars are missed. |
| [Receipts, once](receipts-once.md) | Write each receipt once, into files that checkpoints share. | Stands. |
| [Upkeep in a fleet](fleet-upkeep.md) | Let heartbeats pass clients, and share calls and wake-ups among shards. | Stands. The burst is missed. |
| [The write path's cost](write-path-cost.md) | Share wake-ups and fsyncs, merge an event only once, and keep no idle processors. | Stands. |
| [Waking less](wake-ups.md) | BLAKE3, raw socket calls, coalesced reads, a thrifty read index, and hints that lead senders to the gatherer. | Stands. |
| [Between hosts](between-hosts.md) | Bytes are near their floor, so send fewer packets: a slower beat, and upkeep that waits for it. | Stands. |
| [The write path near its floor](write-path-floor.md) | Blob nodes keep large fresh blocks only for the query nodes. Kernels for nested OTLP and for Loki's JSON. The library's zstd stays. | Stands. Its table of protocols replaces that of Direct decoders. |
| [Building with a profile](profile-guided-builds.md) | Let the compiler optimize by a profile of the standard load. | Stands. |
| [The write path at full size](write-path-trimmed.md) | Large groups never skip a tick, and leave in five phases in large clusters. Dying segments are copied only when room matters. Huge pages for ingest nodes. | Stands. |
| [The cost of storage](storage-cost.md) | Merge in vectors. Write fresh blocks to disk from the request, and serve them from it. | Stands. It replaces the write path's cached segments. |
| [The block format](block-format.md) | One layout, with two efforts of compression. | Its Huffman-coded planes were **replaced** by the next page. |
| [Clustering](clustering.md) | Sort kept blocks by keys that a trial chooses, in stripes that end at round times. Index words by page. | Short stripes for prose, and its figures against ClickHouse, were **replaced** by cold searches. |
| [Cold searches](cold-searches.md) | Long stripes for prose, decoded in place, and one search for a literal over many texts. | Stands. |
| [Block pages](block-pages.md) | Packed integers with patches, in pages that can be read alone. | Stands. |
| [Stored formats](stored-formats.md) | Pin formats by fixtures that are never rewritten. | Stands. |
| [Hand-written parts](hand-written-parts.md) | Keep our own RPC layer, codecs and sets of ids, measured against gRPC, protobuf and Roaring. | Stands. |
| [A budget for hedges](hedge-budget.md) | Reads of blobs are hedged only out of a budget, and no node is left alone while all are slow. | Stands. |
| [Slow peers](slow-peers.md) | Eject a blob node or a gatherer that answers but is slow, for longer each time. | Stands. |
| [Marks](marks.md) | Each row carries what identifies it. Claims and receipts are a cache, and doubt means looking in the blocks. | Stands. |
| [One identity](one-identity.md) | An event is identified by what was sent, and every trace of it is asked before a refusal. | Stands. |
| [Tombstones](tombstones.md) | The marks of deleted rows live in blobs for a key window, and lookups read them. | Stands. |

## Deletes and background work

| Page | Decision | Since then |
| --- | --- | --- |
| [Compaction against deletes](compaction-against-deletes.md) | A compaction commits past a delete, and is not redone. | Stands. Its schedule of erasure was **replaced** by the next page. |
| [Lazy erasure](lazy-erasure.md) | Erase within a set time, a week by default, and the delete's text too. | Stands. |
| [Deleted samples](deleted-samples.md) | A delete's condition and time stand for the samples that it took, for a key window. | Stands. |
| [Deletion vectors](deletion-vectors.md) | Search for a delete's rows once, and save them. | Stands. |
| [Keeping summaries](keeping-summaries.md) | The shard carries each summary's list of blocks through compaction, and deleted rows are saved beside it. | Stands. |
| [Answering from summaries](summaries.md) | Keep a table for each set of fields that is in use, and read it with the engine. | Stands. |
| [Table views](table-views.md) | Query nodes keep a busy dataset's tables as views, so a new panel scans no recent rows. | [Removed](table-views.md#removed). |
| [What summaries cost compactors](compactors-with-summaries.md) | Sets share a pass, a table's own keys are numbered as one, and old history for wishes is paced. | Stands. |
| [Summaries on demand](summaries-on-demand.md) | Summarize a busy dataset only while its new queries repay that, and give each stream its own time to merge. | Stands. |
| [A week in thin shards](summaries-of-thin-shards.md) | A chart's table has cells of an hour in its days, and no table is dearer to read than a scan. | Stands. |
| [What a delete costs beside summaries](deletes-beside-summaries.md) | Regroup from the first delete, and fetch a delete's rows once. | Stands. |
| [Regrouping](regrouping.md) | Part closed hours by a hash of the field that deletes name, where that will pay. | Stands. |
| [Proving erasure](proving-erasure.md) | A delete is listed until every blob node has erased it. Only names that may be data are forgotten. | Stands. |
| [Trimming and collection](trimming-and-collection.md) | One floor in the shard's state, from checkpoints and pins. | Stands. |
| [Long histories](long-histories.md) | A two-level blob index, and digests computed in pieces. | Its pace of erasure was **replaced** by lazy erasure, and queries now have an index by time. |
| [Two weeks of one tenant](two-weeks.md) | Share the building of long views, and the search for a delete's rows, between query nodes. | Stands. A delete's cost still grows with history. |
| [Full disks](full-disks.md) | Record a checkpoint without its blob, and keep room for the records that free space. | Stands. |
| [Backup](backup.md) | Take any snapshots, and work out what spans shards at the restore. | Stands. |
| [Upgrades](upgrades.md) | One protocol number says whether two builds may run together. | **Replaced** by the cluster version. |
| [Handing work over](handover.md) | A node that is warming, slow or leaving says so to its callers, and shards move only once the next node has their views. | Stands. |
| [The cluster version](cluster-version.md) | One active version, in the control log and on each disk, says which formats may be written. | Stands. |

## The log and the blob service

| Page | Decision | Since then |
| --- | --- | --- |
| [The log's protocol](log-protocol.md) | Raft's elections, with heartbeats for each pair of nodes and not for each log. | Stands. |
| [The write-ahead log](log-storage.md) | One for all of a node's logs, rewritten in passes. | Stands. |
| [Slow log nodes](log-slow-nodes.md) | Cold reads and large snapshots run beside the node. Sequencers and clients leave a node that is much slower than its peers. | Stands. |
| [Old disks](log-old-disks.md) | Treat every start as a possible rollback. | Stands, extended by the next two pages. |
| [Pledges](log-pledges.md) | A promise between two replicas lets one restart while the third is dead. | Stands. Since [NJ2](bugs/nj2-ended-pledge-and-an-empty-disk.md), an empty or old disk takes one command. |
| [Recovery by an operator](log-operator-recovery.md) | `shardlog recover` parts vouching from accepting a loss. | Stands. It replaced `node vouch`. |
| [Replays after a rollback](recovery-epoch.md) | Requests that could do harm name a random epoch, and only an operator discards given-up blocks. | The epoch stands. Its dating of blocks and its given-up blocks were **replaced** by repeats by position. |
| [Service and witnessed time](service-and-witnessed-time.md) | Keys age only while their shard could take a retry, and events only by time that steady clocks saw. | Stands. |
| [The control log](control-log.md) | Check tokens against a local copy, and make late repeats harmless. | Stands, extended by the next page. |
| [The control log down](control-log-down.md) | A starting node takes the latest control state from running ones. | Stands. |
| [Erasure coding](erasure-coding.md) | Blob nodes turn cold copies into fragments by themselves, and record nothing. | Stands. |
| [Blobs on disk](blob-layout.md) | Small objects share segments, and large ones get files. The index has a tree for each placement group. | Stands. |
| [Blob placement and repair](blob-placement-and-repair.md) | Groups by rendezvous hashing, and one repair by comparing digests. | Stands. |
| [Repeats by position](repeats-by-position.md) | A lost delete is repeated by its positions, and given-up blocks expire. | Stands. |
| [Each log shows its age](each-log-shows-its-age.md) | Old disks are judged for each log by itself. | Stands. |
| [Writing into the reserve](writing-into-the-reserve.md) | On a full disk the log overflows into pages of its reserve, and frees nothing. | Stands. |

## Tenants and load

| Page | Decision | Since then |
| --- | --- | --- |
| [Access within a tenant](access.md) | One check where a name becomes a dataset. A session is a token. | Stands. |
| [Overload](overload.md) | Bound every queue, refuse early, and spread the retries. | Stands. |
| [Isolation](isolation.md) | No long uninterruptible copies, spare threads, and a query's cost remembered. | Stands. |
| [Metering](metering.md) | Count work as it runs, within a row too. | Stands. |
| [Built strings](built-strings.md) | Bound the garbage from long strings that queries build. | Its rule now serves every large allocation. |
| [Small budgets](small-budgets.md) | Whoever allocates much waits for the collector. Connections and processors go by the budget. | Stands. |
| [Attacks that were on no list](unlisted-attacks.md) | Charge memory where a thing is made, and not where it is kept. | Stands. |
| [Quotas](quotas.md) | One table of limits, and no tally of what is kept. | Stands. |
| [One admission controller](admission.md) | One scheduler, budget and limit, with rules first. A surge is slowed while rules run late. | Stands, but queries are now shed first. |
| [Incidents, traced](incidents.md) | Queries are shed before events, crowds and handovers get only idle time, and a busy node's views are not built twice. | Stands. |
| [A crowd shares its scans](shared-scans.md) | Run each filter once, keep states by stratum, and build cheap panels first. | Stands. |
| [Instalments](instalments.md) | Answer the same statement over growing ranges, on held snapshots. | Stands. |
| [Queueing delay](queueing-delay.md) | Refuse by a query's own deadline, and drop small views while queries queue. | Stands. |
| [Starvation](starvation.md) | A due merge goes before erasure. Admit queries by their wait for a core. | Stands. |
| [Running time](running-time.md) | Tokens end by running time as well as by date. | Stands. |
| [Random tenant ids](random-tenant-ids.md) | Ids never recur, so a purge proves a drop. | Stands. |

## Clusters, and measuring them

| Page | Decision | Since then |
| --- | --- | --- |
| [One command](up.md) | `up` claims its ports, and its proxy never resends a write. | Stands. |
| [Degraded nodes](degraded-nodes.md) | "Degraded" is a state apart from "starting". | Stands. |
| [Placement](placement.md) | Hash hosts, and move shards by load through the control log. | Stands. Views now put a group of shards on one node. |
| [Zones](zones.md) | One rule keeps a zone to a minority, dead or alive. `plan` takes many shards. | Stands. |
| [The burst](burst.md) | Quiet shards queue for their checkpoints, and a batch waits only for its own handover. | Stands. |
| [Convoys of deletes](delete-convoys.md) | Deletes that overlap share paced laps of the shards, and give way to batches. | Stands. The other tenants' p99 is **missed**, and in most runs 99% of deletes. |
| [Large fleets](large-fleets.md) | Let subscriptions rest, and put timers in step. | Stands. |
| [Reads with witnesses](reads-with-witnesses.md) | The client asks the sequencer and a follower at once, so a read takes one round trip. | Stands. |
| [Reads over thousands of shards](wide-reads.md) | Poll all of a request's logs at once, and let equal queries share a run on a busy node. | Stands. The burst's deletes and other tenants' p99 are missed. |
| [Relieving a full host](relieving-a-full-host.md) | Its ingest node stops gathering batches, and its queries stay. | Stands. |
| [Real machines](real-machines.md) | What runs on many machines showed, up to 40M events/s. | Findings. [Scaling](runs/scaling.md) has the runs. |
| [The list of open bugs](open-bugs.md) | The README lists them, and copies of their scripts show them. Some limits may be bugs. | Stands. |
| [The benchmark](benchmark.md) | Events are a pure function of a seed, so the oracle keeps none. | Stands. |
| [The checker](checker.md) | Record what clients see under faults, and judge it against the contract. | Stands. |
| [Tests that fail by chance](tests-that-fail-by-chance.md) | Repeat tests under load, and mend the cause. Never retry a test. | Stands. |
| [Freshness under the checker](fresh-under-the-checker.md) | Why the checker's long run fails `fresh` on full cores. | Findings. |
| [Room in CI](room-in-ci.md) | Measure how near each test comes to its deadline, and mend the product behind the nearest. | Stands. |
| [A newcomer's reading](a-newcomers-reading.md) | Mend the manual where a model that was new to the code got lost. | Stands. |
| [Half-alive nodes](half-alive-nodes.md) | A health check takes the path of the work, and a node that can't work yields to a peer that can. | Stands. |

## Past runs

| Page | What |
| --- | --- |
| [At full size, after fe104f07](runs/full-size-after-fe104f07.md) | Four runs of 40M events/s on 512 cores, a collapse, and one large tenant |
| [Reference runs after the speed work](runs/reference-after-fe104f07.md) | `steady`, `whale` and the burst, in turn with fe104f07 |
| [Outside tests of the speed work](runs/outside-tests-of-the-speed-work.md) | A record of reads and deletes under faults, and tries at the fixes beside them |
| [A review of the speed work's tests](runs/review-of-the-speed-works-tests.md) | A model's verdict on each changed test |
| [The figures before the bug round](runs/figures-before-the-bug-round.md) | What the manual last said of earlier builds |
| [Benchmarks](runs/benchmarks.md) | Build against build on one machine, and against ClickHouse, DuckDB and VictoriaLogs |
| [Review of the first redesigns](runs/review-of-the-first-redesigns.md) | A model's check of each limit, and of each replaced fault test |
| [The check after the first redesigns](runs/check-after-the-first-redesigns.md) | An independent check of marks, repeats by position, rules and views, under faults |
| [The check of ticks, summaries and metrics](runs/check-of-ticks-summaries-and-metrics.md) | An independent check of those, of receipt files and tombstones, and of an upgrade from c1638c7 |
| [The check of witnesses, table views and shared scans](runs/check-of-witnesses-table-views-and-shared-scans.md) | An independent reading of those, and a record of clients under faults and partitions |
| [The check at the end of the round](runs/check-at-the-end-of-the-round.md) | An independent record of clients under power cuts, damage and upgrades, with the scenarios, 300 processes and the scripts of earlier bugs |
| [Outside tests of the fixes after fe104f07](runs/outside-tests-after-fe104f07.md) | Three models' finds in the core, the clients and the operator's tools |
| [Outside tests of the second fixes](runs/outside-tests-of-the-second-fixes.md) | Three more models try to break the fixes: repeats, values and rules, and a record under faults |
| [An outside test of the third fixes](runs/outside-test-of-the-third-fixes.md) | One more model tries to break the fixes of ONC1 to ONC9, VAL1 to VAL7 and TMB1 |
| [A review of loosened and changed tests](runs/review-of-loosened-tests.md) | A model's verdicts on ADM144 to ADM155 and on the tests that changed since fe104f07, and the planted bugs of ADM157 and ADM158 |
| [The check of rare paths](runs/check-of-rare-paths.md) | Six default paths under the fault checker, each with a planted bug |
| [Reference runs after table views](runs/reference-after-table-views.md) | Old and new builds in turn. `steady` is dearer than c1638c7, and half of `fleet` swings |
| [Reference runs after the cheaper cold start](runs/reference-after-cold-start.md) | `steady` costs about what c1638c7 does. The new build's runs of `whale` were cut off |
| [Metrics beside Prometheus](runs/metrics-beside-prometheus.md) | Three runs each beside two Prometheuses, what limits them, and a thousand rules |
| [Reference runs after ticks and summaries](runs/reference-after-ticks-and-summaries.md) | Old and new builds in turn. Half of `fleet` still collapses, and `whale` misses its limits |
| [`weeks`](runs/weeks-of-history.md) | What history costs at several lengths |
| [Levelling off](runs/levelling-off.md) | Eighteen hosts past their capacity, with and without a budget for hedges |
| [The whole `fleet`](runs/the-whole-fleet.md) | 3,000 tenants on 512 processes and 26 cores, under load |
| [Where the time goes](runs/where-the-time-goes.md) | 20M and 40M events/s on 512 cores, beside the machines' limit, and what to change |
| [On real machines](runs/scaling.md) | 18 to 1,020 cores, and up to 40M events/s |
| [Zones](zones.md) | One rule keeps a zone to a minority, dead or alive. `plan` takes many shards. | Stands. |
| [The burst](burst.md) | Quiet shards queue for their checkpoints, and a batch waits only for its own handover. | Stands. |
| [Large fleets](runs/scale.md) | Up to 1,500 processes under a light load |
| [Sizing](runs/sizing.md) | Two weeks of one tenant, and what was extrapolated from it |
| [Checks under faults](runs/fault-checks.md) | Every run of the fault checker, and ten independent checks |
| [The check after ab18a17](runs/check-after-ab18a17.md) | An independent check of the flow, decoders, zones, handover and priority, and of changed tests |
| [The check of sorted blocks and teams](runs/check-of-sorted-blocks-and-teams.md) | An independent check of layouts, views, weights, tokens, paging and `send`, and of changed tests |
| [The check of the final code](runs/check-of-the-final-code.md) | An independent check of zones, upgrades, Kafka, sign-in, S3, lookup tables, old data and the shorter manual |
| [The check of coded blobs](runs/check-of-coded-blobs.md) | An independent check of erasure coding, deletes in views, names, 300 processes and all planted bugs |
| [Reference runs after ab18a17](runs/reference-after-ab18a17.md) | `steady`, `rules`, `whale` and `varied`, beside ab18a17 |
| [Faults on real machines](runs/faults-on-real-machines.md) | 5.6M events/s on 72 cores through a hung disk, a cut zone, an upgrade and a loss of power |
| [Three zones on real machines](runs/zones-on-real-machines.md) | 5.6M events/s on 72 cores, a lost zone and a rolling upgrade |
| [A review of summaries, receipts and ticks](runs/review-of-summaries-receipts-and-ticks.md) | An independent reading of those, of tombstones and samples, and of the changed tests |
| [A review of the last changes](runs/review-of-the-last-changes.md) | A model's reading and trial of doubtful copies, `apply`, named targets, comparisons and the changed tests |
