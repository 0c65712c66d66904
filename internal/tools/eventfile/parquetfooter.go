package eventfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// parquetFooter has only the parts of a footer that are needed to read every row.
// Statistics and indexes are passed over, so no writer's habits in those can get a file refused.
type parquetFooter struct {
	Schema    []format.SchemaElement `thrift:"2,required"`
	RowGroups []rowGroup             `thrift:"4,required"`
	Metadata  []struct {
		Key   string `thrift:"1,required"`
		Value string `thrift:"2,optional"`
	} `thrift:"5,optional"`
	Encryption thrift.Null[struct{}] `thrift:"8,optional"`
}

type rowGroup struct {
	Columns []struct {
		Chunk columnChunk `thrift:"3,optional"`
	} `thrift:"1,required"`
	Rows int64 `thrift:"3,required"`
}

type columnChunk struct {
	Codec            format.CompressionCodec `thrift:"4,required"`
	Values           int64                   `thrift:"5,required"`
	DataOffset       int64                   `thrift:"9,required"`
	DictionaryOffset int64                   `thrift:"11,optional"`
}

// parquetAnnotations is a second view of a footer. It sees the logical types that are newer than parquet-go, which drops them.
type parquetAnnotations struct {
	Schema []struct {
		LogicalType thrift.Null[struct{}] `thrift:"10,optional"`
	} `thrift:"2,required"`
}

// statedColumn is an element of the schema as the footer states it.
type statedColumn struct {
	format.SchemaElement
	hasUnknownType bool
}

var errEncrypted = errors.New("the Parquet file is encrypted: write it again without encryption")

// readFooter also returns the schema's elements, depth first.
func readFooter(file *io.SectionReader) (*parquetFooter, []statedColumn, error) {
	var tail [8]byte
	_, err := file.ReadAt(tail[:], max(0, file.Size()-int64(len(tail))))
	length := int64(binary.LittleEndian.Uint32(tail[:]))
	switch magic := string(tail[4:]); {
	case err != nil && err != io.EOF:
		return nil, nil, err
	case magic == "PARE":
		return nil, nil, errEncrypted
	case magic != parquetMagic || length > file.Size()-int64(len(tail)):
		return nil, nil, errors.New("the file does not end as Parquet does: it is cut short, still being written, or of another format")
	}
	encoded := make([]byte, length)
	if _, err := file.ReadAt(encoded, file.Size()-int64(len(tail))-length); err != nil {
		return nil, nil, err
	}
	var footer parquetFooter
	var annotations parquetAnnotations
	for _, view := range []any{&footer, &annotations} {
		if err := thrift.NewDecoder(new(thrift.CompactProtocol).NewReaderFromBytes(encoded)).Decode(view); err != nil {
			return nil, nil, fmt.Errorf("the Parquet file is damaged in its footer: %w", err)
		}
	}
	if footer.Encryption.Valid {
		return nil, nil, errEncrypted
	}
	stated := make([]statedColumn, len(footer.Schema))
	for i, element := range footer.Schema {
		isKnown := element.LogicalType.Value != nil || element.ConvertedType.Valid
		stated[i] = statedColumn{element, annotations.Schema[i].LogicalType.Valid && !isKnown}
	}
	return &footer, stated, nil
}

func (f *parquetFooter) lookup(key string) (value string, ok bool) {
	for _, pair := range f.Metadata {
		if pair.Key == key {
			return pair.Value, true
		}
	}
	return "", false
}

// root has parquet-go build the tree of columns. It does that only for a file, so it is given one without rows.
func (f *parquetFooter) root() (*parquet.Column, error) {
	encoded, err := thrift.Marshal(new(thrift.CompactProtocol), &format.FileMetaData{Schema: f.Schema})
	if err != nil {
		return nil, err
	}
	content := append([]byte(parquetMagic), encoded...)
	content = append(binary.LittleEndian.AppendUint32(content, uint32(len(encoded))), parquetMagic...)
	empty, err := parquet.OpenFile(bytes.NewReader(content), int64(len(content)))
	if err != nil {
		return nil, err
	}
	return empty.Root(), nil
}
