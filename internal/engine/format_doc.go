package engine

// # Partial results
//
// Query nodes send each other partial results in this form, and views keep them in it. On disk they are only in slices
// (package views). Those and the transport add the checksum. Integers are varints unless a width is given; fixed-width
// ones are low byte first. A *value* is `value.AppendBinary`.
//
//	version, now 9, and marks (1) | first 8 bytes of the plan's fingerprint | warnings | groups or events
//
// A reader refuses another version or fingerprint, bytes left over, and anything out of range. A change to any layout
// below, or to the hash of `approx_count_distinct`, needs a new version.
//
// # Groups
//
// `keys`, unless the plan has none and so one group, then each group's count of rows, then each aggregate's states in
// the plan's order, but for a plain `count(*)`, which would say the same. `keys` is a count and then, for each, its
// length and its values. Groups are numbered in that order.
//
//   - `count`: for each group, the count.
//   - `min`, `max`: for each group, a value, NULL if none; a byte, 1 if there were several types.
//   - `sum`, `avg`: for each group, a sum.
//   - `percentile_disc`, `percentile_cont`: for each group, a bag. After the last group: the groups with values that
//     are not numbers: how many, then each one's number, how many values, and each value and its count.
//   - `approx_percentile`: for each group, zeros, positive pages, negative pages.
//   - `approx_count_distinct`: for each group, n up to 2,048 and n 4-byte tokens, each followed by how often it came
//     (2^32-1 for that many or more), or 2,049 and 16,384 registers.
//   - `mode`, and the collection behind `string_agg` and `array_agg`: for each group, how many distinct values, then
//     each and its count.
//   - the moments behind `stddev` and `corr`: for each group, the count. After the last group: for each group, 2 sums
//     of products, or 5 for pairs: the place of the lowest 32-bit digit, how many digits, and each, signed.
//   - `count(DISTINCT)`: for each group, after all the values, as `keys`: a set of their numbers. A NULL among the
//     values only fills a gap.
//
// An exact percentile of a field times or over a constant in `numeric` is written twice. The second has the field's
// own integers, for the rows that the first lacks.
//
// A sum is `count<<3 | flags`, its whole part, and whatever the flags add. Flag 1: some addend was not a whole number
// within int64, and a fraction in units of 2^-63 follows. Flag 2: a wide part follows, in units of 2^-1074, as first
// digit (1), end digit (1) and signed 4-byte digits. Flag 4: the whole part has 128 bits. A 128-bit number is its low
// 8 bytes and then the rest, signed.
//
// A bag is a number of piles (1), each a scale (1) and a run. Scale 0 is integers, 1 to 22 are `float64(key) /
// 10^scale`, and 23 is a float's bits without the sign, negated if it is negative. A run is `frames | values | first
// key | last key less that | bytes of data | index | data`. The index has, for each frame but the first, its first key
// less the run's, the values before it and its place in the data, each in as many bytes as the head's own figure
// needs. A frame is `keys, up to 64 (1) | gap bits (1) | count bits (1)` and then, from the low bit up, each key's gap
// and count, both less one. Its first gap is written as 0.
//
// A set is its size and, unless that is 0, how many 64-bit words a bitmap of it would take, how many of those it has,
// twice the bytes of its list plus one if that has gaps, the words, and the list. That is the ids past the words, in
// no order, each as wide as the last word needs. Or it is a byte for each one's distance from the last, or from the
// words' end; 255 moves on and names none.
//
// Pages are a list that ends with 0. Each is its number plus one, 8 bytes with a bit for each of its 64 buckets that
// is in use, and those buckets' counts. A page covers one power of two.
//
// A token is the top 25 bits of the XXH3 of a value, then 6 bits of its HyperLogLog rank.
//
// A partial that stays on its node may use the node's dictionaries, and its fingerprint then covers which ones. A key
// may be `0xff` and a number in a dictionary (4), and each set of `count(DISTINCT)` is followed by a set of such
// numbers.
//
// # What it takes to subtract rows
//
// Mark 0x20, counted. Views keep and save their results so. Any other reader passes over these parts.
//
//   - `min`, `max`: each group ends with a number of rows that have its value. There may be more.
//   - `approx_count_distinct`: there are up to 2,304 tokens, and 2,305 stands for registers. After those come 16,384
//     notes (1), and escapes behind their length. A note has how far the register's next lower rank lies below (3
//     bits), and how many rows have its rank (5 bits), each 0 if unknown. Or it is 0xff, and the next escape (4) has 63
//     less the first (6 bits) and the second (20 bits), each all ones if unknown.
//   - `count(DISTINCT)`: after the last set, and behind their length: the rows of each number of each set, in the order
//     in which those are written (2^32-1 for that many or more). There are none if the values or groups were too many.
//
// # What a reader may ask to be spared
//
// Mark 0x80, pruned. Each exact percentile ends with how many groups were clamped, and each one's number and window. A
// window is two numbers, each 0 and an integer or 1 and a float (8). In the bag, those outside it stand just outside
// it. After the last aggregate comes 0, or 1 if groups of a top N were left out. Then follow the most that one of
// those scores (a float, 8) and, for each group that is there, 1 if it is whole or else 0 and the most that it lacks
// (8).
//
// Mark 0x40, numbered. Each `count(DISTINCT)` ends with the id of the reader's dictionary (16), and for each group a
// set of further values as their numbers there.
//
// A large top N that stays on its node keeps the groups that are in a dictionary apart, in pages: see
// `internal/engine/topk/pageindex.go`.
//
// # Events
//
// A count, then for each event its time (8) and its data behind its length. The data is the values of the plan's keys
// and, for `*`, each field's name as a string value and then its value, in the order of the names.
