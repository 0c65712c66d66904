package blobs3

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
)

func openFake(t *testing.T, path string) (*Store, *s3mem.Backend) {
	backend := s3mem.New()
	if err := backend.CreateBucket("events"); err != nil {
		t.Fatal(err)
	}
	server := httptest.NewServer(gofakes3.New(backend).Server())
	t.Cleanup(server.Close)
	s, err := open("s3://"+path+"?region=test&endpoint="+server.URL, credentials.NewStaticV4("id", "secret", ""))
	if err != nil {
		t.Fatal(err)
	}
	return s, backend
}

func TestContract(t *testing.T) {
	s, _ := openFake(t, "events/some/prefix")
	blobtest.Contract(t, s)
}

func TestContractOnRealServer(t *testing.T) {
	address := os.Getenv("SHARDLOG_TEST_S3")
	if address == "" {
		t.Skip("set SHARDLOG_TEST_S3 to the s3:// URL of an empty prefix")
	}
	s, err := Open(address)
	if err != nil {
		t.Fatal(err)
	}
	blobtest.Contract(t, s)
}

func TestDamageIsNeverServed(t *testing.T) {
	for name, spoil := range map[string]func([]byte) []byte{
		"flipped":   func(b []byte) []byte { b[20_000] ^= 1; return b },
		"shortened": func(b []byte) []byte { return b[:storedBytes(2*8192)] },
	} {
		s, backend := openFake(t, "events")
		if err := s.Put(t.Context(), name, blobtest.Content(name, 40_000)); err != nil {
			t.Fatal(err)
		}
		object, err := backend.GetObject("events", name, nil)
		if err != nil {
			t.Fatal(err)
		}
		stored, _ := io.ReadAll(object.Contents)
		stored = spoil(stored)
		if _, err := backend.PutObject("events", name, object.Metadata, bytes.NewReader(stored), int64(len(stored)), nil); err != nil {
			t.Fatal(err)
		}
		for _, r := range [][2]int64{{0, blob.ToEnd}, {19_000, 10}} {
			if _, err := s.Get(t.Context(), name, r[0], r[1]); !errors.Is(err, blob.ErrDamaged) {
				t.Errorf("%s, range %v: %v", name, r, err)
			}
		}
	}
}

func TestAServerThatHangsUpOnAPut(t *testing.T) {
	backend := s3mem.New()
	if err := backend.CreateBucket("events"); err != nil {
		t.Fatal(err)
	}
	var hangUp atomic.Bool
	fake := gofakes3.New(backend).Server()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && hangUp.Load() {
			panic(http.ErrAbortHandler)
		}
		fake.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	s, err := open("s3://events?region=test&endpoint="+server.URL, credentials.NewStaticV4("id", "secret", ""))
	if err != nil {
		t.Fatal(err)
	}
	if err := s.Put(t.Context(), "taken", []byte("first")); err != nil {
		t.Fatal(err)
	}
	hangUp.Store(true)
	for _, put := range []struct {
		name, data string
		want       error
	}{{"taken", "first", nil}, {"taken", "second", blob.ErrConflict}, {"free", "first", blob.ErrUnavailable}} {
		if err := s.Put(t.Context(), put.name, []byte(put.data)); !errors.Is(err, put.want) {
			t.Errorf("%q under %s: got %v, want %v", put.data, put.name, err, put.want)
		}
	}
}

func TestMissingBucketIsNotEmpty(t *testing.T) {
	s, _ := openFake(t, "other")
	_, getErr := s.Get(t.Context(), "a", 0, blob.ToEnd)
	_, listErr := s.List(t.Context(), "", "", 10)
	for i, err := range []error{getErr, listErr, s.Put(t.Context(), "a", nil), s.Delete(t.Context(), []string{"a"})} {
		if !errors.Is(err, blob.ErrUnavailable) {
			t.Errorf("call %d: %v", i, err)
		}
	}
}

func TestBadAddresses(t *testing.T) {
	for _, address := range []string{"events", "s3://", "s3://id:secret@events", "s3://events?endpoint=host", "s3://events?regoin=x"} {
		if _, err := Open(address); err == nil {
			t.Errorf("%s was accepted", address)
		}
	}
}
