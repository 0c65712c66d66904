package eventfile

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
	"github.com/pierrec/lz4/v4"
)

func checkCodec(codec format.CompressionCodec) error {
	switch codec {
	case format.Uncompressed, format.Snappy, format.Gzip, format.Brotli, format.Zstd, format.Lz4, format.Lz4Raw:
		return nil
	}
	return fmt.Errorf("its codec %v is not supported: write the file again with zstd, snappy or gzip", codec)
}

var errPageSize = errors.New("a page does not decompress to its stated size")

// decompressPage returns exactly size bytes.
func decompressPage(codec format.CompressionCodec, packed []byte, size int) (page []byte, err error) {
	switch {
	case codec == format.Uncompressed || len(packed) == 0: // Some writers do not compress the values of a page that has none.
		return packed, nil
	case codec == format.Lz4 || codec == format.Lz4Raw:
		return decompressLZ4(codec, packed, size)
	}
	const mostTrusted = 16 << 20
	page, err = parquet.LookupCompressionCodec(codec).Decode(make([]byte, min(max(size, 0), mostTrusted)), packed)
	if err == nil && len(page) != size {
		err = errPageSize
	}
	return page, err
}

// decompressLZ4 does not use parquet-go, which takes any fault for a short buffer and doubles that without end.
// Under the older codec's name, Hadoop's writers put blocks in frames, and others wrote one bare block.
func decompressLZ4(codec format.CompressionCodec, packed []byte, size int) ([]byte, error) {
	const mostRatio = 255
	if size > mostRatio*len(packed) {
		return nil, errPageSize
	}
	page := make([]byte, size, size+1)
	if codec == format.Lz4 && decompressHadoopFrames(packed, page) {
		return page, nil
	}
	if n, err := lz4.UncompressBlock(packed, page[:size+1]); err != nil || n != size { // The decoder takes no empty buffer.
		return nil, errPageSize
	}
	return page, nil
}

// decompressHadoopFrames reports whether packed is frames that just fill page. A frame has its two sizes, and then a block.
func decompressHadoopFrames(packed, page []byte) bool {
	for len(packed) >= 8 {
		size, packedSize := int64(binary.BigEndian.Uint32(packed)), int64(binary.BigEndian.Uint32(packed[4:]))
		packed = packed[8:]
		if size > int64(len(page)) || packedSize > int64(len(packed)) {
			return false
		}
		if size > 0 {
			if n, err := lz4.UncompressBlock(packed[:packedSize], page[:size]); err != nil || int64(n) != size {
				return false
			}
		}
		packed, page = packed[packedSize:], page[size:]
	}
	return len(packed) == 0 && len(page) == 0
}
