// Package catalog is PostgreSQL's system catalog, pg_catalog and
// information_schema, as it would be for a database that held one tenant's
// datasets as tables. Clients read it with ordinary SQL. Most of its tables are
// empty, since there are no indexes, constraints or triggers. It does no I/O.
package catalog

import (
	_ "embed"
	"fmt"
	"hash/fnv"
	"strconv"
	"strings"
	"sync"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// The schemas.
const (
	Public      = "public"
	System      = "pg_catalog"
	Information = "information_schema"
)

// ServerVersion is the version of PostgreSQL that clients are told of.
const ServerVersion, ServerVersionNumber = "16.0 (Shardlog)", "160000"

// Table is one of the catalog's tables.
type Table struct {
	Schema, Name string
	Columns      []Column
	oid          int64
	columnNumber map[string]int
}

// Column is a column of a Table.
type Column struct {
	Name string
	// Type is the name by which to cast to its type, or to that of its elements.
	Type  string
	Array bool
	// NamesProcedure is set for a regproc, which is shown as a name, and is an OID beside a number.
	NamesProcedure bool
	initial        value.Value // what a row has unless it says otherwise
}

// Database is what the catalog describes. Its functions report a failure by panicking.
type Database struct {
	User     string
	Settings map[string]string
	// ProcessID is that of the session, or 0 if there is none.
	ProcessID int64
	// Datasets returns the datasets' names, sorted, and Describe tells of one.
	Datasets func() []string
	Describe func(name string) *Dataset
}

// Dataset is what a dataset holds.
type Dataset struct {
	// Fields leaves out time. A field of several types has TypeAny.
	Fields              map[string]value.Type
	Shards              int
	Blocks, Rows, Bytes int64
	// FieldsTruncated says that a shard has more fields than it lists, so Fields may lack names and types.
	FieldsTruncated bool
}

//go:embed tables.txt
var definitions string

var columnTypes = map[string]Column{
	"b": {Type: "bool", initial: value.Bool(false)}, "i": {Type: "int8", initial: value.Int(0)}, "n": {Type: "float8", initial: value.Int(0)},
	"s": {Type: "text", initial: value.String("")}, "t": {Type: "timestamptz"}, "a": {Type: "text", Array: true}, "v": {Type: "int8", Array: true},
	"p": {Type: "text", NamesProcedure: true, initial: value.String("-")},
}

var tables = sync.OnceValue(func() (all []*Table) {
	for line := range strings.Lines(definitions) {
		if strings.HasPrefix(line, "#") {
			continue
		}
		words := strings.Fields(line)
		t := &Table{columnNumber: map[string]int{}}
		t.Schema, t.Name, _ = strings.Cut(words[0], ".")
		t.oid, _ = strconv.ParseInt(words[1], 10, 64)
		for i, word := range words[2:] {
			name, code, _ := strings.Cut(word, ":")
			column := columnTypes[strings.ToLower(code)]
			column.Name = name
			if code == strings.ToLower(code) {
				column.initial = value.Null
			}
			t.Columns, t.columnNumber[name] = append(t.Columns, column), i
		}
		all = append(all, t)
	}
	return all
})

// Find returns a table, or nil. With no schema it looks in pg_catalog.
func Find(schema, name string) *Table {
	if schema == "" && strings.HasPrefix(name, "pg_") {
		schema = System
	}
	if schema != System && schema != Information {
		return nil
	}
	for _, t := range tables() {
		if t.Schema == schema && t.Name == name {
			return t
		}
	}
	return nil
}

// record is a row by the names of its columns. A value is a bool, an int, an int64, a string or nil.
type record = map[string]any

// lister gives a table's rows to a reader.
type lister struct {
	*Database
	table  *Table
	row    []value.Value
	wanted func([]value.Value) bool
	yield  func([]value.Value) bool
	done   bool
}

// IdentifiesDataset reports whether a column has the same value in all rows about one dataset.
func (t *Table) IdentifiesDataset(column string) bool {
	switch column {
	case "attrelid", "table_schema", "table_name", "relid", "relname", "oid", "name":
		return true
	}
	return false
}

// Rows yields the table's rows, each in the same slice. Describing a dataset takes
// a read of all its shards, so it first offers wanted a row that has only the
// columns for which IdentifiesDataset holds, and skips the dataset if that says no.
func (t *Table) Rows(db *Database, wanted, yield func([]value.Value) bool) {
	if list := contents[t.Name]; list != nil {
		list(&lister{Database: db, table: t, row: make([]value.Value, len(t.Columns)), wanted: wanted, yield: yield})
	}
}

func (l *lister) fill(records ...record) []value.Value {
	for i, column := range l.table.Columns {
		l.row[i] = column.initial
	}
	for _, r := range records {
		for name, v := range r {
			i, known := l.table.columnNumber[name]
			if !known {
				panic(fmt.Sprintf("catalog: %s has no column %s", l.table.Name, name))
			}
			l.row[i] = valueOf(v)
		}
	}
	return l.row
}

// add yields one row, made of all the records.
func (l *lister) add(records ...record) { l.done = l.done || !l.yield(l.fill(records...)) }

func (l *lister) wants(identity record) bool { return !l.done && l.wanted(l.fill(identity)) }

func valueOf(v any) value.Value {
	switch v := v.(type) {
	case bool:
		return value.Bool(v)
	case int:
		return value.Int(int64(v))
	case int64:
		return value.Int(v)
	case string:
		return value.String(v)
	}
	return value.Null
}

// relation is a dataset, or one of the catalog's own tables.
type relation struct {
	schema, name string
	oid          int64
	system       *Table
}

// firstUserOID is where PostgreSQL's own OIDs end.
const firstUserOID = 16384

// datasets gives each an OID from its name, so that all nodes agree and a client can use it in its next statement.
func (l *lister) datasets() (all []relation) {
	taken := map[int64]bool{}
	for _, name := range l.Datasets() {
		hash := fnv.New32a()
		hash.Write([]byte(name))
		oid := firstUserOID + int64(hash.Sum32()>>2)
		for taken[oid] {
			oid++
		}
		taken[oid], all = true, append(all, relation{schema: Public, name: name, oid: oid})
	}
	return all
}

func (l *lister) relations() []relation {
	all := l.datasets()
	for _, t := range tables() {
		all = append(all, relation{t.Schema, t.Name, t.oid, t})
	}
	return all
}
