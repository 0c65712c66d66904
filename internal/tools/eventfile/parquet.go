package eventfile

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// readParquet gives structs and maps as objects, and lists as arrays. It undoes the JSON text of an export's columns.
func (f *File) readParquet(emit func([]byte) error) error {
	if !f.regular {
		return errors.New("an empty file or a pipe cannot hold Parquet, which is read from its end: name a file")
	}
	var file *parquet.File
	if err := unpanic(func() (err error) { file, err = parquet.OpenFile(f.file, f.size); return err }); err != nil {
		return err
	}
	if !f.checked {
		if err := unpanic(func() error { return checkLZ4(file) }); err != nil {
			return err
		}
	}
	a := &assembler{warn: f.warn, unplanned: file.Metadata().Schema}
	if listed, ok := file.Lookup("shardlog.json_columns"); ok {
		_ = json.Unmarshal([]byte(listed), &a.asJSON) // or else they stay text
	}
	_, f.times.isExport = file.Lookup("shardlog.positions")
	root, err := a.plan(file.Root())
	if err != nil {
		return err
	}
	number := 1
	for i := range file.RowGroups() {
		var group rowGroup
		if err := unpanic(func() (err error) { group, err = openRowGroup(file, i); return err }); err != nil {
			return err
		}
		err := eachRowOf(group, func(row parquet.Row) error {
			err := unpanic(func() error { return a.assemble(root, group.narrow(row)) })
			if err == nil {
				err = emit(a.out)
			}
			if err == nil {
				number++
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("row %d: %w", number, err)
		}
	}
	return nil
}

// unpanic is for steps that trust a file's lengths and levels.
func unpanic(step func() error) (err error) {
	defer func() {
		if r := recover(); r != nil {
			err = fmt.Errorf("the Parquet file is damaged: %v", r)
		}
	}()
	return step()
}

func eachRowOf(group parquet.RowGroup, visit func(parquet.Row) error) error {
	rows := group.Rows()
	defer rows.Close()
	batch := make([]parquet.Row, 256)
	for read := int64(0); ; {
		var n int
		readErr := unpanic(func() (err error) { n, err = rows.ReadRows(batch); return err })
		for _, row := range batch[:n] {
			if err := visit(row); err != nil {
				return err
			}
		}
		read += int64(n)
		switch {
		case errors.Is(readErr, io.EOF) && read != group.NumRows():
			return fmt.Errorf("the Parquet file is damaged: a group of %d rows has %d", group.NumRows(), read)
		case errors.Is(readErr, io.EOF):
			return nil
		case readErr != nil:
			return readErr
		}
	}
}

// eachPage visits a column chunk's pages as they are stored.
func eachPage(file *parquet.File, chunk format.ColumnMetaData, visit func(*format.PageHeader, []byte) error) error {
	pages := bufio.NewReader(io.NewSectionReader(file, cmp.Or(chunk.DictionaryPageOffset, chunk.DataPageOffset), chunk.TotalCompressedSize))
	headers := thrift.NewDecoder(new(thrift.CompactProtocol).NewReader(pages))
	next := func() error {
		var h format.PageHeader
		if err := headers.Decode(&h); err != nil {
			return err
		}
		page, err := io.ReadAll(io.LimitReader(pages, int64(h.CompressedPageSize)))
		if err != nil {
			return err
		}
		return visit(&h, page)
	}
	for {
		if _, err := pages.Peek(1); err == io.EOF {
			return nil
		}
		if err := next(); err != nil {
			return fmt.Errorf("the Parquet file is damaged in column %s: %w", strings.Join(chunk.PathInSchema, "."), err)
		}
	}
}

// node is a part of a Parquet schema.
type node struct {
	*parquet.Column
	path     string
	key      []byte
	children []*node
	// Its leaves are the columns from first up to end.
	first, end int
	// A leaf has a converter. A wrapper stands for its only child, and an entry for a map's key and value.
	convert            converter
	isWrapper, isEntry bool
}

// assembler puts rows together from their leaves' values, by the repetition and definition levels of Dremel.
type assembler struct {
	asJSON []string
	// unplanned is the rest of the footer's schema, which has the columns depth first.
	unplanned []format.SchemaElement
	warn      func(topic, format string, args ...any)
	// pending has each leaf's values that are still to be written in this row.
	pending [][]parquet.Value
	out     []byte
	// openLists counts the arrays that are being written.
	openLists int
}

// plan refuses a file before anything is sent, if a column's values could not be kept.
func (a *assembler) plan(c *parquet.Column) (*node, error) {
	n := &node{Column: c, path: strings.Join(c.Path(), "."), key: keyOf(c.Name()), first: len(a.pending)}
	stated := a.unplanned[0]
	a.unplanned = a.unplanned[1:]
	if c.Leaf() {
		a.pending = append(a.pending, nil)
		n.convert = converterFor(n.path, c.Type(), stated)
		if slices.Contains(a.asJSON, n.path) {
			n.convert = appendRaw
		} else if n.convert == nil {
			return nil, fmt.Errorf("column %s has a type that events lack (%v, stored as %v): cast it to text", n.path, c.Type(), stated.Type.V)
		}
	}
	for _, column := range c.Columns() {
		child, err := a.plan(column)
		if err != nil {
			return nil, err
		}
		if child.first < child.end {
			n.children = append(n.children, child)
		}
	}
	n.end = len(a.pending)
	if len(n.children) == 1 && n.children[0].Repeated() {
		switch items := n.children[0]; annotationOf(c.Type()).(type) {
		case *format.MapType:
			n.isWrapper, items.isEntry = true, len(items.children) == 2
		case *format.ListType:
			// Old writers leave out the level between a list and its items, and are known by these names.
			n.isWrapper, items.isWrapper = true, items.isWrapper || len(items.children) == 1 && items.Name() != "array" && items.Name() != c.Name()+"_tuple"
		}
	}
	return n, nil
}

func (a *assembler) assemble(root *node, row parquet.Row) error {
	row.Range(func(leaf int, values []parquet.Value) bool {
		a.pending[leaf] = values
		return true
	})
	a.out = a.out[:0]
	return a.value(root)
}

// skipAbsent consumes a null or an empty list, for which each leaf has one value.
func (a *assembler) skipAbsent(n *node) bool {
	if a.pending[n.first][0].DefinitionLevel() >= n.MaxDefinitionLevel() {
		return false
	}
	for leaf := n.first; leaf < n.end; leaf++ {
		a.pending[leaf] = a.pending[leaf][1:]
	}
	return true
}

// field writes all that a node has within one value of its parent.
func (a *assembler) field(n *node) error {
	if !n.Repeated() {
		if a.skipAbsent(n) {
			a.out = append(a.out, "null"...)
			return nil
		}
		return a.value(n)
	}
	brackets := "{}"
	if !n.isEntry {
		brackets = "[]"
		a.openLists++
		defer func() { a.openLists-- }()
	}
	a.out = append(a.out, brackets[0])
	for more := !a.skipAbsent(n); more; {
		a.out = appendComma(a.out)
		if err := a.value(n); err != nil {
			return err
		}
		next := a.pending[n.first]
		more = len(next) > 0 && next[0].RepetitionLevel() == n.MaxRepetitionLevel()
	}
	a.out = append(a.out, brackets[1])
	return nil
}

// value writes one value of a node, which is not null.
func (a *assembler) value(n *node) error {
	switch {
	case n.convert != nil:
		return a.leaf(n)
	case n.isWrapper:
		return a.field(n.children[0])
	case n.isEntry:
		start := len(a.out)
		if err := a.field(n.children[0]); err != nil {
			return err
		}
		if a.out[start] != '"' {
			a.out = appendString(a.out[:start], string(a.out[start:]))
		}
		a.out = append(a.out, ':')
		return a.field(n.children[1])
	}
	a.out = append(a.out, '{')
	for _, child := range n.children {
		if a.openLists == 0 && !child.Repeated() && a.skipAbsent(child) { // in a list, nulls are part of the text
			continue
		}
		a.out = appendKey(a.out, child.key)
		if err := a.field(child); err != nil {
			return err
		}
	}
	a.out = append(a.out, '}')
	return nil
}

func (a *assembler) leaf(n *node) error {
	out, err := n.convert(a.out, a.pending[n.first][0])
	if err == errNaN {
		a.warn("column "+n.path, "column %q has NaN, which is taken for no value", n.path)
		out = append(a.out, "null"...)
	} else if err != nil {
		return fmt.Errorf("column %s: %w", n.path, err)
	}
	a.out, a.pending[n.first] = out, a.pending[n.first][1:]
	return nil
}
