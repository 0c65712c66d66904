package eventfile

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
	"github.com/pierrec/lz4/v4"
)

// checkLZ4 unpacks each page of LZ4 before parquet-go does, which takes any fault for a short buffer and doubles that without end.
func checkLZ4(file *parquet.File) error {
	groups := file.Metadata().RowGroups
	for _, group := range groups {
		for i, chunk := range group.Columns {
			if groups[0].Columns[i].MetaData.Codec != format.Lz4Raw { // parquet-go takes the first chunk's for all
				continue
			}
			m := chunk.MetaData
			pages := io.NewSectionReader(file, cmp.Or(m.DictionaryPageOffset, m.DataPageOffset), m.TotalCompressedSize)
			if err := checkLZ4Pages(bufio.NewReader(pages)); err != nil {
				return fmt.Errorf("the Parquet file is damaged in column %s: %w", strings.Join(m.PathInSchema, "."), err)
			}
		}
	}
	return nil
}

func checkLZ4Pages(pages *bufio.Reader) error {
	const mostRatio = 255
	headers := thrift.NewDecoder(new(thrift.CompactProtocol).NewReader(pages))
	for plain := []byte(nil); ; {
		if _, err := pages.Peek(1); err == io.EOF {
			return nil
		}
		var h format.PageHeader
		if err := headers.Decode(&h); err != nil {
			return err
		}
		page, err := io.ReadAll(io.LimitReader(pages, int64(h.CompressedPageSize)))
		if err != nil {
			return err
		}
		if v2 := h.DataPageHeaderV2.V; h.Type == format.DataPageV2 {
			if v2.IsCompressed.Valid && !v2.IsCompressed.V {
				continue
			}
			page = page[v2.RepetitionLevelsByteLength:][v2.DefinitionLevelsByteLength:]
		}
		size := min(int(h.UncompressedPageSize), mostRatio*len(page)) + 1 // the decoder takes no empty buffer
		plain = slices.Grow(plain[:0], size)[:size]
		if _, err := lz4.UncompressBlock(page, plain); err != nil {
			return errors.New("a page cannot be decompressed")
		}
	}
}
