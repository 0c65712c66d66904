package eventfile

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// Some writers, such as DuckDB, work out the deltas of an INT32 column in 64 bits, and parquet-go misreads those that need 33.
// The encoding is the same for INT64, whose lower half is right whichever way the writer went. So such a chunk is read as INT64.

// rowGroup is one whose widened leaves come as INT64, though they are INT32.
type rowGroup struct {
	parquet.RowGroup
	widened []bool
}

func openRowGroup(file *parquet.File, index int) (rowGroup, error) {
	footer := *file.Metadata()
	group := footer.RowGroups[index]
	footer.Schema, group.Columns = slices.Clone(footer.Schema), slices.Clone(group.Columns)
	var widened []bool
	for i := range footer.Schema {
		element := &footer.Schema[i]
		if !element.Type.Valid {
			continue
		}
		chunk := &group.Columns[len(widened)].MetaData
		widen, err := isDeltasOfInt32(file, *chunk)
		if err != nil {
			return rowGroup{}, err
		}
		widened = append(widened, widen)
		if widen {
			*element = format.SchemaElement{Name: element.Name, RepetitionType: element.RepetitionType, Type: element.Type}
			element.Type.V, chunk.Type = format.Int64, format.Int64
		}
	}
	if !slices.Contains(widened, true) {
		return rowGroup{RowGroup: file.RowGroups()[index]}, nil
	}
	group.Ordinal = 0
	footer.RowGroups, footer.KeyValueMetadata = []format.RowGroup{group}, nil
	wide, err := withFooter(file, &footer)
	if err != nil {
		return rowGroup{}, err
	}
	return rowGroup{wide.RowGroups()[0], widened}, nil
}

// isDeltasOfInt32 goes by the pages, since a footer may list encodings that none has.
func isDeltasOfInt32(file *parquet.File, chunk format.ColumnMetaData) (bool, error) {
	if chunk.Type != format.Int32 || !slices.Contains(chunk.Encoding, format.DeltaBinaryPacked) {
		return false, nil
	}
	all := true
	err := eachPage(file, chunk, func(h *format.PageHeader, _ []byte) error {
		all = all && (h.DataPageHeader.V.Encoding == format.DeltaBinaryPacked || h.DataPageHeaderV2.V.Encoding == format.DeltaBinaryPacked)
		return nil
	})
	return all, err
}

// narrow puts the widened values back, in place.
func (g rowGroup) narrow(row parquet.Row) parquet.Row {
	for i := 0; g.widened != nil && i < len(row); i++ {
		if v := row[i]; g.widened[v.Column()] && !v.IsNull() {
			row[i] = parquet.Int32Value(int32(v.Int64())).Level(v.RepetitionLevel(), v.DefinitionLevel(), v.Column())
		}
	}
	return row
}

// withFooter opens the file as if that footer had been appended to it.
func withFooter(file *parquet.File, footer *format.FileMetaData) (*parquet.File, error) {
	tail, err := thrift.Marshal(new(thrift.CompactProtocol), footer)
	if err != nil {
		return nil, err
	}
	tail = append(binary.LittleEndian.AppendUint32(tail, uint32(len(tail))), parquetMagic...)
	return parquet.OpenFile(extended{file, bytes.NewReader(tail)}, file.Size()+int64(len(tail)), parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true))
}

// extended is a file with a tail. No read needs both.
type extended struct {
	file *parquet.File
	tail io.ReaderAt
}

func (e extended) ReadAt(p []byte, offset int64) (int, error) {
	if offset >= e.file.Size() {
		return e.tail.ReadAt(p, offset-e.file.Size())
	}
	return e.file.ReadAt(p, offset)
}
