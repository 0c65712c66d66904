package filesource

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/tools/eventfile"
)

// A replacement is one batch, in no source. Its origin, which is saved with it and goes with it, describes its files.
// Only the origin in force can say that those events are saved. A file that has grown since gets a source for the rest,
// and that source counts only while the origin lists it. A file that has not grown is skipped without any write.

const (
	originPrefix = "origin1:"
	// briefsMark leads the entry that has the briefs. incompleteMark is the entry that says that files are left out.
	briefsMark, incompleteMark = "+", "!"
	// firstOriginNumber is the least N in the name of the source of an origin's file. lookUp never counts that far.
	firstOriginNumber = 1 << 30
)

// An Origin describes the files of a replacement.
type Origin struct {
	files []originFile
	// briefs stand for the files whose entries did not fit. While an origin is gathered, there is one for each of files.
	briefs []brief
	// isIncomplete is set if the replacement may have files that neither list has.
	isIncomplete bool
}

type originFile struct {
	originHeading
	digest, sample, typing string
}

// An originHeading is stored in clusters, so its layout may not change.
type originHeading struct {
	// Head and N are those of sourceName. N is random, and at least firstOriginNumber.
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
	h, file := originHeading{N: firstOriginNumber + rand.Uint32N(firstOriginNumber)}, compare(nil, "")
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
		o.briefs = append(o.briefs, f.brief(file))
	}
	return err
}

// String gives as many files as it can an entry, and the others a brief. The samples are the first to go.
func (o *Origin) String() string {
	if len(o.files) == 0 {
		return ""
	}
	text := o.format(0, false)
	if len(text) > shard.MaxOrigin {
		fit := (shard.MaxOrigin - len(originPrefix+briefsMark+","+incompleteMark)) * 3 / 4 / briefBytes
		return originPrefix + briefsMark + packBriefs(o.briefs[:fit]) + "," + incompleteMark
	}
	for entries := 1; entries <= len(o.files); entries++ {
		longer := o.format(entries, true)
		if len(longer) > shard.MaxOrigin {
			longer = o.format(entries, false)
		}
		if len(longer) > shard.MaxOrigin {
			break
		}
		text = longer
	}
	return text
}

func (o *Origin) format(entries int, withSamples bool) string {
	var parts []string
	for _, f := range o.files[:entries] {
		if !withSamples {
			f.sample = ""
		}
		parts = append(parts, strings.TrimSpace(strings.Join([]string{pack(f.originHeading), f.digest, f.sample, f.typing}, " ")))
	}
	if rest := o.briefs[entries:]; len(rest) > 0 {
		parts = append(parts, briefsMark+packBriefs(rest))
	}
	return originPrefix + strings.Join(parts, ",")
}

// parseOrigin returns false for other metadata, and for an origin that `send` did not write.
func parseOrigin(text string) (o Origin, ok bool) {
	if text == shard.LostOrigin {
		return Origin{isIncomplete: true}, true
	}
	text, ok = strings.CutPrefix(text, originPrefix)
	if !ok {
		return o, false
	}
	for entry := range strings.SplitSeq(text, ",") {
		words := append(strings.SplitN(entry, " ", 4), "", "", "")
		f := originFile{digest: words[1], sample: words[2], typing: words[3]}
		if packed, isBriefs := strings.CutPrefix(entry, briefsMark); isBriefs {
			o.briefs = unpackBriefs(packed)
		} else if _, ok := parseDigest(f.digest); ok && unpack(words[0], &f.originHeading) && f.Events > 0 {
			o.files = append(o.files, f)
		}
		o.isIncomplete = o.isIncomplete || entry == incompleteMark
	}
	return o, true
}

// find returns the first file that passes a test, or the zero one.
func (o *Origin) find(test func(originFile) bool) originFile {
	if i := slices.IndexFunc(o.files, test); i >= 0 {
		return o.files[i]
	}
	return originFile{}
}

func (o *Origin) fileOfSource(source string) originFile {
	return o.find(func(f originFile) bool { return f.source() == source })
}

func (o *Origin) fileAt(path [sha256.Size]byte) originFile {
	return o.find(func(f originFile) bool { return f.Path == path })
}

// mayHave reports whether the origin bears on a file with that path and those heads.
func (o *Origin) mayHave(path [sha256.Size]byte, heads []sum) bool {
	return o.isIncomplete || len(o.briefs) > 0 || o.find(func(f originFile) bool { return f.Path == path || slices.Contains(heads, f.Head) }).Events > 0
}

// isOriginsSource reports whether a source was started for a file of some replacement.
func isOriginsSource(name string) bool {
	n, err := strconv.Atoi(name[strings.LastIndexByte(name, '.')+1:])
	return err == nil && n >= firstOriginNumber
}

// startSource gives a file of the origin a source that goes on from the replacement's events, and then returns errOvertaken.
// No note or description names the source until the origin has been listed again, so one that began after a drop is never found.
func (j *job) startSource(ctx context.Context, s *candidate) error {
	_, err := j.Client.SendSource(ctx, j.Dataset, s.name, client.SourceBatch{To: s.Next, Metadata: s.Metadata})
	if _, raced := client.OffsetMismatch(err); err != nil && !raced {
		return fmt.Errorf("noting that a replacement has saved its start: %w", err)
	}
	j.files, err = j.list(ctx)
	if err == nil {
		j.last, err = j.readNote(ctx)
	}
	return cmp.Or(err, errOvertaken)
}
