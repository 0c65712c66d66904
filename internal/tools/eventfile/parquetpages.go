package eventfile

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/bits"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/rle"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// chunkReader reads one leaf's values in one row group, page by page. It goes by each page's own header,
// and by the chunk's own codec. parquet-go's reader assumes that all of a column is stored as its first chunk is.
type chunkReader struct {
	leaf    *node
	codec   format.CompressionCodec
	pages   *bufio.Reader
	headers *thrift.Decoder
	// fileBytes bounds a page's stated size.
	fileBytes int64
	// unread counts the chunk's values in later pages, nulls too.
	unread     int64
	dictionary valueAt

	// The present page has count values, of which next have been read. Its levels are nil if they are all zero.
	count, next              int
	repetitions, definitions []byte
	// values has those that are not null, of which nextValue have been read.
	values    valueAt
	nextValue int
}

func newChunkReader(file *io.SectionReader, leaf *node, chunk columnChunk) *chunkReader {
	start := chunk.DataOffset
	if chunk.DictionaryOffset > 0 && chunk.DictionaryOffset < start {
		start = chunk.DictionaryOffset
	}
	// The count of values says where a chunk ends, since some writers leave a header out of its size.
	pages := bufio.NewReader(io.NewSectionReader(file, start, file.Size()-start))
	headers := thrift.NewDecoder(new(thrift.CompactProtocol).NewReader(pages))
	return &chunkReader{leaf: leaf, codec: chunk.Codec, pages: pages, headers: headers, fileBytes: file.Size(), unread: chunk.Values}
}

func (r *chunkReader) isDone() bool { return r.next == r.count && r.unread == 0 }

// appendRow appends the leaf's values in the next row, with their levels. A row may span pages.
func (r *chunkReader) appendRow(row []parquet.Value) ([]parquet.Value, error) {
	for !r.isDone() {
		if r.next == r.count {
			if err := r.readPage(); err != nil {
				return nil, err
			}
			continue
		}
		repetition, definition := levelAt(r.repetitions, r.next), levelAt(r.definitions, r.next)
		if len(row) > 0 && repetition == 0 {
			break
		} else if len(row) == 0 && repetition != 0 {
			return nil, errors.New("it begins in the middle of a row")
		}
		var value parquet.Value
		if definition == r.leaf.MaxDefinitionLevel() {
			value = r.values(r.nextValue)
			r.nextValue++
		}
		row = append(row, value.Level(repetition, definition, r.leaf.first))
		r.next++
		if r.leaf.MaxRepetitionLevel() == 0 {
			break
		}
	}
	if len(row) == 0 {
		return nil, errors.New("it has fewer rows than its row group")
	}
	return row, nil
}

func levelAt(levels []byte, i int) int {
	if levels == nil {
		return 0
	}
	return int(levels[i])
}

func (r *chunkReader) readPage() error {
	var h format.PageHeader
	if err := r.headers.Decode(&h); err != nil {
		return fmt.Errorf("a page's header can't be read: %w", err)
	}
	if h.CompressedPageSize < 0 || h.UncompressedPageSize < 0 || int64(h.CompressedPageSize) > r.fileBytes {
		return errors.New("a page has an impossible size")
	}
	packed, size := make([]byte, h.CompressedPageSize), int(h.UncompressedPageSize)
	if _, err := io.ReadFull(r.pages, packed); err != nil {
		return fmt.Errorf("a page is cut short: %w", err)
	}
	if h.CRC != 0 && uint32(h.CRC) != crc32.ChecksumIEEE(packed) {
		return errors.New("a page does not match its checksum")
	}
	switch {
	case h.Type == format.DictionaryPage && h.DictionaryPageHeader.Valid:
		return r.readDictionary(h.DictionaryPageHeader.V, packed, size)
	case h.Type == format.DataPage && h.DataPageHeader.Valid:
		return r.readDataV1(h.DataPageHeader.V, packed, size)
	case h.Type == format.DataPageV2 && h.DataPageHeaderV2.Valid:
		return r.readDataV2(h.DataPageHeaderV2.V, packed, size)
	}
	return fmt.Errorf("a page has the type %v, or lacks that type's header", h.Type)
}

func (r *chunkReader) readDictionary(h format.DictionaryPageHeader, packed []byte, size int) error {
	page, err := decompressPage(r.codec, packed, size)
	if err != nil {
		return err
	}
	entries, err := decodeValues(r.leaf.stated, format.Plain, page, int(h.NumValues))
	r.dictionary = func(i int) parquet.Value {
		if i >= int(h.NumValues) {
			panic("an index lies outside its dictionary")
		}
		return entries(i)
	}
	return err
}

// readDataV1 reads a page whose levels are compressed with its values, each kind after its length.
func (r *chunkReader) readDataV1(h format.DataPageHeader, packed []byte, size int) error {
	page, err := decompressPage(r.codec, packed, size)
	cutLevels := func(encoding format.Encoding, most int) (levels []byte) {
		if err != nil || most == 0 || h.NumValues == 0 {
			return nil
		}
		if encoding != format.RLE {
			err = unsupportedEncoding(encoding)
			return nil
		}
		end := 4 + int(binary.LittleEndian.Uint32(page))
		levels, page = page[4:end], page[end:]
		return levels
	}
	repetitions := cutLevels(h.RepetitionLevelEncoding, r.leaf.MaxRepetitionLevel())
	definitions := cutLevels(h.DefinitionLevelEncoding, r.leaf.MaxDefinitionLevel())
	if err != nil {
		return err
	}
	return r.setPage(int(h.NumValues), repetitions, definitions, h.Encoding, page)
}

// readDataV2 reads a page whose levels come first, and are never compressed.
func (r *chunkReader) readDataV2(h format.DataPageHeaderV2, packed []byte, size int) (err error) {
	levelBytes := int(h.RepetitionLevelsByteLength) + int(h.DefinitionLevelsByteLength)
	levels, values := packed[:levelBytes], packed[levelBytes:]
	if !h.IsCompressed.Valid || h.IsCompressed.V {
		values, err = decompressPage(r.codec, values, size-levelBytes)
		if err != nil {
			return err
		}
	}
	return r.setPage(int(h.NumValues), levels[:h.RepetitionLevelsByteLength], levels[h.RepetitionLevelsByteLength:], h.Encoding, values)
}

func (r *chunkReader) setPage(count int, repetitions, definitions []byte, encoding format.Encoding, values []byte) (err error) {
	if count < 0 || int64(count) > r.unread {
		return errors.New("its pages have more values than it states")
	}
	r.count, r.next, r.nextValue, r.unread = count, 0, 0, r.unread-int64(count)
	r.repetitions, err = decodeLevels(repetitions, r.leaf.MaxRepetitionLevel(), count)
	if err != nil {
		return err
	}
	r.definitions, err = decodeLevels(definitions, r.leaf.MaxDefinitionLevel(), count)
	if err != nil {
		return err
	}
	if r.definitions != nil {
		count = bytes.Count(r.definitions, []byte{byte(r.leaf.MaxDefinitionLevel())})
	}
	//lint:ignore SA1019 files of the format's first version use it
	if encoding == format.PlainDictionary || encoding == format.RLEDictionary {
		r.values, err = decodeIndexes(r.dictionary, values, count)
	} else {
		r.values, err = decodeValues(r.leaf.stated, encoding, values, count)
	}
	return err
}

// decodeLevels returns count numbers from 0 to most, or nil if they can only be zero.
func decodeLevels(encoded []byte, most, count int) ([]byte, error) {
	if most == 0 || count == 0 {
		return nil, nil
	}
	levels, err := (&rle.Encoding{BitWidth: bits.Len(uint(most))}).DecodeLevels(nil, withWholeLastGroup(encoded))
	if len(levels) < count { // What follows the last level may be any padding.
		return nil, errors.Join(errFewValues, err)
	}
	for _, level := range levels[:count] {
		if int(level) > most {
			return nil, errors.New("a level is out of range")
		}
	}
	return levels[:count], nil
}
