package eventfile

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"github.com/lanternwatch/shardlog/internal/block"
)

// IsOfSamples reports whether the file is an export that has nothing but samples. It warns of one that may have some.
func (f *File) IsOfSamples() bool {
	var footer *parquetFooter
	err := unpanic(func() (err error) {
		if f.regular {
			footer, _, err = readFooter(io.NewSectionReader(f.file, 0, f.size))
		}
		return err
	})
	if err != nil || footer == nil {
		return false // Each says what is wrong with it, if anything.
	}
	mark, _ := footer.lookup("shardlog.samples")
	_, isExport := footer.lookup("shardlog.positions")
	if isExport && mark != "true" && slices.ContainsFunc(footer.Schema, func(e format.SchemaElement) bool { return e.Name == block.NameLabel }) {
		f.warn("samples", "its rows are sent as plain events, which PromQL does not see, since it does not say that they are all samples. Export the samples alone, with this release")
	}
	return mark == "true"
}

// readParquet gives structs and maps as objects, and lists as arrays. It undoes the JSON text of an export's columns.
func (f *File) readParquet(emit func([]byte) error) error {
	if !f.regular {
		return errors.New("an empty file or a pipe cannot hold Parquet, which is read from its end: name a file")
	}
	file := io.NewSectionReader(f.file, 0, f.size)
	a := &assembler{warn: f.warn}
	var footer *parquetFooter
	var columns *parquet.Column
	err := unpanic(func() (err error) {
		footer, a.unplanned, err = readFooter(file)
		if err == nil {
			columns, err = footer.root()
		}
		return err
	})
	if err != nil {
		return err
	}
	if listed, ok := footer.lookup("shardlog.json_columns"); ok {
		_ = json.Unmarshal([]byte(listed), &a.asJSON) // or else they stay text
	}
	_, f.times.isExport = footer.lookup("shardlog.positions")
	root, err := a.plan(columns)
	if err != nil {
		return err
	}
	number := 1
	for _, group := range footer.RowGroups {
		err := a.eachRow(file, root, group, func(row []byte) error {
			err := emit(row)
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

func (a *assembler) eachRow(file *io.SectionReader, root *node, group rowGroup, visit func([]byte) error) error {
	if group.Rows == 0 {
		return nil // Its chunks need have no pages, nor offsets.
	}
	if len(group.Columns) != len(a.leaves) || len(a.leaves) == 0 || group.Rows < 0 {
		return errors.New("the Parquet file is damaged: a row group does not fit the schema")
	}
	chunks, rows := make([]*chunkReader, len(a.leaves)), make([][]parquet.Value, len(a.leaves))
	for i, leaf := range a.leaves {
		if err := checkCodec(group.Columns[i].Chunk.Codec); err != nil {
			return fmt.Errorf("column %s: %w", leaf.path, err)
		}
		chunks[i] = newChunkReader(file, leaf, group.Columns[i].Chunk)
	}
	assemble := func() (err error) {
		for i, chunk := range chunks {
			rows[i], err = chunk.appendRow(rows[i][:0])
			if err != nil {
				return chunk.leaf.unreadable(err)
			}
		}
		copy(a.pending, rows)
		a.out = a.out[:0]
		return a.value(root)
	}
	for range group.Rows {
		if err := unpanic(assemble); err != nil {
			return err
		}
		if err := visit(a.out); err != nil {
			return err
		}
	}
	for _, chunk := range chunks {
		if !chunk.isDone() {
			return chunk.leaf.unreadable(errors.New("it has more rows than its row group"))
		}
	}
	return nil
}

func (n *node) unreadable(err error) error {
	if _, ok := errors.AsType[unsupported](err); ok {
		return fmt.Errorf("column %s: %w", n.path, err)
	}
	return fmt.Errorf("the Parquet file is damaged in column %s: %w", n.path, err)
}

// node is a part of a Parquet schema.
type node struct {
	*parquet.Column
	stated   format.SchemaElement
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
	unplanned []statedColumn
	leaves    []*node
	warn      func(topic, format string, args ...any)
	// pending has each leaf's values that are still to be written in this row.
	pending [][]parquet.Value
	out     []byte
	// openLists counts the arrays that are being written.
	openLists int
}

// plan refuses a file before anything is sent, if a column's values could not be kept.
func (a *assembler) plan(c *parquet.Column) (*node, error) {
	stated := a.unplanned[0]
	a.unplanned = a.unplanned[1:]
	n := &node{Column: c, stated: stated.SchemaElement, path: strings.Join(c.Path(), "."), key: keyOf(c.Name()), first: len(a.pending)}
	if _, isVariant := stated.LogicalType.Value.(*format.VariantType); isVariant {
		return nil, fmt.Errorf("column %s has a type that events lack (VARIANT): cast it to text", n.path)
	}
	if stated.hasUnknownType {
		a.warn("type "+n.path, "column %q has a type that is not known here, so its values are saved as they are stored", n.path)
	}
	if c.Leaf() {
		a.pending, a.leaves = append(a.pending, nil), append(a.leaves, n)
		n.convert = converterFor(n.path, c.Type(), n.stated)
		switch isFixed := stated.Type.V == format.FixedLenByteArray; {
		case slices.Contains(a.asJSON, n.path):
			n.convert = appendRaw
		case n.convert == nil:
			return nil, fmt.Errorf("column %s has a type that events lack (%.60v, stored as %v): cast it to text", n.path, c.Type(), stated.Type.V)
		case annotationOf(c.Type()) == nil && stated.LogicalType.Value == nil && (isFixed || stated.Type.V == format.ByteArray):
			warnOfBytes(a.warn, n.path, isFixed)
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
