package layers

import (
	"crypto/sha256"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

const pinsFile = "testdata/formats.txt"

// Builds of one cluster version must agree on every message and stored form, and no test within one tree can
// see them disagree. So the code that lays them out is pinned, and a change to it has to be meant.
func TestFormatsChangeOnlyOnPurpose(t *testing.T) {
	now := pinsOf(t, os.DirFS("../../internal"))
	if os.Getenv("SHARDLOG_PIN_FORMATS") != "" {
		if err := os.WriteFile(pinsFile, []byte(strings.Join(now, "")), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	text, err := os.ReadFile(pinsFile)
	if err != nil {
		t.Fatal(err)
	}
	if pinned := slices.Collect(strings.Lines(string(text))); lacking(now, pinned)+lacking(pinned, now) != "" {
		t.Errorf(`code that lays out a message or a stored form has changed.
Pinned:
%sNow:
%s1. If the last release could misread the new bytes, write them only once the next cluster version is active,
   and go on reading the old ones: see "Changing a stored format" in docs/internals/formats.md.
2. Then run this, also after a conflict in %s, and commit that file:
   SHARDLOG_PIN_FORMATS=1 go test ./test/layers -count=1`, lacking(now, pinned), lacking(pinned, now), pinsFile)
	}
}

func TestPinsFollowLayoutsAndNothingElse(t *testing.T) {
	const source = `package p
import "` + module + `internal/base/wire"
const (first kind = iota; second)
const methodGet = "p.get"
const tagAge codec.Tag = 7
const patience = 5
type note struct{ Text string ` + "`json:\"text\"`" + ` }
func (m *msg) encode(dst []byte) []byte { count(1); return wire.AppendUint32(dst, m.a) }
func (m *msg) decode(b []byte) { r := wire.NewReader(b); m.b = r.Uint64() }
func (m *msg) code(c *codec.Codec) { c.Flag(&m.c); m.inner.code(c) }
`
	pins := func(text string) []string { return pinsOf(t, fstest.MapFS{"control/p.go": {Data: []byte(text)}}) }
	for _, c := range []struct {
		from, to string
		shows    bool
	}{
		{"AppendUint32", "AppendUvarint", true}, {"m.a", "m.z", true}, {"r.Uint64", "r.Uvarint", true}, {"; m.inner.code(c)", "", true},
		{"; second", "; between; second", true}, {"p.get", "p.fetch", true}, {"= 7", "= 8", true}, {`"text"`, `"words"`, true},
		{"count(1)", "count(2)", false}, {"= 5", "= 6", false},
	} {
		if shows := !slices.Equal(pins(source), pins(strings.Replace(source, c.from, c.to, 1))); shows != c.shows {
			t.Errorf("%q in place of %q changes the pins: %v", c.to, c.from, shows)
		}
	}
}

// lacking returns those of the wanted lines that are not there.
func lacking(there, wanted []string) string {
	return strings.Join(slices.DeleteFunc(slices.Clone(wanted), func(line string) bool { return slices.Contains(there, line) }), "")
}

var (
	coderPackage = regexp.MustCompile(`^\*?(wire|codec|binary)\.`)
	rpcMethod    = regexp.MustCompile(`^[mM]ethod[A-Z]`)
	// unpinned matches tests, the formats of users and of other programs, and bytes that never leave a process.
	unpinned = regexp.MustCompile(`_test\.go$|\.pb\.go$|^(api|gateway|httpserver|operator|tools/(cli|eventfile)|alert|web|signin|event|base/(inflate|intern|substring))/`)
)

// pinsOf returns a sorted line for each declaration that has a part in a format.
func pinsOf(t *testing.T, tree fs.FS) (pins []string) {
	err := fs.WalkDir(tree, ".", skippingForeignCode(func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, ".go") || unpinned.MatchString(name) {
			return err
		}
		text, err := fs.ReadFile(tree, name)
		if err != nil {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, text, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		pin := func(declared string, layout []string) {
			if len(layout) > 0 {
				pins = append(pins, fmt.Sprintf("%s %s %.4x\n", path.Dir(name), declared, sha256.Sum256([]byte(strings.Join(layout, "\n")))))
			}
		}
		codes := strings.Contains(string(text), `/base/wire"`) || strings.Contains(string(text), `/base/codec"`)
		for node := range ast.Preorder(file) {
			switch d := node.(type) {
			case *ast.FuncDecl:
				pin(nameOf(d), codingCalls(d))
			case *ast.TypeSpec:
				pin(d.Name.Name, jsonFields(d))
			case *ast.GenDecl:
				if d.Tok == token.CONST {
					pinConstants(d, codes, pin)
				}
			}
		}
		return nil
	}))
	if err != nil {
		t.Fatal(err)
	}
	slices.Sort(pins)
	return pins
}

func nameOf(f *ast.FuncDecl) string {
	if f.Recv == nil {
		return f.Name.Name
	}
	return strings.TrimPrefix(types.ExprString(f.Recv.List[0].Type), "*") + "." + f.Name.Name
}

// codingCalls returns a function's calls to the coder packages, and those that use or pass on one of their readers or codecs.
func codingCalls(f *ast.FuncDecl) (calls []string) {
	coders := map[string]bool{}
	isCoder := func(e ast.Expr) bool { return coders[strings.TrimPrefix(types.ExprString(e), "&")] }
	for node := range ast.Preorder(f) {
		switch n := node.(type) {
		case *ast.Field:
			for _, name := range n.Names {
				coders[name.Name] = coders[name.Name] || coderPackage.MatchString(types.ExprString(n.Type))
			}
		case *ast.AssignStmt:
			for i, value := range n.Rhs {
				if text := types.ExprString(value); strings.Contains(text, "wire.NewReader(") || strings.Contains(text, "codec.Decoder(") {
					coders[types.ExprString(n.Lhs[i])] = true
				}
			}
		case *ast.CallExpr:
			method, isMethod := n.Fun.(*ast.SelectorExpr)
			if coderPackage.MatchString(types.ExprString(n.Fun)) || isMethod && isCoder(method.X) || slices.ContainsFunc(n.Args, isCoder) {
				calls = append(calls, types.ExprString(n))
			}
		}
	}
	return calls
}

func jsonFields(spec *ast.TypeSpec) (fields []string) {
	for node := range ast.Preorder(spec) {
		if f, ok := node.(*ast.Field); ok && f.Tag != nil && strings.Contains(f.Tag.Value, `json:"`) {
			fields = append(fields, types.ExprString(f.Type)+f.Tag.Value)
		}
	}
	return fields
}

// pinConstants pins sections' tags, the names of calls between nodes, and the enumerations of a file that codes.
func pinConstants(block *ast.GenDecl, codes bool, pin func(name string, layout []string)) {
	var stated *ast.ValueSpec
	for place, spec := range block.Specs {
		constants := spec.(*ast.ValueSpec)
		if constants.Values != nil {
			stated = constants
		}
		for i, name := range constants.Names {
			value := types.ExprString(stated.Values[i])
			enumerated := strings.Contains(value, "iota")
			if enumerated {
				value += fmt.Sprint(" at ", place)
			}
			if enumerated && codes || rpcMethod.MatchString(name.Name) || stated.Type != nil && coderPackage.MatchString(types.ExprString(stated.Type)) {
				pin(name.Name, []string{value})
			}
		}
	}
}
