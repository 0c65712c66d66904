package filesource

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/tools/eventfile"
	"github.com/lanternwatch/shardlog/test/fixture"
)

func TestTheLongestDigestFitsASourcesMetadata(t *testing.T) {
	if n := base64.RawURLEncoding.EncodedLen(binary.Size(digest{})); n > shard.MaxSourceMetadata {
		t.Errorf("it has %d characters", n)
	}
	if n := len(samplePrefix) + base64.RawURLEncoding.EncodedLen(binary.Size(sample{})); n > shard.MaxSourceMetadata {
		t.Errorf("a sample has %d characters", n)
	}
}

// A build that gave a file another name or digest would save it again, or refuse it.
func TestStoredNamesAndDigests(t *testing.T) {
	var lines []string
	for _, tc := range []struct{ format, content string }{
		{"auto", "{\"n\": 1}\r\n\n{\"n\":2, \"timestamp\": \"2027-01-01 00:00:00\"}\n{\"n\": 3}"},
		{"auto", "[{\"n\":\n 1}, {\"n\": 2}]"},
		{"csv", "n,s\n1,\"a,b\"\n2,\n"},
		{"lines", "one\n\"two\"\n"},
	} {
		path := filepath.Join(t.TempDir(), "file")
		if err := os.WriteFile(path, []byte(tc.content), 0o600); err != nil {
			t.Fatal(err)
		}
		file, err := os.Open(path)
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		g := newDigester()
		events, err := eventfile.Open(file, eventfile.Options{Format: tc.format})
		if err == nil {
			err = events.Each(func(e eventfile.Event) error { g.add(e.Raw); return nil })
		}
		if read, ok := parseDigest(g.digest().String()); err != nil || !ok || read != *g.digest() {
			t.Fatalf("the digest of %q reads back as %v, %v", tc.content, read, err)
		}
		lines = append(lines, fmt.Sprint(sourceName(g.sum(), 0), " ", g.digest()))
	}
	fixture.Lines(t, "digests.txt", append(lines, (&job{Sender: new(Sender), file: File{Path: "/var/log/app.log"}}).noteName(), fmt.Sprint("head ", headEvents)))
}
