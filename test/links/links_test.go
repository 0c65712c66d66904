// Package links checks that every relative link and anchor in the Markdown
// resolves, in the repository and in a release archive.
package links

import (
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"os/exec"
	"path"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
	"unicode"

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"
)

const root = "../.."

func TestLinksResolveInTheRepository(t *testing.T) {
	t.Parallel()
	for _, link := range deadLinks(t, os.DirFS(root), listFiles(t, ".")) {
		t.Error(link)
	}
}

func TestLinksResolveInTheReleaseArchive(t *testing.T) {
	t.Parallel()
	contents, err := os.ReadFile(root + "/deploy/release-files")
	if err != nil {
		t.Fatal(err)
	}
	for _, link := range deadLinks(t, os.DirFS(root), listFiles(t, strings.Fields(string(contents))...)) {
		t.Errorf("%s (the archive has only deploy/release-files, and no source)", link)
	}
}

func TestDeadLinksAreFound(t *testing.T) {
	t.Parallel()
	tree := fstest.MapFS{
		"README.md": {Data: []byte("# Top\n\n" +
			"[a](#top) [b](docs) [c](docs/a.md#cant-use-erase_within) [d](docs/a.md#twice-1) [e](https://example.com/x) `[f](code)`\n\n" +
			"| [g](gone.md) | ![h](gone.png) |\n| --- | --- |\n| [i](docs/a.md#comment) | [j](unlisted.md) |\n")},
		"docs/a.md":   {Data: []byte("## Can't use `erase_within`?\n## Twice\n## Twice\n```sh\n# comment\n```\n[k](../README.md) [l](#top)\n")},
		"unlisted.md": {},
	}
	got := deadLinks(t, tree, []string{"README.md", "docs/a.md"})
	want := []string{"README.md: docs/a.md#comment", "README.md: gone.md", "README.md: gone.png", "README.md: unlisted.md", "docs/a.md: #top"}
	if !slices.Equal(got, want) {
		t.Errorf("dead links are %q, want %q", got, want)
	}
}

// listFiles lists the files under these paths that a commit of the whole work tree would have.
func listFiles(t *testing.T, paths ...string) []string {
	t.Helper()
	args := append([]string{"-C", root, "ls-files", "-z", "--cached", "--others", "--exclude-standard", "--"}, paths...)
	out, err := exec.Command("git", args...).Output()
	if err != nil {
		t.Fatalf("git ls-files: %v", err)
	}
	return slices.DeleteFunc(strings.Split(strings.TrimSuffix(string(out), "\x00"), "\x00"), func(name string) bool {
		_, err := os.Lstat(path.Join(root, name))
		return os.IsNotExist(err)
	})
}

// deadLinks returns the links in these files that lead to none of them, or to no heading.
func deadLinks(t *testing.T, tree fs.FS, files []string) (dead []string) {
	t.Helper()
	targets, links := map[string]bool{".": true}, map[string][]string{}
	for _, file := range files {
		for name := file; name != "."; name = path.Dir(name) {
			targets[name] = true
		}
		if path.Ext(file) != ".md" {
			continue
		}
		source, err := fs.ReadFile(tree, file)
		if err != nil {
			t.Fatal(err)
		}
		var anchors []string
		links[file], anchors = parse(source)
		for _, anchor := range anchors {
			targets[file+"#"+anchor] = true
		}
	}
	if len(links["README.md"]) == 0 {
		t.Fatal("found no README with links")
	}
	for file, destinations := range links {
		for _, destination := range destinations {
			if !resolves(file, destination, targets) {
				dead = append(dead, file+": "+destination)
			}
		}
	}
	slices.Sort(dead)
	return dead
}

func resolves(file, destination string, targets map[string]bool) bool {
	link, err := url.Parse(destination)
	if err != nil {
		return false
	}
	target := file
	if link.Path != "" {
		target = path.Join(path.Dir(file), link.Path)
	}
	if link.Fragment != "" {
		target += "#" + link.Fragment
	}
	return link.IsAbs() || targets[target]
}

func parse(source []byte) (links, anchors []string) {
	document := goldmark.New(goldmark.WithExtensions(extension.Table)).Parser().Parse(text.NewReader(source))
	seen := map[string]int{}
	walk(document, func(node ast.Node) {
		switch node := node.(type) {
		case *ast.Link:
			links = append(links, string(node.Destination))
		case *ast.Image:
			links = append(links, string(node.Destination))
		case *ast.Heading:
			anchor := anchorOf(node, source)
			earlier := seen[anchor]
			seen[anchor]++
			if earlier > 0 {
				anchor = fmt.Sprintf("%s-%d", anchor, earlier)
			}
			anchors = append(anchors, anchor)
		}
	})
	return links, anchors
}

// anchorOf follows GitHub's rule. goldmark's own ids differ from it, as in underscores.
func anchorOf(heading *ast.Heading, source []byte) string {
	var title []byte
	walk(heading, func(node ast.Node) {
		if words, ok := node.(*ast.Text); ok {
			title = append(title, words.Value(source)...)
		}
	})
	return strings.Map(func(r rune) rune {
		switch {
		case r == ' ':
			return '-'
		case r == '-' || r == '_' || unicode.IsLetter(r) || unicode.IsDigit(r):
			return unicode.ToLower(r)
		}
		return -1
	}, string(title))
}

func walk(node ast.Node, visit func(ast.Node)) {
	visit(node)
	for child := node.FirstChild(); child != nil; child = child.NextSibling() {
		walk(child, visit)
	}
}
