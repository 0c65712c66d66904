package blobtest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/lanternwatch/shardlog/internal/blob"
)

// Content returns bytes that depend only on the name and the size.
func Content(name string, size int) []byte {
	var seed [32]byte
	for i := range len(name) {
		seed[i%32] = seed[i%32]*31 + name[i]
	}
	data := make([]byte, size)
	rand.NewChaCha8(seed).Read(data)
	return data
}

// ListAll pages through every name with the prefix.
func ListAll(ctx context.Context, s blob.Store, prefix string, pageSize int) (names []string, incomplete bool, err error) {
	for after := ""; ; after = names[len(names)-1] {
		page, err := s.List(ctx, prefix, after, pageSize)
		if err != nil {
			return nil, false, err
		}
		if len(page.Names) > pageSize || page.More && len(page.Names) == 0 {
			return nil, false, fmt.Errorf("a page of %d names for a limit of %d, More %v", len(page.Names), pageSize, page.More)
		}
		names, incomplete = append(names, page.Names...), incomplete || page.Incomplete
		if !page.More {
			return names, incomplete, nil
		}
	}
}

// Contract checks what every healthy blob.Store promises. The store must be empty.
func Contract(t *testing.T, s blob.Store) {
	c := contract{s}
	t.Run("ranges", c.ranges)
	t.Run("repeats and conflicts", c.repeats)
	t.Run("bad requests", c.badRequests)
	t.Run("list and delete", c.listAndDelete)
	t.Run("cancelled", c.cancelled)
}

type contract struct{ blob.Store }

func (c contract) put(t *testing.T, name string, data []byte) {
	t.Helper()
	if err := c.Put(t.Context(), name, data); err != nil {
		t.Errorf("put %s: %v", name, err)
	}
}

func (c contract) expect(t *testing.T, name string, offset, length int, want []byte, wantErr error) {
	t.Helper()
	got, err := c.Get(t.Context(), name, int64(offset), int64(length))
	if !errors.Is(err, wantErr) || !bytes.Equal(got, want) {
		t.Errorf("get %s, %d at %d: %d bytes and %v, want %d bytes and %v", name, length, offset, len(got), err, len(want), wantErr)
	}
	clear(got) // ours to spoil
}

func (c contract) ranges(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for _, size := range []int{0, 1, 8191, 8192, 8193, 3 * 8192, 200_000, 3<<20 + 5} {
		name := fmt.Sprintf("ranges/%d", size)
		data := Content(name, size)
		c.put(t, name, data)
		c.expect(t, name, 0, blob.ToEnd, data, nil)
		c.expect(t, name, 0, size, data, nil)
		c.expect(t, name, size, 0, nil, nil)
		c.expect(t, name, size, blob.ToEnd, nil, nil)
		c.expect(t, name, size/2, 0, nil, nil)
		c.expect(t, name, size/2, blob.ToEnd, data[size/2:], nil)
		for range 8 {
			offset := rng.IntN(size + 1)
			length := rng.IntN(size - offset + 1)
			c.expect(t, name, offset, length, data[offset:offset+length], nil)
		}
		for _, bad := range [][2]int{{0, size + 1}, {size, 1}, {size + 1, 0}, {size + 1, blob.ToEnd}, {size + 1<<20, 1}, {-1, 1}, {0, -2}} {
			c.expect(t, name, bad[0], bad[1], nil, blob.ErrInvalid)
		}
	}
	c.expect(t, "ranges/absent", 0, blob.ToEnd, nil, blob.ErrNotFound)
	c.expect(t, "ranges/absent", 5, 0, nil, blob.ErrNotFound)
}

func (c contract) repeats(t *testing.T) {
	for _, size := range []int{100, 2 << 20} {
		name := fmt.Sprintf("repeats/%d", size)
		data := Content(name, size)
		var puts sync.WaitGroup
		for range 4 {
			puts.Go(func() { c.put(t, name, data) })
		}
		puts.Wait()
		changed := bytes.Clone(data)
		changed[size/2]++
		for _, other := range [][]byte{changed, data[:size-1], nil} {
			if err := c.Put(t.Context(), name, other); !errors.Is(err, blob.ErrConflict) {
				t.Errorf("put of %d other bytes under %s: %v", len(other), name, err)
			}
			c.expect(t, name, 0, blob.ToEnd, data, nil)
		}
	}
}

func (c contract) badRequests(t *testing.T) {
	ctx := t.Context()
	for _, name := range []string{"", "..", "../up", "a/../../up", "/etc/passwd", "a//b", "a/", `a\b`, "a\x00", "a b", strings.Repeat("n", blob.MaxNameBytes+1)} {
		_, getErr := c.Get(ctx, name, 0, blob.ToEnd)
		for _, err := range []error{c.Put(ctx, name, []byte("x")), getErr, c.Delete(ctx, []string{name})} {
			if !errors.Is(err, blob.ErrInvalid) {
				t.Errorf("name %q: %v", name, err)
			}
		}
	}
	c.put(t, strings.Repeat("n", blob.MaxNameBytes), nil)
	if err := c.Put(ctx, "huge", make([]byte, blob.MaxObjectBytes+1)); !errors.Is(err, blob.ErrInvalid) {
		t.Errorf("an object past the limit: %v", err)
	}
	if _, err := c.List(ctx, "", "", 0); !errors.Is(err, blob.ErrInvalid) {
		t.Errorf("a listing of no names: %v", err)
	}
}

func (c contract) listAndDelete(t *testing.T) {
	var names []string
	for i := range 150 {
		names = append(names, fmt.Sprintf("list/%d/%03d", i/50, i))
		c.put(t, names[i], Content(names[i], 10))
	}
	c.put(t, "lis", nil)
	c.put(t, "list0", nil)
	expect := func(prefix string, pageSize int, want []string) {
		t.Helper()
		got, incomplete, err := ListAll(t.Context(), c, prefix, pageSize)
		if err != nil || incomplete || !slices.Equal(got, want) {
			t.Errorf("list %q by %d: %d names, want %d; incomplete %v, %v", prefix, pageSize, len(got), len(want), incomplete, err)
		}
	}
	for _, pageSize := range []int{1, 7, 150, 100_000} {
		expect("list/", pageSize, names)
	}
	expect("list/1/", 50, names[50:100])
	expect(names[3], 5, names[3:4])
	expect("nothing/", 5, nil)
	if page, err := c.List(t.Context(), "list/", "list/2/148x", 5); err != nil || !slices.Equal(page.Names, names[149:]) {
		t.Errorf("list after a name that is not there: %+v, %v", page, err)
	}

	for _, doomed := range [][]string{nil, names[:100], {names[0], names[0], "list/never"}} {
		if err := c.Delete(t.Context(), doomed); err != nil {
			t.Errorf("delete: %v", err)
		}
	}
	expect("list/", 7, names[100:])
	c.expect(t, names[0], 0, blob.ToEnd, nil, blob.ErrNotFound)
	c.expect(t, names[100], 0, blob.ToEnd, Content(names[100], 10), nil)
}

func (c contract) cancelled(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, getErr := c.Get(ctx, "cancelled", 0, blob.ToEnd)
	_, listErr := c.List(ctx, "", "", 1)
	for i, err := range []error{c.Put(ctx, "cancelled", nil), getErr, listErr, c.Delete(ctx, []string{"cancelled"})} {
		if !errors.Is(err, context.Canceled) {
			t.Errorf("call %d: %v", i, err)
		}
	}
}
