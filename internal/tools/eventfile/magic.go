package eventfile

import (
	"bufio"
	"errors"
)

// These begin the formats that are read. pzstd leads with a frame that decoders skip.
const (
	gzipMagic, zstdMagic, pzstdMagic = "\x1f\x8b", "\x28\xb5\x2f\xfd", "\x50\x2a\x4d\x18"
	parquetMagic, arrowStreamMagic   = "PAR1", "\xff\xff"
)

const adviseUnpacking = ": unpack it first, since only gzip and zstd are read"

var otherFormats = []struct{ magic, refusal string }{
	{"PK\x03\x04", "this is a zip archive or a workbook: unpack it, or save it as CSV"},
	{"\xd0\xcf\x11\xe0", "this is a workbook: save it as CSV"},
	{"\xfd7zXZ\x00", "this is compressed with xz" + adviseUnpacking},
	{"BZh?1AY&SY", "this is compressed with bzip2" + adviseUnpacking},
	{"\x04\x22\x4d\x18", "this is compressed with LZ4" + adviseUnpacking},
	{"\xff\x06\x00\x00sNaPpY", "this is compressed with Snappy" + adviseUnpacking},
	{"\x1f\x9d", "this is compressed with compress" + adviseUnpacking},
	{"7z\xbc\xaf", "this is a 7z archive" + adviseUnpacking},
	{"Rar!\x1a", "this is a RAR archive" + adviseUnpacking},
	{"Obj\x01", "this is Avro: convert it to Parquet or JSON"},
	{"SQLite format 3\x00", "this is an SQLite database: export a table as CSV"},
}

// refuseOtherFormats names what would be read as text, and is none.
func refuseOtherFormats(in *bufio.Reader) error {
	for _, format := range otherFormats {
		if begins(in, format.magic) {
			return errors.New(format.refusal)
		}
	}
	if isTar(in) {
		return errors.New("this is a tar archive: unpack it, and send its files")
	}
	return nil
}

// isTar waits for no more of a pipe than its first line.
func isTar(in *bufio.Reader) bool {
	const magicAt, magic = 257, "ustar"
	var start []byte
	for n := 1; n <= magicAt+len(magic); n++ {
		start, _ = in.Peek(n)
		if len(start) < n || start[n-1] == '\n' {
			return false
		}
	}
	return string(start[magicAt-1:]) == "\x00"+magic
}

// begins waits for no more of a pipe than it must. A question mark stands for any byte. A failure comes again at the next read.
func begins(in *bufio.Reader, magic string) bool {
	for i := range len(magic) {
		if start, _ := in.Peek(i + 1); len(start) <= i || start[i] != magic[i] && magic[i] != '?' {
			return false
		}
	}
	return true
}
