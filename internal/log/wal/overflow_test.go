package wal

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/disk"
)

const testReserveBytes = 32 * disk.PageBytes

func openOverflowing(t *testing.T, dir *disk.Fake) (*Overflow, *Log, *found) {
	t.Helper()
	o, err := OpenOverflow(dir)
	must(t, err)
	if !o.HasReserve() {
		f, err := o.Reserve()
		must(t, err)
		must(t, f.Reserve(testReserveBytes))
		must(t, f.Sync())
	}
	f := &found{}
	l, err := Open(Options{Dir: o, SegmentBytes: 20_000}, f)
	must(t, err)
	return o, l, f
}

// The disk fills and empties at random, files are dropped, and the power fails before each operation in turn.
func TestALogThatOverflowsSurvivesEveryPowerCut(t *testing.T) {
	for seed := range uint64(20) {
		dir, rng := newDisk(seed), rand.New(rand.NewPCG(seed, 1))
		_, l, _ := openOverflowing(t, dir)
		var acknowledged []string
		var refs []Ref
		var writing string
		check := func(disk.Op, string) error {
			_, _, f := openOverflowing(t, dir.Crash())
			if n := len(f.records); n > 0 && f.records[n-1] == writing {
				f.records = f.records[:n-1]
			}
			if f.sawDamage() || !slices.Equal(f.records[max(0, len(f.records)-len(acknowledged)):], acknowledged) {
				t.Fatalf("seed %d: found %d records of %d, and damage: %v", seed, len(f.records), len(acknowledged), f.sawDamage())
			}
			return nil
		}
		for i := range 30 {
			dir.SetCapacity([]int64{0, 0, dir.Used() + 5000, 1 << 30}[rng.IntN(4)])
			for len(refs) > 0 && refs[0].Segment+1 < l.Segment() {
				acknowledged, refs = acknowledged[1:], refs[1:]
			}
			l.DropBefore(max(l.Segment(), 1) - 1)
			writing = fmt.Sprint(i, strings.Repeat("x", rng.IntN(9000)))
			ref := add(l, writing)[0]
			dir.SetHook(check)
			commit(t, l)
			dir.SetHook(nil)
			acknowledged, refs, writing = append(acknowledged, writing), append(refs, ref), ""
			must(t, check("", ""))
			if body, err := ReadRecord(l.dir, ref); err != nil || string(body) != acknowledged[len(acknowledged)-1] {
				t.Fatalf("seed %d: record %d reads back wrong: %v", seed, i, err)
			}
		}
	}
}

func TestADroppedFileLeavesNothingInTheReserve(t *testing.T) {
	dir := newDisk(1)
	o, l, _ := openOverflowing(t, dir)
	dir.SetCapacity(0)
	add(l, "secret")
	commit(t, l)
	hasSecret := func(dir *disk.Fake) bool {
		f, err := dir.Open(ReserveName)
		must(t, err)
		content := make([]byte, testReserveBytes)
		_, err = f.ReadAt(content, 0)
		must(t, err)
		return bytes.Contains(content, []byte("secret"))
	}
	if !hasSecret(dir) {
		t.Fatal("the record is not in the reserve")
	}
	cutShort := dir.Clone() // as if the power failed between the removal and the zeroing
	must(t, cutShort.Remove(l.Segment().fileName()))
	openOverflowing(t, cutShort)

	l.DropBefore(l.Roll())
	commit(t, l)
	if hasSecret(dir.Crash()) || hasSecret(cutShort.Crash()) || o.Used() > 0 {
		t.Errorf("the record outlived its file, or %d bytes stay in use", o.Used())
	}
}

func TestDamageInTheReserveIsReported(t *testing.T) {
	dir := newDisk(1)
	_, l, _ := openOverflowing(t, dir)
	dir.SetCapacity(0)
	add(l, strings.Repeat("x", 3*disk.PageBytes))
	commit(t, l)
	for _, at := range []int64{5, pageHeaderBytes + 5, disk.PageBytes + 13, 2*disk.PageBytes + 100} {
		damaged := dir.Clone()
		damaged.FlipBit(ReserveName, 8*at)
		o, _, f := openOverflowing(t, damaged)
		if err := Verify(o, l.Extents()[0]); !f.sawDamage() || !errors.Is(err, ErrDamaged) {
			t.Errorf("byte %d: a start found %+v, and a scrub %v", at, f.sawDamage(), err)
		}
	}
}

func TestAFullReserveRefusesAndKeepsItsPages(t *testing.T) {
	dir := newDisk(1)
	o, l, _ := openOverflowing(t, dir)
	dir.SetCapacity(0)
	add(l, strings.Repeat("x", testReserveBytes))
	b := l.Take()
	if err := b.Write(); !errors.Is(err, disk.ErrFull) {
		t.Fatalf("got %v", err)
	}
	f, err := o.Reserve()
	must(t, err)
	if f.Truncate(testReserveBytes/2) == nil {
		t.Error("the reserve gave up pages that are in use")
	}
	dir.SetCapacity(1 << 30)
	must(t, b.Write())
	if _, _, f := openOverflowing(t, dir.Crash()); f.sawDamage() || len(f.records) != 1 {
		t.Errorf("found %d records, and damage: %v", len(f.records), f.sawDamage())
	}
}
