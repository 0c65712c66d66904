package block

import "fmt"

// Row is one event in its plainest form, for tests and tools.
type Row struct {
	Time int64
	// Fields holds bool, int, int64, float64 and string values. Nil is absent.
	Fields map[string]any
}

// Build encodes rows, in the order given.
func Build(rows []Row, effort Effort) ([]byte, error) {
	var b Builder
	if err := b.addRows(rows); err != nil {
		return nil, err
	}
	return b.Encode(effort)
}

func (b *Builder) addRows(rows []Row) error {
	for i, row := range rows {
		for name, value := range row.Fields {
			f, err := b.Field([]byte(name))
			if err != nil {
				return err
			}
			switch v := value.(type) {
			case nil:
			case bool:
				f.AddBool(uint32(i), v)
			case int:
				f.AddInt(uint32(i), int64(v))
			case int64:
				f.AddInt(uint32(i), v)
			case float64:
				f.AddFloat(uint32(i), v)
			case string:
				f.AddText(uint32(i), []byte(v))
			default:
				return fmt.Errorf("field %q holds a %T", name, value)
			}
		}
		b.EndRow(row.Time)
	}
	return nil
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
