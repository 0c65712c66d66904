package filesource

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/tools/eventfile"
)

const (
	// namePrefix tells the cluster that a source is a file's, and may be forgotten once it is idle.
	namePrefix = "shardlog-send:"
	// headEvents is how many of a file's first events name its source. That is more than the banner of most logs.
	headEvents = 16
)

// sourceName names the nth source of the files that have one head. There are several after
// --again, or if files differ only later on. A file that was first sent when it was short has a shorter head.
func sourceName(head sum, n int) string { return fmt.Sprintf("%s%x.%d", namePrefix, head, n) }

// heads returns the sums of the file's first event, its first two, and so on up to headEvents.
func (f File) heads() (heads []sum, err error) {
	g, enough := newDigester(), errors.New("enough")
	err = f.Each(func(e eventfile.Event) error {
		g.add(e.Raw)
		heads = append(heads, g.sum())
		if len(heads) == headEvents {
			return enough
		}
		return nil
	})
	if errors.Is(err, enough) {
		err = nil
	}
	return heads, err
}

// lookUp returns the sources that may be the file's, and an unused name for it.
func (j *job) lookUp(ctx context.Context, heads []sum) (found []*candidate, unused string, err error) {
	chains := make([][]*candidate, len(heads))
	var reads errgroup.Group
	for i, head := range heads {
		reads.Go(func() error {
			for {
				c, err := j.candidate(ctx, sourceName(head, len(chains[i])))
				if c == nil {
					return err
				}
				chains[i] = append(chains[i], c)
			}
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, "", err
	}
	found, unused = slices.Concat(chains...), sourceName(heads[len(heads)-1], len(chains[len(heads)-1]))
	others := []string{j.last.source}
	for _, f := range j.origin.files {
		if slices.Contains(heads, f.Head) {
			others = append(others, f.source())
		}
	}
	for name, d := range j.files {
		if isOriginsSource(name) && d.sample != nil && slices.Contains(heads, d.sample.Head) {
			others = append(others, name)
		}
	}
	for _, name := range others {
		if err != nil || name == "" || slices.ContainsFunc(found, func(c *candidate) bool { return c.name == name }) {
			continue
		}
		var c *candidate
		c, err = j.candidate(ctx, name)
		if c != nil {
			found = append(found, c)
		}
	}
	return slices.DeleteFunc(found, (*candidate).isWithdrawn), unused, err
}

// candidate returns nil if there is no source of that name.
func (j *job) candidate(ctx context.Context, name string) (*candidate, error) {
	s, err := j.Client.Source(ctx, j.Dataset, name)
	if err != nil {
		return nil, err
	}
	f := j.origin.fileOfSource(name)
	c := &candidate{name: name, Source: s, inOrigin: f.Events > 0, isUnstarted: !s.Exists()}
	if c.isUnstarted && !c.inOrigin {
		return nil, nil
	}
	if c.isUnstarted {
		c.Source = client.Source{Next: uint64(f.Events), Metadata: f.digest}
	}
	c.digest, c.hasDigest = parseDigest(c.Metadata)
	return c, nil
}

// A pathNote says what was last sent from a path. It is the metadata of a second source, which never has events.
type pathNote struct {
	source string
	// whole is the sum of all of the file, in hexadecimal, once that is saved.
	whole string
	// modified stands for File.Modified then, if another file may well have the same events.
	modified string
	// vouched counts, until then, the first events that the user wants saved whatever they resemble.
	vouched uint64
}

func (n pathNote) String() string {
	if n.vouched > 0 {
		n.whole = fmt.Sprint("+", n.vouched)
	}
	return strings.TrimSpace(n.source + " " + n.whole + " " + n.modified)
}

func finalNote(source string, whole sum, modified int64) pathNote {
	n := pathNote{source: source, whole: fmt.Sprintf("%x", whole)}
	if modified != 0 {
		n.modified = fmt.Sprint(modified)
	}
	return n
}

func (j *job) finalNote(source string, file *comparison) pathNote {
	return finalNote(source, file.sum(), j.file.notedTime(file))
}

// notedTime returns pathNote.modified, or zero.
func (f File) notedTime(file *comparison) int64 {
	if !file.mayRecur() || f.Modified.IsZero() {
		return 0
	}
	return f.Modified.UnixNano()
}

func (f File) pathHash() [sha256.Size]byte { return sha256.Sum256([]byte(f.Path)) }

// noteName gives a path a note of its own under each replacement that came from it, since that supersedes what was sent before.
func (j *job) noteName() string {
	name := fmt.Sprintf("%spath.%x", namePrefix, j.file.pathHash())
	if f := j.origin.fileAt(j.file.pathHash()); f.Events > 0 {
		return fmt.Sprint(name, ".", f.N)
	}
	return name
}

func (j *job) readNote(ctx context.Context) (n pathNote, err error) {
	s, err := j.Client.Source(ctx, j.Dataset, j.noteName())
	if f := j.origin.fileAt(j.file.pathHash()); f.Events > 0 && !s.Exists() {
		d, _ := parseDigest(f.digest) // parseOrigin has checked it
		return finalNote(f.source(), d.Sum, f.Modified), err
	}
	n.source, n.whole, _ = strings.Cut(s.Metadata, " ")
	n.whole, n.modified, _ = strings.Cut(n.whole, " ")
	if digits, ok := strings.CutPrefix(n.whole, "+"); ok {
		n.vouched, _ = strconv.ParseUint(digits, 10, 64) // or else none are
		n.whole = ""
	}
	return n, err
}

func (j *job) writeNote(ctx context.Context, n pathNote) error {
	return j.overwrite(ctx, j.noteName(), n.String())
}

// overwrite sets the metadata of a source that has no events.
func (j *job) overwrite(ctx context.Context, name, metadata string) error {
	s, err := j.Client.Source(ctx, j.Dataset, name)
	if err != nil || s.Metadata == metadata {
		return err
	}
	_, err = j.Client.SendSource(ctx, j.Dataset, name, client.SourceBatch{From: s.Next, To: s.Next + 1, Metadata: metadata})
	if at, refused := client.OffsetMismatch(err); at.Exists() {
		return nil // the other sender's is as recent
	} else if refused && s.Exists() { // it may have ended since it was read
		return j.overwrite(ctx, name, metadata)
	}
	return err
}
