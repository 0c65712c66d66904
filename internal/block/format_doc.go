package block

// # Block
//
// A block is an immutable set of events, stored by column in one blob. `internal/block` reads and writes it.
// Fixed-size integers are little-endian, `uv` is an unsigned varint, `sv` a zigzag varint, and checksums are CRC-32C.
//
//	| header | time | column | column | filter | column | ... | word index |
//
// # Header
//
//   - 3 bytes: `SLB`.
//   - 1 byte: version: 6 if the block is of samples, 5 if it has marks, 4 if it has only a layout, and otherwise 2. Earlier builds wrote 3 for a word filter.
//   - 4 bytes: checksum of the rest of the header.
//   - 4 bytes: length of the whole header.
//   - 4 bytes: rows.
//   - 1 byte: sample-shift: 0, or 6 to 25 if the block is sorted, so that time never falls from row to row.
//   - uv: columns.
//   - an entry for each: `time`, then the others by name and kind.
//   - if sorted, a uv for each row k × 2^sample-shift, k > 0: its time's code, less the one before.
//   - uv: in version 3, the pages of the word filter.
//   - from version 4, the layout.
//
// Columns follow in the same order with no gaps, so lengths give offsets. A field has at most one column of each kind,
// and a row has a value in at most one of them.
//
//	entry   = uv name-length, name, kind + 8 × shift, uv count, uv length, pages, (numeric | text)
//	pages   = 4 checksum                                          if shift is 0: the column is one page
//	        | dict-shift, uv n, n × (4 end within the column, 4 checksum)
//	kind    = 0 time | 1 bool | 2 int | 3 float | 4 string
//	numeric = scale, sv base, uv span
//	text    = uv entries, uv text-bytes, shape, uv filter-pages
//
// `count` is the rows that have a value. `length` and the checksums cover the column without its filter. The samples
// turn a range of times into a range of rows, and the pages turn that into a range of bytes.
//
// A number is stored as a code from 0 to `span`, so the entry also gives the least and greatest value.
//
//   - time: n × 10^scale nanoseconds since 1970; scale is at most 9.
//   - bool, int: n; scale is 0.
//   - float, scale up to 18: n / 10^scale in float64; n is within ±2^53, so this is exact.
//   - float, scale 255: the float64 whose bits are the size of n, with the sign of n.
//
// A float column may hold whole numbers up to 2^53. Larger ones that fit int64 are always in the int column.
//
// # Column
//
//	column     = (presence, values, [strings] | row-page..., dict-page...), zero padding
//	row-page   = uv count, [uv text-bytes], presence, values    2^shift rows; ends after a count of 0
//	dict-page  = uv text-bytes, strings                         2^dict-shift entries
//	presence   = nothing                      if the column's count = rows
//	           | uints(count, rows - 1)       if the column's count < rows / 21: the rows, ascending
//	           | plane(⌈rows / 8⌉)            otherwise: a bitmap, lowest bit first
//	values     = uints(count, span) | uints(count, entries - 1) | strings
//	strings    = plain | ids
//	plain      = uv shortest, uv spread, uints(entries, spread), text
//	           | 0, 0, uv length, zstd frame   from version 4, if there is any text: each string, then the byte 0xff
//	text       = 0, bytes | 1, uv length, S2 block | 2, uv length, zstd frame | 3, prefix-length, prefix, plane(what follows it in each)
//	ids        = form, prefix-length, prefix, (form 0: the ids back to back | form 1: plane(entries) for each byte of an id)
//
// Within a page, rows and counts are the page's own. Shifts are from 6 to 25, and the padding belongs to the last
// page.
//
// If `entries` equals `count`, the values are the strings themselves, and only then does a row page give `text-bytes`.
// Otherwise they are codes for a dictionary of distinct strings, which follows them. The integers in `plain` are each
// string's length above `shortest`.
//
// `shape` 0 is plain. Shapes 1 to 8 are ids: a shared prefix and 8 to 64 lower-case hex digits, stored as 4 to 32
// bytes. Shape 9 is a prefix and a lower-case UUID, stored as 16. `text-bytes` always counts the strings spelled out.
//
//	uints(n, span) = nothing                       if span = 0
//	               | words(n)
//	               | 0xfe, uv first, words(n - 1)  each the difference from the one before
//	               | 0xfc, uv k, k × (uv length - 1, uv first), words(n)    the same in k runs, with 0 for each first
//	               | 0xfb, words(n)                each the difference from the one before, or from 0, modulo 2^(bits of span)
//	words(n)       = packed(n)
//	               | 0xfd, width, uv offset, uv k, packed(n) lows, [packed(k) highs, places]    the last two if k > 0
//	places         = 0xff, a bitmap of n bits | packed(k), how many integers lie between each and the one before
//	packed(n)      = width, bits                   width 0 to 56, or 64; lowest bit first
//	plane(n)       = a chunk for each 65,536 bytes
//	chunk          = 0, bytes | 1, one byte repeated | 2, uv length, Huffman table and four streams (as in zstd's literals)
//	               | 3, (uv repeats - 1, byte, uv length, other bytes)...
//
// The form 0xfd is patched. An integer is its low bits, with the next of the highs above them if it is at one of the
// places, plus `offset`, modulo 2^width.
//
// Writers pad a column to at least (count + text-bytes − 16,384) / 256 bytes, and readers refuse a shorter one. That
// bounds what a forged block can make a reader allocate.
//
// Blocks that will soon be merged again use S2 and packed bits, or patches if a few outliers would widen every value.
// Blocks that are kept use patches, Huffman coding, zstd and filters where those pay. Writers aim at pages of 12 to 24
// KiB, five times that for strings, up to eight times more to fit 1,024 long ones in a kept block, and a sample for
// every 16,384 rows.
//
// # Marks
//
// In version 5, which needs cluster version 4, the last column has the rows' marks: see Mark. It is a string column
// named by the single byte 0xff, of shape 4 with no prefix. It has no filter, no runs and no tokens in the word index,
// and does not count as a field.
//
// # Samples
//
// A block of version 6, which needs cluster version 4, has samples of metrics: see samples.go. Its rows come by series,
// and within each their times rise. Its layout is empty, and the header ends with
//
//	uv series, 4 least key, 4 greatest key
//
// Its columns are `time` at scale 6, `value`, `special` and a string column for each label. Each is one page with no
// filter and no shape, in these forms. Only an int column of `value`, for whole numbers past 2^53, is as in other blocks.
//
//	time, float = list(series) rows - 1, list(series) chunk's bytes - 1, a chunk for each series
//	string      = uv runs - 1, list(runs) rows since the last run, list(runs) rows - 1, uints(runs, entries - 1), strings
//	list(n)     = uv greatest, uints(n, greatest)
//	time chunk  = uv the first code, steps
//	float chunk = scale + 0x80 if there are specials, [(uv rows since the last, special)..., 0], sv the first n, steps
//	steps       = nothing                         if the series has one row
//	            | 0x80, sv usual                  if all differences are that
//	            | shift, sv usual, a frame for each 32 differences, which are less the usual and then divided by 2^shift
//	frame       = width, sv least - the last frame's, bits                 each difference less the least
//	            | width + 0x80, bitmap, sv least - the last frame's, bits  the same for those that are not zero
//
// A float chunk has the value of every row, and the column's `count` is of those that are finite and not in the int
// column. If there are none, the column is left out. Its scale is up to 18, or 31 for what an entry's 255 means, and then
// the first n takes 8 bytes. The specials are 0 stale, 1 NaN, 2 -Inf, 3 +Inf and 4 -0, and replace the rows' other values.
//
// A series' id is the sum, in two halves of 64 bits, of the XXH3-128 of each label's value, seeded with the XXH3-64 of
// its name. Its key is the top 22 bits of the XXH3-64 of its `__name__`, and then the top 10 bits of its id.
//
// # Filter
//
// A Bloom filter over a string column's entries, in pages of 128 bytes of bits and a checksum. The checksum starts
// from the checksum of the column's first page plus the filter page's number. The key is the string, or its packed
// bytes if the column has a shape. With h its 64-bit XXH3, the page is ⌊h × pages / 2^64⌋. The bits are the six 10-bit
// groups of (h × 0x9e3779b97f4a7c15 mod 2^64) >> 4.
//
// # Layout
//
//	layout  = uv n, n × (uv rows - 1, uv least, uv greatest) stripes; n is 0 unless the block is clustered
//	          uv n, n × (name, uv length, run...)            runs
//	          name, [uv bits, uv number]                     bucket; the name is empty if there is none
//	          uv pages, [uv n, n × (name, shift), pages × uv length]    word index
//	run     = 2 tag, uv rows since the last run, uv rows - 1
//	name    = uv length, bytes
//
// Stripes. A clustered block is cut by time into stripes, each sorted by some fields and then by time. `least` and
// `greatest` are the codes of its times, each less the one before. Writers cut at the roundest times that they can.
// Only such a block uses the forms 0xfc and 0xfb, and chunks of form 3.
//
// Runs say where each string of a field's string column is. The tag is the low 16 bits of the string's XXH3-64,
// spelled out. Writers list a column that has at most one run in 256 rows, or 64.
//
// Bucket. Every row's value of the field is in that bucket. With h the XXH3-64 of a string, or with seed 1 of the 8
// bytes of a whole number within int64, it is 1 + the top `bits` bits of h. Any other value, or none, is in bucket 0.
//
// # Word index
//
// A block that is kept and has 4,096 rows or more ends with an index of the tokens of all its strings: each longest
// run of ASCII letters and digits, in lower case, and cut at 64 bytes. A column that has both a shape and a filter
// gives only the tokens of its prefix, so a reader must ask that filter too about a token that could end one of its
// ids.
//
// It tells a token's zones. Zone 0 is all the columns that the layout does not list. Each listed one has the next
// zone, which is all of it, and unless its shift is 0 one more for each 2^shift rows.
//
//	page  = uv n, a bitmap of 1,024 + n bits, packed(n), 4 checksum
//
// With h the token's XXH3-64 with its low 12 bits cleared, its place is ⌊h × pages × 2^16 / 2^64⌋: a page, then 10
// bits of slot, then 6 check bits. Entries ascend by place. Entry i sets bit slot + i, and its integer is the check
// bits above its zone, which has as many bits as the last zone needs. The checksum starts from 0x776f7264 plus the
// page's number.
//
// A page that has entries in its first ten places also has the tokens of the strings as a person sees them: see words.Seen.
// Readers pass over other pages, and the filter of tokens that version 3 has instead.
//
// # What readers check
//
// Checksums catch damage. Behind them, readers check every size, that codes are within their span, that presence
// agrees with `count`, and that sorted times are and agree with the samples. So no bytes can crash a reader or put a
// value outside its entry's bounds. They do not check that strings are UTF-8 and distinct, or that a filter, an index
// or a layout is true of the rows: whoever can forge checksums can write any events anyway.
//
// Limits: 2^25 rows, 16,384 fields, 256 bytes in a name, 256 MiB of text in a column, and 256 MiB in all.
