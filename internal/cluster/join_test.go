package cluster

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestAnAddedRoleTakesFreePorts(t *testing.T) {
	f := planned("a", "b", "c")
	first := f.Joiners("d", "", []Role{Blob}, "/data", 7401)
	if _, err := f.List(first); err != nil {
		t.Fatal(err)
	}
	got := f.Joiners("d", "", []Role{Log, Blob}, "/data", 7401)
	if got[0].RPC == first[0].RPC || got[0].HTTP == first[0].HTTP || got[0].RPC == got[0].HTTP || got[1] != first[0] {
		t.Errorf("beside %+v they are %+v", first, got)
	}
}

func TestRootLeavesTheFileToItsOwner(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it needs root")
	}
	const service = 65534
	f, path := planned("a", "b", "c"), filepath.Join(t.TempDir(), "cluster.json")
	if err := f.Save(path); err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(os.Chown(path, service, service), os.Chmod(path, 0o400)); err != nil {
		t.Fatal(err)
	}
	if _, err := ListIn(path, f.Joiners("d", "", []Role{Blob}, "/data", 7401)); err != nil {
		t.Fatal(err)
	}
	for name, mode := range map[string]os.FileMode{path: 0o400, path + ".lock": 0o600} {
		if info, err := os.Stat(name); err != nil || info.Sys().(*syscall.Stat_t).Uid != service || info.Mode() != mode {
			t.Errorf("%s has another owner or mode (%v)", name, err)
		}
	}
}
