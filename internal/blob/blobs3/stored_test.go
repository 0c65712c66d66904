package blobs3

import (
	"bytes"
	"encoding/json"
	"io"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/test/fixture"
)

// storedObject is what a bucket holds under one key.
type storedObject struct {
	Metadata map[string]string // only the user's own
	Body     []byte
}

// storedSizes has an empty object, and ones that end before, at and after the end of a chunk.
var storedSizes = map[string]int{"empty": 0, "blocks/1": 1, "blocks/8191": 8191, "blocks/8192": 8192, "checkpoints/7/20000": 20_000}

func storedContent(name string) []byte {
	return bytes.Repeat([]byte(name+"."), storedSizes[name])[:storedSizes[name]]
}

// writeBucket returns, by key, what this build leaves in a bucket.
func writeBucket(t *testing.T) map[string]storedObject {
	store, backend := openFake(t, "events/some/prefix")
	for name := range storedSizes {
		err := store.Put(t.Context(), name, storedContent(name))
		if err != nil {
			t.Fatal(err)
		}
	}
	listed, err := backend.ListBucket("events", nil, gofakes3.ListBucketPage{})
	if err != nil {
		t.Fatal(err)
	}
	objects := map[string]storedObject{}
	for _, item := range listed.Contents {
		objects[item.Key] = readObject(t, backend, item.Key)
	}
	return objects
}

func readObject(t *testing.T, backend *s3mem.Backend, key string) storedObject {
	object, err := backend.GetObject("events", key, nil)
	if err != nil {
		t.Fatal(err)
	}
	body, err := io.ReadAll(object.Contents)
	if err != nil {
		t.Fatal(err)
	}
	metadata := maps.Clone(object.Metadata)
	maps.DeleteFunc(metadata, func(name, _ string) bool { return !strings.HasPrefix(name, "X-Amz-Meta-") })
	return storedObject{metadata, body}
}

func storedBucket(t *testing.T) (objects map[string]storedObject) {
	dir := fixture.Dir(t, "v1", func(dir string) {
		text, _ := json.Marshal(writeBucket(t)) // Strings and bytes always can be.
		err := os.WriteFile(filepath.Join(dir, "bucket.json"), text, 0o644)
		if err != nil {
			t.Fatal(err)
		}
	})
	text, err := os.ReadFile(filepath.Join(dir, "bucket.json"))
	if err == nil {
		err = json.Unmarshal(text, &objects)
	}
	if err != nil {
		t.Fatal(err)
	}
	return objects
}

func TestStoredBucketOfVersion1(t *testing.T) {
	store, backend := openFake(t, "events/some/prefix")
	for key, object := range storedBucket(t) {
		object.Metadata["Last-Modified"] = "Mon, 04 Jan 2027 09:00:00 GMT"
		_, err := backend.PutObject("events", key, object.Metadata, bytes.NewReader(object.Body), int64(len(object.Body)), nil)
		if err != nil {
			t.Fatal(err)
		}
	}
	listed, err := store.List(t.Context(), "", "", 100)
	if err != nil || len(listed.Names) != len(storedSizes) {
		t.Errorf("listed %v, %v", listed, err)
	}
	for name, size := range storedSizes {
		for _, offset := range []int{0, size / 2} {
			got, err := store.Get(t.Context(), name, int64(offset), blob.ToEnd)
			if err != nil || !bytes.Equal(got, storedContent(name)[offset:]) {
				t.Errorf("%s from %d: %v, or wrong bytes", name, offset, err)
			}
		}
	}
}

// During an upgrade, older nodes read what this build writes.
func TestThisBuildWritesTheStoredBucket(t *testing.T) {
	stored, written := storedBucket(t), writeBucket(t)
	same := func(a, b storedObject) bool { return maps.Equal(a.Metadata, b.Metadata) && bytes.Equal(a.Body, b.Body) }
	if !maps.EqualFunc(stored, written, same) {
		t.Error("the keys, metadata or bodies of objects in S3 have changed")
	}
}
