package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob/checksum"
	"github.com/lanternwatch/shardlog/internal/blob/placement"
	"github.com/lanternwatch/shardlog/internal/blob/volume"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// measureVolume stores copies of one byte under real names.
func measureVolume(parent string, copies int, ownFiles bool) error {
	path, err := os.MkdirTemp(parent, "shardlog-history-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(path)
	var cfg volume.Config
	cfg.Dir, err = disk.OpenDir(path)
	if err != nil {
		return err
	}
	if ownFiles {
		cfg.LargeBytes = 1
	}
	fmt.Printf("A blob node with %d copies (a file each: %v)\n", copies, ownFiles)
	if err := fillVolume(cfg, copies); err != nil {
		return err
	}

	var v *volume.Volume
	before := heapMB()
	if err := timed("start, from the page cache", 1, func() (err error) { v, err = volume.Open(cfg, logger); return err }); err != nil {
		return err
	}
	defer v.Close()
	if found := v.Stats().Copies; found != copies {
		return fmt.Errorf("%d copies came back", found)
	}
	show("heap", heapMB()-before, "MB")
	var groups placement.Set
	groups.Add(0)
	return timed("list one group, as a repair does", 5, func() error { v.Select(&groups, "", "", copies); return nil })
}

func fillVolume(cfg volume.Config, copies int) error {
	v, err := volume.Open(cfg, logger)
	if err != nil {
		return err
	}
	for done := 0; done < copies; {
		batch := make([]volume.Object, min(10_000, copies-done))
		for i := range batch {
			name := randomBlob(logtypes.TimeOf(time.Now())).Name(logtypes.Shard(rand.N(16384)))
			batch[i] = volume.Object{Name: name, Span: checksum.Seal(name, []byte{1})}
		}
		v.PutAll(batch)
		for _, o := range batch {
			if o.Err != nil {
				return o.Err
			}
		}
		done += len(batch)
	}
	return v.Close()
}

func randomBlob(at logtypes.Time) shard.BlobID {
	b := shard.BlobID{Era: shard.EraOf(at)}
	for i := range b.Unique {
		b.Unique[i] = byte(rand.Uint32())
	}
	return b
}
