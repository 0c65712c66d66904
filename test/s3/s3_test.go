// Package s3 holds the S3 blob store to its contract on a real server.
package s3

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobs3"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/test/harness"
)

func open(t *testing.T, url string) *blobs3.Store {
	t.Helper()
	store, err := blobs3.Open(url)
	if err != nil {
		t.Fatal(err)
	}
	return store
}

func TestContract(t *testing.T) {
	blobtest.Contract(t, open(t, harness.StartS3(t).URL("some/prefix")))
}

// A store that passed for empty would have its blocks reported as lost.
func TestWrongCredentialsDoNotLookLikeAnEmptyStore(t *testing.T) {
	url := harness.StartS3(t).URL("prefix")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	store := open(t, url)
	_, getErr := store.Get(t.Context(), "a", 0, blob.ToEnd)
	_, listErr := store.List(t.Context(), "", "", 10)
	for call, err := range map[string]error{
		"get": getErr, "list": listErr, "put": store.Put(t.Context(), "a", nil), "delete": store.Delete(t.Context(), []string{"a"}),
	} {
		if !errors.Is(err, blob.ErrUnavailable) {
			t.Errorf("%s: %v", call, err)
		}
	}
}

// RU2. Every node probes the store like this, and one failed probe makes it unready.
func TestAPutSucceedsWhileItsNeighboursAreDeleted(t *testing.T) {
	store := open(t, harness.StartS3(t).URL("data"))
	var nodes sync.WaitGroup
	for node := range 4 {
		nodes.Go(func() {
			for i := range 500 {
				name := fmt.Sprintf("probe/%d-%d", node, i)
				err := store.Put(t.Context(), name, []byte("probe"))
				if err == nil {
					err = store.Delete(t.Context(), []string{name})
				}
				if err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	nodes.Wait()
}
