package disk

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func content(t *testing.T, d Dir, name string) []byte {
	t.Helper()
	f, err := d.Open(name)
	must(t, err)
	defer f.Close()
	size, err := f.Size()
	must(t, err)
	b := make([]byte, size)
	_, err = f.ReadAt(b, 0)
	must(t, err)
	return b
}

func TestFakeAndRealAgree(t *testing.T) {
	onDisk, err := OpenDir(filepath.Join(t.TempDir(), "a", "b"))
	must(t, err)
	for _, d := range []Dir{onDisk, NewFake(rand.New(rand.NewPCG(1, 1)))} {
		f, err := d.Create("tmp")
		must(t, err)
		_, err = f.WriteAt([]byte("abcdef"), 2)
		must(t, errors.Join(err, f.Truncate(5), f.Reserve(7), f.Sync(), f.Close(), d.Rename("tmp", "x"), d.Sync()))
		if got := content(t, d, "x"); string(got) != "\x00\x00abc\x00\x00" {
			t.Errorf("%T holds %q", d, got)
		}
		if names, _ := d.List(); !slices.Equal(names, []string{"x"}) {
			t.Errorf("%T lists %q", d, names)
		}
		must(t, d.Remove("x"))
		if _, err := d.Open("x"); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%T opens a removed file: %v", d, err)
		}
	}
	if _, err := onDisk.Create("../escape"); !errors.Is(err, fs.ErrInvalid) {
		t.Errorf("a name left the folder: %v", err)
	}
}

func TestCrashKeepsWhatWasSyncedAndTearsTheRest(t *testing.T) {
	d := NewFake(rand.New(rand.NewPCG(1, 1)))
	f, _ := d.Create("x")
	safe, unsafe := bytes.Repeat([]byte{1}, 700), bytes.Repeat([]byte{2}, 4000)
	_, err := f.WriteAt(safe, 0)
	must(t, errors.Join(err, f.Sync(), d.Sync()))
	_, err = f.WriteAt(unsafe, 700)
	must(t, err)
	seen := map[string]bool{}
	for range 200 {
		got := content(t, d.Crash(), "x")
		if !bytes.HasPrefix(got, safe) {
			t.Fatal("synced bytes were lost")
		}
		switch bytes.Count(got, []byte{2}) {
		case 0:
			seen["none"] = true
		case len(unsafe):
			seen["all"] = true
		default:
			seen["torn"] = true
		}
	}
	if len(seen) != 3 {
		t.Errorf("saw only %v", seen)
	}
}

func TestUncachedWritesOfAnyAlignment(t *testing.T) {
	d, err := OpenDir(t.TempDir())
	must(t, err)
	f, err := d.Create("x")
	must(t, err)
	defer f.Close()
	want := make([]byte, 3<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(want)
	offset := 0
	for _, n := range []int{100, 0, 3996, 8192, 5, 20_000, 2<<20 + 7} {
		must(t, f.WriteThrough(int64(offset), want[offset:offset+n]))
		offset += n
	}
	must(t, f.Sync())
	if !bytes.Equal(content(t, d, "x"), want[:offset]) {
		t.Fatal("the file has other bytes")
	}
}

func TestUncachedWritesOfManyParts(t *testing.T) {
	d, err := OpenDir(t.TempDir())
	must(t, err)
	f, err := d.Create("x")
	must(t, err)
	defer f.Close()
	r, memory := rand.New(rand.NewPCG(1, 2)), make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(memory)
	var want []byte
	for _, count := range []int{0, 1, 2, 9, 30, 900, 3} {
		offset, parts := len(want), make([][]byte, count)
		for i := range parts {
			start := r.IntN(100)*PageBytes + len(want)%PageBytes + r.IntN(5)/4 // mostly in step with the file
			parts[i] = memory[start:][:[]int{0, 70, PageBytes, r.IntN(5 * PageBytes), 2 * PageBytes}[r.IntN(5)]]
			want = append(want, parts[i]...)
		}
		must(t, f.WriteThrough(int64(offset), parts...))
		if !bytes.Equal(content(t, d, "x"), want) {
			t.Fatalf("after %d parts, the file has other bytes", count)
		}
	}
}

func TestUncachedReads(t *testing.T) {
	d, err := OpenDir(t.TempDir())
	must(t, err)
	want := make([]byte, 3*PageBytes+100)
	_, _ = rand.NewChaCha8([32]byte{}).Read(want)
	f, err := d.Create("x")
	must(t, err)
	must(t, errors.Join(f.WriteThrough(0, want), f.Close()))
	places := []int{0, 1, PageBytes - 1, PageBytes, 2*PageBytes + 1, len(want), len(want) + 1}
	for i, from := range places {
		for _, to := range places[i+1:] {
			f, err := d.Open("x")
			must(t, err)
			got, err := f.ReadThrough(make([]byte, i+to-from+ThroughSlack)[i:], int64(from))
			if to > len(want) && err != io.EOF || to <= len(want) && (err != nil || !bytes.Equal(got, want[from:to])) {
				t.Errorf("from %d to %d: %v, or other bytes", from, to, err)
			}
			must(t, f.Close())
		}
	}
}
