package wal

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/test/fixture"
)

// This covers batches and their framing. The bodies that the log's core writes are in test/stored.
func TestStoredLogOfVersion1(t *testing.T) {
	var records []string
	for i := range 12 {
		records = append(records, fmt.Sprintf("record %d", i))
	}
	path := fixture.Dir(t, "v1", func(path string) {
		dir, err := disk.OpenDir(path)
		must(t, err)
		l, _ := open(t, dir)
		for batch := range slices.Chunk(records, 2) {
			add(l, batch...)
			commit(t, l)
		}
		must(t, l.Close())
	})
	dir, err := disk.OpenDir(path)
	must(t, err)
	l, f := open(t, dir)
	defer l.Close()
	if f.sawDamage() || !slices.Equal(f.records, records) {
		t.Fatalf("found %+v", f)
	}
}
