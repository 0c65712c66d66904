package block

import "errors"

// Row is one event in its plainest form, for tests and tools.
type Row struct {
	Time int64
	// Fields holds bool, int, int64, float64 and string values. Nil is absent.
	Fields map[string]any
}

// Build encodes rows, in the order given.
func Build(rows []Row, effort Effort) ([]byte, error) { return nil, errors.ErrUnsupported }

// Block is a whole block in memory.
type Block struct {
	*Header
	data []byte
}

// Open reads the header of a whole block, and keeps data.
func Open(data []byte) (*Block, error) {
	h, err := ReadHeader(data)
	if err != nil {
		return nil, err
	}
	if h.Bytes != int64(len(data)) {
		return nil, damaged("%d bytes where the header says %d", len(data), h.Bytes)
	}
	return &Block{h, data}, nil
}

// Column decodes column i, anew on each call.
func (b *Block) Column(i int) (*Column, error) {
	info := b.Info(i)
	return b.Decode(i, b.data[info.Offset:info.Offset+info.Length])
}

// ReadRows decodes everything, with values as Column.Value gives them.
func (b *Block) ReadRows() ([]Row, error) {
	rows := make([]Row, b.Rows)
	for i := range b.NumColumns() {
		c, err := b.Column(i)
		if err != nil {
			return nil, err
		}
		if i == TimeColumn {
			for row := range rows {
				rows[row] = Row{c.Int(row), map[string]any{}}
			}
			continue
		}
		name := b.Info(i).Name
		for row := range rows {
			if v, ok := c.Index(row); ok {
				rows[row].Fields[name] = c.Value(v)
			}
		}
	}
	return rows, nil
}
