package parse

// # Plan fragments
//
// A fragment is the part of a composite statement that one dataset's shards compute: a `SELECT` whose names have all
// been resolved. It takes the place of the SQL in a request between query nodes, so none parses it. It is also in a
// node's list of repeating queries, which another build may skip.
//
//   - Fragment: The code as a string; then a count, and each quoted time as a string.
//   - Code: The dataset; lists for `DISTINCT`, the columns, `GROUP BY` and `ORDER BY`; nodes for `WHERE`, `HAVING`,
//     `LIMIT` and `OFFSET`.
//   - List: A count, then each node.
//   - Node: Its place in `nodeKinds`, where 0 is none; then its parts, in the order of `fragmentCodec.node`.
//
// A field is its whole name. A quoted time is only marked, and takes the next of the fragment's times, so the code
// stays the same as a dashboard refreshes and is the key of the kept plan. The values of subqueries and of a join's
// keys are the request's parameters.
//
// Operators' kinds have the numbers of PostgreSQL 17's parser. A test pins them: under a parser that numbers them
// otherwise, the codec must translate.
