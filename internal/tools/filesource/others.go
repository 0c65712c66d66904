package filesource

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/tools/eventfile"
)

// A file is described in the cluster before its first batch, and the descriptions are listed after that. So of two
// senders that race, at least one sees the other. If their files overlap, it either stops the other's source from starting, or gives way.

// withdrawn is the metadata of a source that was stopped from starting. It has no events.
const withdrawn = "withdrawn"

// A description is what the cluster lists of a file. Earlier releases left no outline, and some no sample.
type description struct {
	sample  *sample
	outline []landmark
	// opening is zero unless the file is repetitive.
	opening opening
}

// events returns how many the file had when it was described, or zero if that is not known.
func (d description) events() uint64 {
	if len(d.outline) == 0 {
		return 0
	}
	return d.outline[len(d.outline)-1].end
}

func (d description) equals(other description) bool {
	return slices.Equal(d.outline, other.outline) && d.opening == other.opening && (d.sample == other.sample || d.sample != nil && other.sample != nil && *d.sample == *other.sample)
}

// list returns the descriptions of the dataset's files, by their sources. It also renews the origin.
func (s *Sender) list(ctx context.Context) (map[string]description, error) {
	listed, err := s.Client.FileSamples(ctx, s.Dataset)
	if err != nil {
		return nil, err
	}
	files := map[string]description{}
	edit := func(source string, change func(*description)) {
		d := files[source]
		change(&d)
		files[source] = d
	}
	s.origin = Origin{}
	for _, metadata := range listed {
		if origin, ok := parseOrigin(metadata); ok {
			s.origin = origin
		} else if source, marks, ok := parsePage(metadata); ok {
			edit(source, func(d *description) { d.outline = append(d.outline, marks...) })
		} else if sample, ok := parseSample(metadata); ok {
			edit(sample.source(), func(d *description) { d.sample = &sample })
		} else if opening, ok := parseOpening(metadata); ok {
			edit(opening.source(), func(d *description) { d.opening = opening })
		}
	}
	for _, f := range s.origin.files {
		edit(f.source(), func(d *description) {
			if sample, ok := parseSample(f.sample); ok && d.sample == nil {
				d.sample = &sample
			}
		})
	}
	for source := range files {
		edit(source, func(d *description) { d.outline = inOrder(d.outline) })
	}
	return files, nil
}

func (c *comparison) sampleAs(source string) (*sample, error) {
	s, err := c.sampler.sample(source)
	if err == nil {
		s.First = c.partial.Prefixes[0]
	}
	return s, err
}

// reserve takes an unused name by writing its sample, so that no two files that begin alike mix their outlines.
// If another file has it, that one's sender gets a moment to start, and then the name is used up either way.
func (j *job) reserve(ctx context.Context, source string, file *comparison) error {
	s, err := file.sampleAs(source)
	if err != nil {
		return err
	}
	_, err = j.Client.SendSource(ctx, j.Dataset, source+".sample", client.SourceBatch{To: 1, Metadata: s.String()})
	if _, taken := client.OffsetMismatch(err); !taken {
		return err
	}
	if holder, err := j.Client.Source(ctx, j.Dataset, source+".sample"); err != nil || holder.Metadata == s.String() {
		return err
	}
	if !beat.Sleep(ctx, quietFor) {
		return ctx.Err()
	}
	_, err = j.withdraw(ctx, source)
	return cmp.Or(err, errOvertaken)
}

// describe keeps a file's sample, its opening and the pages of its outline as the metadata of further sources.
func (j *job) describe(ctx context.Context, source string, file *comparison) error {
	s, err := file.sampleAs(source)
	if err != nil {
		return err
	}
	var writes errgroup.Group
	writes.Go(func() error { return j.overwrite(ctx, source+".sample", s.String()) })
	if file.sampler.isRepetitive() {
		writes.Go(func() error { return j.overwrite(ctx, source+".opening", file.chain.opening(s).String()) })
	}
	for i, page := range pagesOf(s.Head, s.N, file.outliner.outline()) {
		writes.Go(func() error { return j.overwrite(ctx, fmt.Sprintf("%s.outline.%d", source, i), page) })
	}
	return writes.Wait()
}

// unlessResumedAtQuota passes on an error in noting something of a file, unless the file is known without that and there was no room for it.
func (id *identity) unlessResumedAtQuota(err error) error {
	if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Code == "quota_exceeded" && id.saved > 0 {
		return nil
	}
	return err
}

// takeEvents makes sure that no other file has the events that are about to be sent, and that no other sender will save them.
func (j *job) takeEvents(ctx context.Context, id *identity, file *comparison) error {
	err := j.checkUnsent(ctx, id, file, j.files)
	if err == nil {
		err = j.checkExcerpt(ctx, id, file)
	}
	if err == nil && id.saved > 0 {
		err = j.file.Resuming(int64(j.lastLength(id, file, func() bool { return j.hasFirstEvent(ctx) })))
	} else if err == nil {
		err = j.reserve(ctx, id.source.name, file)
	}
	if err == nil && file.outliner.names != 0 {
		err = id.unlessResumedAtQuota(j.keepTyping(ctx, id))
	}
	if err == nil {
		err = id.unlessResumedAtQuota(j.describe(ctx, id.source.name, file))
	}
	if err != nil {
		return err
	}
	now, err := j.list(ctx)
	if err != nil {
		return err
	}
	changed := map[string]description{}
	for source, d := range now {
		if source != id.source.name && !d.equals(j.files[source]) {
			changed[source] = d
		}
	}
	j.files, id.suspects, id.source.outline = now, nil, nil
	return j.checkUnsent(ctx, id, file, changed)
}

// lastLength returns how many events a file that is resumed had when it was last sent. An earlier release
// left only its sample. If that is still the file's and the run was cut short, the file is taken to be unchanged.
// A few more rows would not show in that, so a saved event must have its present types too.
func (j *job) lastLength(id *identity, file *comparison, isTypedAlike func() bool) uint64 {
	d := j.files[id.source.name]
	if now, err := file.sampleAs(id.source.name); err == nil && d.equals(description{sample: now}) {
		hasUnsaved, _ := file.sampler.after(id.saved).overlap(d, true)
		if (hasUnsaved || j.last.source == id.source.name && j.last.whole == "") && isTypedAlike() {
			return file.events
		}
	}
	return max(id.saved, d.events())
}

// checkUnsent compares the events that are about to be sent with some of the dataset's files, and with the identity's suspects.
func (j *job) checkUnsent(ctx context.Context, id *identity, file *comparison, others map[string]description) error {
	from := max(id.saved, id.vouched)
	if from >= file.events {
		return nil
	}
	found, own := newSearch(from), id.source.outline
	// An interrupted file has gained nothing.
	if slices.Equal(others[id.source.name].outline, file.outliner.outline()) {
		own = nil
	}
	found.lookFor(own)
	for _, d := range others {
		found.lookFor(d.outline)
	}
	if len(found.found) > 0 {
		if err := j.file.Each(func(e eventfile.Event) error { found.add(e); return ctx.Err() }); err != nil {
			return badFile(err)
		}
	}
	if found.repeatsItself(own) {
		return id.refusal("what was added to it repeats its earlier events, which would count twice")
	}
	sampled := file.sampler.after(from)
	sampled.isTable, sampled.replaced = file.outliner.names != 0, j.last.source
	if from == 0 {
		sampled.chain = &file.chain
	}
	isOtherLog := func(d description) bool { return sampled.isOtherLog(d.sample, found.otherTimes(d.outline)) }
	for _, s := range id.suspects {
		if doubt := file.doubtAbout(s, found, others[s.name].outline, isOtherLog(others[s.name])); doubt != "" {
			return id.refusal(doubt)
		}
	}
	for source, d := range others {
		if source == id.source.name {
			continue
		}
		var some, most, mayBeStart bool
		if d.sample != nil && !isOtherLog(d) {
			some, most = sampled.overlap(d, d.outline == nil && j.last.source != id.source.name)
			mayBeStart = from == 0 && file.events < headEvents && d.sample.First == file.partial.Prefixes[0] && !found.departsFrom(d.outline)
		}
		most = most || found.repeats(d.outline)
		needsRemark := some && from == 0 && id.remark == ""
		if !most && !needsRemark && !mayBeStart {
			continue
		}
		s, err := j.candidate(ctx, source)
		if err == nil && s == nil && most {
			s, err = j.withdraw(ctx, source)
		}
		switch {
		case err != nil:
			return err
		case s == nil || s.isWithdrawn():
		case most && id.saved > 0:
			return id.refusal("what was added to it seems to be a copy or an edited copy of another file that was sent before, whose events would count twice")
		case most || mayBeStart && file.mayBeStartOf(s):
			return id.refusal(editedCopy)
		case needsRemark:
			id.remark = "some of its events are also in a file that was sent before, but too few for an edited copy, so all of it is sent"
		}
	}
	return nil
}

// withdraw takes the first offset of a source that was described and has not started, and returns what
// the source is then. If its sender is still at work, that one's first batch fails, and it compares its file again.
func (j *job) withdraw(ctx context.Context, source string) (*candidate, error) {
	_, err := j.Client.SendSource(ctx, j.Dataset, source, client.SourceBatch{To: 1, Metadata: withdrawn})
	if _, raced := client.OffsetMismatch(err); err != nil && !raced {
		return nil, err
	}
	s, err := j.candidate(ctx, source)
	if s == nil && err == nil {
		err = errOvertaken // by a drop
	}
	return s, err
}
