// Package layers holds the tree to the import rules in docs/internals/architecture.md.
package layers

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/lanternwatch/shardlog/"

// layers lists the folders of internal, highest first. A folder may import its
// own packages and those of lower layers, but none of its own layer.
var layers = [][]string{
	{"tools"},
	{"launch"},
	{"node", "proxy"},
	{"api"},
	{"gateway", "operator"},
	{"httpserver"},
	{"alert", "export", "backup"},
	{"ingest", "query", "compactor", "retention", "web", "signin"},
	{"worker", "balance"},
	{"dataset"},
	{"control", "replay", "writer", "rollback"},
	{"log", "blob"},
	{"relational", "summary"},
	{"shard", "engine", "event"},
	{"sql", "block", "exact", "sketch", "quota", "rules"},
	{"admit"},
	{"clock", "flight", "pressure", "rpc", "certs", "disk", "cluster", "place"},
	{"idempotency", "topology"},
	{"base"},
}

// innerLayers orders the packages within a folder in the same way. The folder's own
// package is above them all, unless it is listed as ".".
var innerLayers = map[string][][]string{
	"tools":   {{"cli"}, {"filesource", "kafka"}, {"eventfile"}},
	"gateway": {{"elastic", "loki", "otlp", "pgwire", "prom"}, {"intake"}},
	"query": {
		{"fanout", "leaf", "passes", "spread"},
		{"views"},
		{"views/build", "views/policy"},
		{"views/saved"},
		{"views/state"},
		{"views/meta"},
		{"views/grid", "views/tally"},
		{"scan"},
		{"blockcache"},
		{"activity", "series"},
	},
	"sql":    {{"planner", "inspect"}, {"bind"}, {"legacy"}, {"parse", "functions"}, {"."}, {"automaton", "formatting", "jsontext", "zone"}},
	"engine": {{"topk"}, {"agg"}, {"dict"}, {"vector"}},
	"base": {
		{"access"},
		{"apierr", "codec", "elastic", "value"},
		{"numeric", "stall", "words"},
		{"beat", "crc32c", "drain", "duration", "grow", "inflate", "intern", "lazymap", "login", "logtypes", "memo", "pool", "prefetch", "simtime", "socket", "substring", "version", "wire"},
	},
}

// innerLayerOf returns false for a package that must be listed and is not.
func innerLayerOf(pkg string) (layer int, listed bool) {
	folder, inner, nested := strings.Cut(pkg, "/")
	if !nested {
		inner = "."
	}
	layer = slices.IndexFunc(innerLayers[folder], func(l []string) bool { return slices.Contains(l, inner) })
	return layer, layer >= 0 || !nested
}

// pure packages decide, and leave I/O to their callers.
var pure = []string{"shard", "rules", "sql", "sql/parse", "sql/functions", "sql/legacy", "sql/bind", "sql/planner", "sql/inspect", "engine", "engine/topk", "engine/agg", "engine/dict", "engine/vector", "relational", "relational/catalog", "summary", "block", "event", "event/otel", "event/lokipush", "event/samples", "query/series", "exact", "sketch", "idempotency", "base/value", "log/core", "compactor/plan", "rollback/plan"}

func layerOf(pkg string) (folder string, layer int) {
	folder, _, _ = strings.Cut(pkg, "/")
	return folder, slices.IndexFunc(layers, func(l []string) bool { return slices.Contains(l, folder) })
}

// objection says why the package in dir may not have an import, or nothing.
func objection(dir, imported string) string {
	from, fromInternal := strings.CutPrefix(dir, "internal/")
	to, toInternal := strings.CutPrefix(imported, module+"internal/")
	fromFolder, fromLayer := layerOf(from)
	toFolder, toLayer := layerOf(to)
	fromInner, fromListed := innerLayerOf(from)
	toInner, _ := innerLayerOf(to)
	layered := innerLayers[fromFolder] != nil
	switch {
	case strings.HasPrefix(dir+"/", "client/") && strings.HasPrefix(imported, module) && !strings.HasPrefix(imported, module+"client/"):
		return "the public client stands alone"
	case !fromInternal:
		return ""
	case fromLayer < 0:
		return "give its folder a layer, here and in docs/internals/architecture.md"
	case slices.Contains(pure, from) && (slices.Contains([]string{"os", "net", "net/http"}, imported) || toInternal && to == "rpc"):
		return "it must do no I/O"
	case fromFolder == "log" && toInternal && (toFolder == "shard" || toFolder == "block"):
		return "the log is handed its state machine, and knows nothing of blocks"
	case toInternal && strings.HasPrefix(to, "engine/") && fromFolder != "engine":
		return "the engine is used through its own package"
	case fromFolder == "engine" && slices.Contains([]string{"sql/parse", "sql/bind", "sql/planner"}, to):
		return "the engine runs typed plans, and makes none"
	case toInternal && toFolder != fromFolder && toLayer <= fromLayer:
		return "imports point down"
	case layered && !fromListed:
		return "give it a layer within its folder"
	case layered && toInternal && toFolder == fromFolder && toInner <= fromInner:
		return "imports point down within a folder too"
	}
	return ""
}

func TestImportsPointDown(t *testing.T) {
	root, seen := os.DirFS("../.."), 0
	check := func(file string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(file, ".go") || strings.HasSuffix(file, "_test.go") {
			return err
		}
		parsed, err := parser.ParseFile(token.NewFileSet(), path.Join("../..", file), nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		for _, spec := range parsed.Imports {
			seen++
			if why := objection(path.Dir(file), strings.Trim(spec.Path.Value, `"`)); why != "" {
				t.Errorf("%s imports %s: %s", file, spec.Path.Value, why)
			}
		}
		return nil
	}
	for _, top := range []string{"internal", "client"} {
		if err := fs.WalkDir(root, top, check); err != nil || seen == 0 {
			t.Fatalf("read %d imports: %v", seen, err)
		}
	}
}

func TestTheRulesObject(t *testing.T) {
	for dir, imported := range map[string]string{
		"internal/query/scan":       module + "internal/ingest",
		"internal/query/blockcache": module + "internal/query/scan",
		"internal/engine/vector":    module + "internal/engine/agg",
		"internal/query/views":      module + "internal/engine/dict",
		"internal/sql":              module + "internal/sql/parse",
		"internal/sql/functions":    module + "internal/sql/bind",
		"internal/sql/bind":         module + "internal/sql/planner",
		"internal/engine":           module + "internal/sql/planner",
		"internal/query/novel":      "fmt",
		"internal/blob":             module + "internal/replay",
		"internal/log/core":         module + "internal/shard",
		"internal/shard":            "os",
		"internal/ingest":           module + "internal/gateway/intake",
		"internal/node":             module + "internal/tools/eventfile",
		"internal/httpserver":       module + "internal/api",
		"internal/novel":            "fmt",
		"client":                    module + "internal/base/logtypes",
	} {
		if objection(dir, imported) == "" {
			t.Errorf("%s may import %s", dir, imported)
		}
	}
}
