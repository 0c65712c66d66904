package cli

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"unicode/utf16"
)

func folderOf(t *testing.T, files map[string]string) string {
	dir := t.TempDir()
	for name, text := range files {
		path := filepath.Join(dir, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return dir
}

func TestAFolderAsPeopleKeepIt(t *testing.T) {
	wide, _ := binary.Append(nil, binary.LittleEndian, utf16.Encode([]rune("\ufeffrules: [{name: c, sql: é}]")))
	dir := folderOf(t, map[string]string{
		"a.yaml": "\ufeffrules:\r\n- name: a\r\n  sql: |-\r\n    é\r\n---\r\n", "team/B.YML": "rules: [{name: b, sql: é}]", "wide.yaml": string(wide),
		"empty.yaml": "", "README.md": "# Rules", "a.yaml~": "rules: [{name: a}]", ".github/ci.yaml": "on: push", "._a.yaml": "\x00\x05",
	})
	if err := os.Symlink(folderOf(t, map[string]string{"d.yaml": "rules: [{name: d, sql: é}]"}), filepath.Join(dir, "zlinked")); err != nil {
		t.Fatal(err)
	}
	files, err := readFolder(dir)
	if err != nil {
		t.Fatal(err)
	}
	got := ""
	for _, rule := range files.rules {
		got += rule.Name + rule.SQL
	}
	if got != "aébécédé" || len(files.paths) != 1 {
		t.Errorf("got %q, and the kinds %v", got, files.paths)
	}
}

func TestFaultsInAFolder(t *testing.T) {
	t.Setenv("EMPTY", "")
	for text, want := range map[string]string{
		"targets: [{name: t}]":             "a.yaml and ",
		"target: []":                       "field target not found",
		"targets: [{name: u, header: {}}]": "field header not found",
		"rules: [{name: r, notify: [{type: webhook, uri: x}]}]":    "field uri not found",
		"datasets: [{name: d, retension: 1d}]":                     "field retension not found",
		"dashboards: [{panels: []}]":                               "dashboard 1 has no name",
		"rules:\n\t- name: r":                                      "indent with spaces",
		"rules:\n- name:\u00a0r\n  sql: x":                         "no-break space",
		"targets: [{name: u, headers: SECRET}]":                    "line 1: cannot unmarshal !!str into map",
		"targets: [{name: u, url: '${EMPTY}'}]":                    "${EMPTY}, which is not set",
		"targets: [{name: u, url: '${A:-SECRET}'}]":                "not written as ${NAME}",
		"targets: [{name: u, headers: {A: 'Bearer $SECRET_KEY'}}]": "not written as ${NAME}",
	} {
		files, err := readFolder(folderOf(t, map[string]string{"a.yaml": "targets: [{name: t}]", "b.yaml": text}))
		if err == nil {
			err = files.expandVariables()
		}
		if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "SECRET") {
			t.Errorf("%s: got %v, want %s", text, err, want)
		}
	}
}
