package filesource

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/tools/eventfile"
)

// A replacement is one batch, in no source. Its origin, which is saved with it and goes with it, describes its files.
// One of those gets a source only when it is sent, so a table that is only ever replaced takes none.

const originPrefix = "origin1:"

// An Origin gathers the files of a replacement.
type Origin struct{ files []originFile }

type originFile struct {
	originHeading
	digest, sample, typing string
}

// An originHeading is stored in clusters, so its layout may not change.
type originHeading struct {
	// Head and N are those of sourceName. N is random, and beyond those that lookUp counts to.
	Head   sum
	N      uint32
	Events uint32
	// Modified is as in pathNote, and Path as in noteName.
	Modified int64
	Path     [sha256.Size]byte
}

func (h originHeading) source() string { return sourceName(h.Head, int(h.N)) }

// Add reads a file once. Standard input has no Path.
func (o *Origin) Add(f File) error {
	h, file := originHeading{N: 1<<30 + rand.Uint32N(1<<30)}, compare(nil, "")
	err := f.Each(func(e eventfile.Event) error {
		file.add(e)
		if file.events <= headEvents {
			h.Head = file.sum()
		}
		return nil
	})
	if err != nil || file.events == 0 {
		return err
	}
	h.Events, h.Modified = uint32(file.events), f.notedTime(file)
	if f.Path != "" {
		h.Path = f.pathHash()
	}
	sample, err := file.sampleAs(h.source())
	if err == nil {
		o.files = append(o.files, originFile{h, file.digest().String(), sample.String(), f.typingWords()})
	}
	return err
}

// String describes as many files as fit. The samples are the first to go.
func (o *Origin) String() (text string) {
	var whole, brief []string
	for _, f := range o.files {
		entry := func(sample string) string {
			return strings.TrimSpace(strings.Join([]string{pack(f.originHeading), f.digest, sample, f.typing}, " "))
		}
		whole, brief = append(whole, entry(f.sample)), append(brief, entry(""))
		longer := originPrefix + strings.Join(whole, ",")
		if len(longer) > shard.MaxOrigin {
			longer = originPrefix + strings.Join(brief, ",")
		}
		if len(longer) > shard.MaxOrigin {
			break
		}
		text = longer
	}
	return text
}

func parseOrigin(text string) (files []originFile) {
	text, ok := strings.CutPrefix(text, originPrefix)
	if !ok {
		return nil
	}
	for entry := range strings.SplitSeq(text, ",") {
		words := append(strings.SplitN(entry, " ", 4), "", "", "")
		f := originFile{digest: words[1], sample: words[2], typing: words[3]}
		if _, ok := parseDigest(f.digest); ok && unpack(words[0], &f.originHeading) && f.Events > 0 {
			files = append(files, f)
		}
	}
	return files
}

// replacedBy returns the file of the dataset's origin that has a source's name, or the zero one.
func (s *Sender) replacedBy(source string) originFile {
	if i := slices.IndexFunc(s.origin, func(f originFile) bool { return f.source() == source }); i >= 0 {
		return s.origin[i]
	}
	return originFile{}
}

// kin returns the files of the dataset's origin that had the file's path, or began as it does.
func (j *job) kin(heads []sum) []originFile {
	return slices.DeleteFunc(slices.Clone(j.origin), func(f originFile) bool { return f.Path != j.file.pathHash() && !slices.Contains(heads, f.Head) })
}

// adoptKin leaves in the cluster what sending each of those would have.
func (j *job) adoptKin(ctx context.Context, heads []sum) (err error) {
	if j.files == nil || len(j.kin(heads)) > 0 { // an earlier file's listing may be from before a drop
		j.files, err = j.list(ctx)
	}
	for _, f := range j.kin(heads) {
		if err == nil {
			err = j.adopt(ctx, f)
		}
	}
	return err
}

// adopt starts the source last, so that the path's note is overwritten until then, and never afterwards.
func (j *job) adopt(ctx context.Context, f originFile) error {
	s, err := j.Client.Source(ctx, j.Dataset, f.source())
	if err != nil || s.Exists() {
		return err
	}
	if d, _ := parseDigest(f.digest); f.Path != [sha256.Size]byte{} {
		err = j.overwrite(ctx, noteName(f.Path), finalNote(f.source(), d.Sum, f.Modified).String())
	}
	if err == nil && f.typing != "" {
		err = j.overwrite(ctx, f.source()+".typing", f.typing)
	}
	if err == nil {
		_, err = j.Client.SendSource(ctx, j.Dataset, f.source(), client.SourceBatch{To: uint64(f.Events), Metadata: f.digest})
	}
	if at, _ := client.OffsetMismatch(err); err != nil && !at.Exists() {
		return fmt.Errorf("noting that a replacement has saved it: %w", err)
	}
	j.files, err = j.list(ctx)
	if err != nil || j.replacedBy(f.source()).Events > 0 {
		return err
	}
	// A drop or a replacement has taken the events, and may have come before the source began.
	_, err = j.Client.SendSource(ctx, j.Dataset, f.source(), client.SourceBatch{From: uint64(f.Events), To: uint64(f.Events) + 1, Follows: f.digest, Metadata: withdrawn})
	if _, raced := client.OffsetMismatch(err); raced {
		return nil
	}
	return err
}
