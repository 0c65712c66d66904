package backup

import (
	"bytes"
	"cmp"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// lateBucket is a place in S3 where each removal takes effect again later, as a first try that was held up does.
type lateBucket struct {
	*Destination
	backend *s3mem.Backend
	mu      sync.Mutex
	late    []func()
}

func newLateBucket(t *testing.T) *lateBucket {
	b := &lateBucket{backend: s3mem.New()}
	fake := gofakes3.New(b.backend).Server()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost || r.Method == http.MethodDelete {
			body, _ := io.ReadAll(r.Body)
			r.Body = io.NopCloser(bytes.NewReader(body))
			again := httptest.NewRequest(r.Method, r.URL.String(), bytes.NewReader(body))
			b.mu.Lock()
			b.late = append(b.late, func() { fake.ServeHTTP(httptest.NewRecorder(), again) })
			b.mu.Unlock()
		}
		fake.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	var err error
	b.Destination, err = Open("s3://backups?region=test&endpoint=" + server.URL)
	if err := cmp.Or(err, b.backend.CreateBucket("backups")); err != nil {
		t.Fatal(err)
	}
	return b
}

func (b *lateBucket) land() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, request := range b.late {
		request()
	}
}

// checkMended damages a copied block, and checks that the next run leaves it whole for good.
func checkMended(t *testing.T, verify bool, damage func([]byte) []byte) {
	t.Helper()
	ctx, to, blobs := t.Context(), newLateBucket(t), blobtest.NewStore()
	var rows block.Builder
	rows.EndRow(0)
	data, err := rows.Encode(0)
	u := shard.Upload{Rows: 1, Bytes: uint32(len(data))}
	if err := cmp.Or(err, blobs.Put(ctx, u.Blob.Name(0), data)); err != nil {
		t.Fatal(err)
	}
	copies := func(want int64) {
		t.Helper()
		r := &run{
			from: Source{Blobs: blobs}, to: to.Destination, manifest: &Manifest{}, blocks: [][]shard.Upload{{u}},
			options: Options{Verify: verify, Progress: func(int64) func(int64) { return func(int64) {} }},
		}
		if result, err := r.copyBlocks(ctx); err != nil || result.CopiedBlocks != want {
			t.Fatalf("the run gave %+v, %v, and was to copy %d blocks", result, err, want)
		}
	}
	copies(1)
	copies(0)
	name := blockName(0, u.Blob)
	object, err := to.backend.GetObject("backups", name, nil)
	if err != nil {
		t.Fatal(err)
	}
	stored, _ := io.ReadAll(object.Contents)
	stored = damage(stored)
	if _, err := to.backend.PutObject("backups", name, object.Metadata, bytes.NewReader(stored), int64(len(stored)), nil); err != nil {
		t.Fatal(err)
	}
	copies(1)
	to.land()
	if got, err := to.Block(ctx, 0, u); err != nil || !bytes.Equal(got, data) {
		t.Errorf("the block is not mended: %v", err)
	}
}

// CM1.
func TestABlockThatWasCutShortInABucketIsCopiedAgain(t *testing.T) {
	checkMended(t, false, func([]byte) []byte { return nil })
	checkMended(t, false, func(b []byte) []byte { return b[:20] })
	checkMended(t, false, func(b []byte) []byte { return b[:len(b)-1] })
}

// CM2.
func TestALateRemovalTakesNoMendedBlock(t *testing.T) {
	checkMended(t, true, func(b []byte) []byte { b[20] ^= 1; return b })
}

// CM2. Whichever of a run's requests lands late, it can't touch a state that no other request names.
func TestAStateThatIsSupersededLeavesItsNameAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, r, began := readBusyCluster(t, 1, func(*busyCluster, logtest.Call) {})
		checkStates(t, b, r, began)
		names, err := r.to.list(t.Context(), statePrefix)
		if err != nil {
			t.Fatal(err)
		}
		needed := map[string]bool{}
		markNeeded(needed, r.manifest, r.blocks)
		superseded := slices.DeleteFunc(names, func(name string) bool { return needed[name] })
		if len(superseded) == 0 {
			t.Error("the states at the cut took the names of the snapshots")
		}
		for _, name := range superseded {
			if !ownName.MatchString(strings.Replace(name, statePrefix, statePrefix+strings.Repeat("A", 26), 1)) { // this run has no name
				t.Errorf("pruning would leave %s", name)
			}
		}
	})
}
