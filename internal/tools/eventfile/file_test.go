package eventfile

import (
	"archive/tar"
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/text/encoding/unicode"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/event"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func open(t testing.TB, name, content string, o Options) *File {
	path := filepath.Join(t.TempDir(), name)
	must(0, os.WriteFile(path, []byte(content), 0o600))
	file := must(os.Open(path))
	t.Cleanup(func() { file.Close() })
	return must(Open(file, o))
}

func eventsOf(f *File) (string, error) {
	var events []string
	err := f.Each(func(e Event) error {
		events = append(events, string(e.JSON))
		return nil
	})
	return strings.Join(events, " "), err
}

// sample is a file, and its events or a part of its refusal. A warning must be expected, in part.
type sample struct {
	content          string
	options          Options
	events           string
	warning, refusal string
}

func try(t *testing.T, name string, samples map[string]sample) {
	for title, s := range samples {
		t.Run(title, func(t *testing.T) {
			f, warnings := open(t, name, s.content, s.options), ""
			f.Warn = func(w string) { warnings += w + "\n" }
			got, err := eventsOf(f)
			if s.refusal != "" {
				if err == nil || !strings.Contains(err.Error(), s.refusal) {
					t.Fatalf("got %s, %v; want the refusal %q", got, err, s.refusal)
				}
				return
			}
			if err != nil || got != s.events {
				t.Errorf("got %s, %v\nwant %s", got, err, s.events)
			}
			if again, err := eventsOf(f); again != got {
				t.Errorf("the second pass gave %s, %v", again, err)
			}
			if s.warning == "" && warnings != "" || s.warning != "" && strings.Count(warnings, s.warning) != 1 {
				t.Errorf("got the warnings %q, want %q once", warnings, s.warning)
			}
		})
	}
}

func utf16(text string, mark unicode.BOMPolicy) string {
	return must(unicode.UTF16(unicode.LittleEndian, mark).NewEncoder().String(text))
}

func gzipped(text string) string {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	must(w.Write([]byte(text)))
	must(0, w.Close())
	return packed.String()
}

func TestJSON(t *testing.T) {
	const two, lines = `{"a":1} {"a":2}`, "{\"a\":1}\n{\"a\":2}\n"
	try(t, "in.json", map[string]sample{
		"empty":               {},
		"blank lines":         {content: "\n{\"a\":1}\r\n\n  \n{\"a\":2}", events: two},
		"CR":                  {content: "{\"a\":1}\r{\"a\":2}\r", events: two},
		"one line":            {content: "{\"a\":1}{\"a\":2}\n", events: two},
		"indented":            {content: "{\n\"a\":1\n}\n{\"a\":2}", events: two},
		"arrays":              {content: ` [{"a":1},{"a":2}] [{}] `, events: two + " {}"},
		"marks":               {content: "\uFEFF{\"a\":1}\n\uFEFF{\"a\":2}", events: two},
		"UTF-16":              {content: utf16(lines, unicode.UseBOM), events: two},
		"gzip":                {content: gzipped("\uFEFF" + lines), events: two},
		"zstd":                {content: string(must(zstd.NewWriter(nil)).EncodeAll([]byte(lines), nil)), events: two},
		"bare UTF-16":         {content: utf16(lines, unicode.IgnoreBOM), refusal: "UTF-16"},
		"Latin-1":             {content: "{}\n{\"a\":\"\xfc\"}", refusal: "line 2: the text is not UTF-8: name its encoding"},
		"CSV":                 {content: "a,b\n1,2\n", refusal: "--format csv"},
		"a workbook":          {content: "PK\x03\x04", refusal: "save it as CSV"},
		"a bad line":          {content: "\n\n{}\n\n{\"a\":NaN}", refusal: "line 5: NaN"},
		"a bad first line":    {content: `{"a":NaN}`, refusal: "line 1: NaN"},
		"a bad item":          {content: "\n[\n{},\n\n{\"a\":1,\n\"a\":2}]", refusal: `line 5: the name "a" is given twice`},
		"a bad comma":         {content: "[\n{},\n{\"a\":1,\n\"b\":2,\n}]", refusal: "line 5: invalid JSON"},
		"two on a later line": {content: "{}\n{}{}", options: Options{TimeField: []string{"none"}}, refusal: "line 2: more follows"},
		"no object":           {content: `[1]`, refusal: "expected an object"},
		// A file that is cut short must never pass for a whole one.
		"cut after an item":  {content: `[{"a":1}`, refusal: "ends inside an array"},
		"cut after a comma":  {content: `[{"a":1},`, refusal: "ends inside an array"},
		"cut in an object":   {content: "{\n}\n{\"a\"", refusal: "unexpected EOF"},
		"cut gzip":           {content: gzipped(lines)[:len(gzipped(lines))-9], refusal: "unexpected EOF"},
		"array, then object": {content: `[{}] {}`, refusal: "only another array"},
	})
}

func TestLines(t *testing.T) {
	lines := Options{Format: "lines"}
	try(t, "in.log", map[string]sample{
		"plain":    {content: "\uFEFFone \"1\"\r\n\n 5%\r9%", options: lines, events: `{"body":"one \"1\""} {"body":" 5%\u000d9%"}`},
		"Latin-1":  {content: "a\nM\xfcller", options: lines, refusal: "line 2: the text is not UTF-8"},
		"named":    {content: "M\xfcller", options: Options{Format: "lines", Encoding: "latin1"}, events: `{"body":"Müller"}`},
		"only CRs": {content: "one\rtwo\r", options: lines, refusal: "CRs and no LF"},
		"unknown":  {content: "a", options: Options{Format: "lines", Encoding: "morse"}, refusal: `"morse" is not known`},
	})
}

func TestAFileMayHaveMoreNamesThanABatch(t *testing.T) {
	var content strings.Builder
	for i := range 10_000 {
		fmt.Fprintf(&content, "{\"%d\":1}\n", i)
	}
	f := open(t, "in.json", content.String(), Options{})
	for pass := range 2 {
		batches := [][]byte{nil}
		must(0, f.Each(func(e Event) error {
			if e.BeginsBatch {
				batches = append(batches, nil)
			}
			batches[len(batches)-1] = fmt.Appendf(batches[len(batches)-1], "%s\n", e.JSON)
			return nil
		}))
		for _, batch := range batches {
			if err := event.Parse(new(block.Builder), event.Body{Data: batch}); err != nil || len(batches) != 2 {
				t.Errorf("pass %d gave %d batches: %v", pass, len(batches), err)
			}
		}
	}
}

func TestTheWidestEventHasRoomForItsTime(t *testing.T) {
	line := `{"time":"2026-01-05T09:00:00Z"`
	for i := range event.MaxEventFields {
		line += fmt.Sprintf(`,"f%d":1`, i)
	}
	try(t, "in.json", map[string]sample{
		"at the limit": {content: line + "}\n" + line + "}", events: line + "} " + line + "}"},
		"past it":      {content: line + `,"more":1}`, refusal: "may have 1024"},
	})
}

func TestWhatIsAppendedAfterOpeningIsLeftOut(t *testing.T) {
	f := open(t, "in.csv", "n\n1\n", Options{})
	must(0, os.WriteFile(f.file.Name(), []byte("n\n1\nx\n"), 0o600))
	if got, err := eventsOf(f); got != `{"n":1}` || err != nil {
		t.Errorf("got %s, %v", got, err)
	}
}

func TestArchivesAreNotReadAsText(t *testing.T) {
	var archive bytes.Buffer
	w := tar.NewWriter(&archive)
	must(0, w.WriteHeader(&tar.Header{Name: "app.log", Size: 2}))
	must(w.Write([]byte("a\n")))
	must(0, w.Close())
	lines := Options{Format: "lines", Encoding: "latin1"}
	try(t, "old", map[string]sample{
		"tar":   {content: gzipped(archive.String()), options: lines, refusal: "tar archive"},
		"xz":    {content: "\xfd7zXZ\x00\x00\x04", options: lines, refusal: "with xz"},
		"bzip2": {content: "BZh91AY&SY\x01", options: lines, refusal: "with bzip2"},
		"text":  {content: "BZh9", options: lines, events: `{"body":"BZh9"}`},
		"pzstd": {content: pzstdMagic + "\x00\x00\x00\x00" + string(must(zstd.NewWriter(nil)).EncodeAll([]byte("a\n"), nil)), options: lines, events: `{"body":"a"}`},
	})
}
