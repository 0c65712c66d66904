// Package eventfile reads the files that people keep events in, and gives each event as a line of JSON
// that an ingest node will accept. What could be read in two ways is refused by name, or warned of.
// docs/reference/files.md is its contract.
package eventfile

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"github.com/lanternwatch/shardlog/internal/event"
)

// Options are the flags of `shardlog send` that say how to read a file. The zero value is the default.
type Options struct {
	Format     string   `short:"f" enum:"auto,csv,parquet,lines" default:"auto" help:"One of csv, parquet and lines, where each line is an event's body. By default, names with .csv and .tsv are CSV, and other formats are known by their content."`
	Encoding   string   `placeholder:"NAME" help:"The encoding of text that has no byte order mark, such as windows-1252. UTF-8 by default."`
	TimeField  []string `placeholder:"FIELD" help:"The field that has each event's time, in place of time, @timestamp and timestamp. Several are joined by spaces, as in Date,Time. With none, events get the time of arrival."`
	TimeFormat string   `placeholder:"FORMAT" help:"How times are written: unix, or as for strptime, such as '%d/%m/%Y %H:%M'."`
	Text       []string `placeholder:"COLUMN" help:"CSV columns that stay text, exactly as they are written."`
	Separator  string   `placeholder:"CHAR" help:"What separates a CSV's cells. By default, whichever of comma, semicolon, tab and | its first row has most of."`
	Quotes     string   `enum:"auto,csv,none" default:"auto" help:"What a quote at the start of a cell means. With csv it encloses the cell, and with none it is text, as in many TSVs. By default csv, but a file is refused if that would make rows into one cell."`
	Decimal    string   `enum:"auto,point,comma" default:"auto" help:"A CSV's decimal mark, point or comma. The other one groups thousands."`
	Columns    []string `placeholder:"NAME" xor:"names" help:"The names of a CSV's columns, if it has no row of names."`
	Header     bool     `xor:"names" help:"Take a CSV's first row for names, even if it looks like data or can't be told from it."`
	KeepTotals bool     `help:"Take a CSV's rows for events even if they look like the totals of others."`
}

func (o Options) formatOf(name string) string {
	if o.Format != "" && o.Format != "auto" {
		return o.Format
	}
	switch filepath.Ext(strings.TrimSuffix(strings.TrimSuffix(strings.ToLower(name), ".gz"), ".zst")) {
	case ".csv", ".tsv":
		return "csv"
	case ".parquet":
		return "parquet"
	}
	return "json"
}

// IsCSV reports whether a file of that name is read as CSV.
func (o Options) IsCSV(name string) bool { return o.formatOf(name) == "csv" }

// Typing returns the flags that settle the types of a CSV's columns.
func (o Options) Typing() (flags []string) {
	if o.Decimal == "point" || o.Decimal == "comma" {
		flags = append(flags, "--decimal="+o.Decimal)
	}
	for _, column := range o.Text {
		flags = append(flags, "--text="+column)
	}
	return flags
}

// Event is good only during the call that it is given to.
type Event struct {
	// JSON is one object, with no line end.
	JSON []byte
	// Raw is its content in a form that does not depend on the rest of the file, as a CSV's types do.
	// That of half a line begins that of the whole. Files' sources keep hashes of it, so it must not change.
	Raw []byte
	// NameBytes is how much of Raw is a CSV's names, which lead its first row.
	NameBytes int
	// BeginsBatch says that it must not share a batch with any event before it.
	BeginsBatch bool
}

// File is a regular file, which can be read any number of times, or a pipe, which can be read once.
type File struct {
	// Warn, if set, is told once of each choice that the user may not expect.
	Warn func(string)
	// Progress, if set, is given the bytes that the events come from. Parquet and Arrow files give it few.
	Progress io.Writer

	file    *os.File
	options Options
	regular bool
	size    int64
	times   *timeReader
	// columns are a regular CSV file's, once it has been surveyed.
	columns []column
	// checked is set once all of it has been read without a fault.
	checked bool
	// batchStarts has the numbers of the events that begin a batch.
	batchStarts map[int]bool
	warned      map[string]bool
}

// Open reads nothing yet. What is appended to a regular file from now on is left out.
func Open(file *os.File, options Options) (*File, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	f := &File{file: file, options: options, regular: info.Mode().IsRegular(), size: info.Size(), batchStarts: map[int]bool{}, warned: map[string]bool{}}
	if f.regular {
		// Standard input may be a file of which a script has read the start. Files under /proc claim to be empty.
		at, err := file.Seek(0, io.SeekCurrent)
		f.regular = err == nil && at == 0 && f.size > 0
	}
	f.times = newTimeReader(options, !f.regular, f.warn)
	return f, nil
}

// warn speaks once on each topic.
func (f *File) warn(topic, format string, args ...any) {
	if !f.warned[topic] && f.Warn != nil {
		f.Warn(fmt.Sprintf(format, args...))
	}
	f.warned[topic] = true
}

// Each gives emit the events in order, and stops at the first that is bad. Its errors,
// emit's too, say where in the file that was.
func (f *File) Each(emit func(Event) error) error {
	check := NewChecker()
	defer check.Close()
	f.times.dated, f.times.undated = 0, 0
	number := 0
	err := f.read(func(e Event) (err error) {
		number++
		if !f.checked || f.times.rewrote {
			e.JSON, err = f.times.resolve(e.JSON)
		}
		if err == nil && !f.checked {
			var v Verdict
			v, err = check.Event(e.JSON)
			if v.BeginsBatch {
				f.batchStarts[number] = true
			}
		}
		if err != nil {
			return err
		}
		e.BeginsBatch = f.batchStarts[number]
		return emit(e)
	})
	if err == nil {
		err = f.times.finish()
	}
	f.checked = f.checked || err == nil && f.regular
	return err
}

func (f *File) read(emit func(Event) error) error {
	in, err := f.open(f.Progress)
	if err != nil {
		return err
	}
	whole := func(json []byte) error { return emit(Event{JSON: json, Raw: json}) }
	format := f.options.formatOf(f.file.Name())
	switch {
	case format == "parquet" || format == "json" && begins(in, parquetMagic):
		return f.readParquet(whole)
	case begins(in, arrowStreamMagic) || begins(in, event.ArrowFileMagic):
		return f.readArrow(in, whole)
	}
	if err := refuseOtherFormats(in); err != nil {
		return err
	}
	text, err := decode(in, f.options.Encoding)
	switch {
	case err != nil:
		return err
	case format == "csv":
		return f.readCSV(text, emit)
	case format == "lines":
		return f.readLines(text, emit)
	}
	return readJSON(text, whole)
}

const bufferBytes = 256 << 10

// open returns the file from its start, decompressed. progress may be nil.
func (f *File) open(progress io.Writer) (*bufio.Reader, error) {
	var raw io.Reader = f.file
	if f.regular {
		raw = io.NewSectionReader(f.file, 0, f.size)
	}
	if progress != nil {
		raw = io.TeeReader(raw, progress)
	}
	return decompress(raw)
}

func decompress(raw io.Reader) (*bufio.Reader, error) {
	in := bufio.NewReaderSize(&steadyReader{from: raw}, bufferBytes)
	switch {
	case begins(in, gzipMagic):
		plain, err := gzip.NewReader(in)
		if err != nil {
			return nil, err
		}
		return decompress(plain)
	case begins(in, zstdMagic) || begins(in, pzstdMagic):
		plain, err := zstd.NewReader(in, zstd.WithDecoderConcurrency(1)) // with no goroutines, it needs no closing
		if err != nil {
			return nil, err
		}
		return decompress(plain)
	}
	return in, nil
}

// steadyReader repeats its first error, which bufio would tell only to the peek that met it.
type steadyReader struct {
	from io.Reader
	err  error
}

func (r *steadyReader) Read(p []byte) (n int, err error) {
	if r.err == nil {
		n, r.err = r.from.Read(p)
	}
	return n, r.err
}
