package cluster

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"
)

func TestReloaderParsesOnlyWhatChanged(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cluster.json")
	var r Reloader
	for _, f := range []*File{planned("a", "b", "c"), planned("a", "b", "d")} {
		if err := f.Save(path); err != nil {
			t.Fatal(err)
		}
		first, err := r.Load(path)
		if err != nil || !reflect.DeepEqual(first, f) {
			t.Fatalf("got %+v, %v", first, err)
		}
		if again, err := r.Load(path); again != first {
			t.Errorf("the same text was parsed again: %v", err)
		}
	}
	if err := os.WriteFile(path, []byte("{"), 0o600); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		if _, err := r.Load(path); err == nil {
			t.Error("a broken file was loaded")
		}
	}
}
