package filesource

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/client"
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
	err = f.Each(func(_, content []byte) error {
		g.add(content)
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
	if j.last.source == "" || slices.ContainsFunc(found, func(c *candidate) bool { return c.name == j.last.source }) {
		return found, unused, nil
	}
	c, err := j.candidate(ctx, j.last.source)
	if c != nil {
		found = append(found, c)
	}
	return found, unused, err
}

// candidate returns nil if there is no source of that name.
func (j *job) candidate(ctx context.Context, name string) (*candidate, error) {
	s, err := j.Client.Source(ctx, j.Dataset, name)
	if !s.Exists() {
		return nil, err
	}
	c := &candidate{name: name, Source: s}
	c.digest, c.hasDigest = parseDigest(s.Metadata)
	return c, nil
}

// A pathNote says what was last sent from a path. It is the metadata of a second source, which never has events.
type pathNote struct {
	source string
	// whole is the sum of all of the file, in hexadecimal, once that is saved.
	whole string
}

func (f File) noteName() string {
	return fmt.Sprintf("%spath.%x", namePrefix, sha256.Sum256([]byte(f.Path)))
}

func (j *job) readNote(ctx context.Context) (n pathNote, err error) {
	s, err := j.Client.Source(ctx, j.Dataset, j.file.noteName())
	n.source, n.whole, _ = strings.Cut(s.Metadata, " ")
	return n, err
}

func (j *job) writeNote(ctx context.Context, n pathNote) error {
	return j.overwrite(ctx, j.file.noteName(), strings.TrimSpace(n.source+" "+n.whole))
}

// writeSample keeps a file's sample as the metadata of a third source.
func (j *job) writeSample(ctx context.Context, source string, file *comparison) error {
	s, err := file.sampler.sample(source)
	if err != nil {
		return err
	}
	s.First = file.partial.Prefixes[0]
	return j.overwrite(ctx, source+".sample", s.String())
}

// overwrite sets the metadata of a source that has no events.
func (j *job) overwrite(ctx context.Context, name, metadata string) error {
	s, err := j.Client.Source(ctx, j.Dataset, name)
	if err != nil || s.Metadata == metadata {
		return err
	}
	_, err = j.Client.SendSource(ctx, j.Dataset, name, client.SourceBatch{From: s.Next, To: s.Next + 1, Metadata: metadata})
	if _, raced := client.OffsetMismatch(err); raced {
		return nil // the other sender's is as recent
	}
	return err
}

// checkUnsent compares the events that are about to be sent with every other file of the dataset.
func (j *job) checkUnsent(ctx context.Context, id *identity, file *comparison) error {
	events := file.sampler.after(id.saved)
	samples, err := j.Client.FileSamples(ctx, j.Dataset)
	if err != nil {
		return err
	}
	for _, metadata := range samples {
		other, ok := parseSample(metadata)
		if !ok || id.source != nil && id.source.name == other.source() {
			continue
		}
		some, most := events.overlap(&other)
		needsRemark := some && id.source == nil && id.remark == ""
		mayBeStart := id.source == nil && file.events < headEvents && other.First == file.partial.Prefixes[0]
		if !most && !needsRemark && !mayBeStart {
			continue
		}
		// A sample is written before its file's first batch, and may outlive its source.
		switch s, err := j.candidate(ctx, other.source()); {
		case err != nil:
			return err
		case s == nil:
		case most || mayBeStart && file.mayBeStartOf(s):
			return errEditedCopy
		case needsRemark:
			id.remark = "some of its events are also in a file that was sent before, but too few for an edited copy, so all of it is sent"
		}
	}
	return nil
}
