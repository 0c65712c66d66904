package eventfile

import (
	"errors"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
	"github.com/pierrec/lz4/v4"
)

// checkLZ4 unpacks each page of LZ4 before parquet-go does, which takes any fault for a short buffer and doubles that without end.
func checkLZ4(file *parquet.File) error {
	groups := file.Metadata().RowGroups
	for _, group := range groups {
		for i, chunk := range group.Columns {
			// parquet-go takes the first chunk's codec for all, unless openRowGroup gives it a group alone.
			if groups[0].Columns[i].MetaData.Codec != format.Lz4Raw && chunk.MetaData.Codec != format.Lz4Raw {
				continue
			}
			if err := eachPage(file, chunk.MetaData, checkLZ4Page); err != nil {
				return err
			}
		}
	}
	return nil
}

func checkLZ4Page(h *format.PageHeader, page []byte) error {
	const mostRatio = 255
	if v2 := h.DataPageHeaderV2.V; h.Type == format.DataPageV2 {
		if v2.IsCompressed.Valid && !v2.IsCompressed.V {
			return nil
		}
		page = page[v2.RepetitionLevelsByteLength:][v2.DefinitionLevelsByteLength:]
	}
	size := min(int(h.UncompressedPageSize), mostRatio*len(page)) + 1 // the decoder takes no empty buffer
	if _, err := lz4.UncompressBlock(page, make([]byte, size)); err != nil {
		return errors.New("a page cannot be decompressed")
	}
	return nil
}
