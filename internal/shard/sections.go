package shard

import (
	"cmp"
	"slices"
)

// A section is an optional part at the end of a record, a verdict or a state. It
// is how a format grows: a section that is absent takes no bytes, so whatever an
// earlier build wrote still reads, and a state that uses nothing new keeps its digest.
//
// Replay must reach the same state from old records as the build that wrote them
// did. So a new rule may take effect only through a record that has a new kind or
// a new section.
type section struct {
	tag tag
	// present says whether to write the section. Decoding ignores it.
	present bool
	code    func(*codec)
}

// tag names a section. These numbers are stored, so add only at the end.
type tag uint8

const (
	endOfSections tag = iota
	tagDatasets
	tagEraseWithin
	tagKeepFields
	tagForgetFields
	tagFields
	tagMeaning
	tagRetired
	tagMemories
	tagHastened
	tagTextDropped
	tagTenants
	tagVectors
	tagTickets
	tagAnnouncement
	tagCaller
	tagAudits
	tagKeepUndelivered
	tagReconciliation
	tagSlices
	tagCursor
	tagSalvage
	tagHomeLosses
	tagCall
	tagDates
	tagDrop
	tagReached
	tagKeyless
	tagListVersion
	tagSparing
	tagSeen
	tagLastDrop
	tagWholeHash
	tagTwins
	tagDropKey
	tagDoubts
	tagMend
	tagByKey
)

// The numbers between are free.
const tagUnlessAfter tag = 39

// These keep an accepted loss from expiring events by a stale retention: see Settings.RetentionHeld.
const (
	tagRetentionHeld tag = iota + 44
	tagUnlessUnreconciled
)

// These are for what follows an accepted loss or a restore: see setbacks.go, Doubts.Batches and spare.go.
const (
	tagSetbacks tag = iota + 46
	tagDoubtedBatches
	tagCleared
	tagRemembered
)

// tagSettingsVersion is for Narrow.Version.
const tagSettingsVersion tag = 50

// These are for calls that wait for others without a key.
const (
	tagSets tag = iota + 60
	tagConfirms
)

// tagByDataset is for Spare.ByDataset.
const tagByDataset tag = 70

// tagRenewsSpan is for Delete.RenewsSpan.
const tagRenewsSpan tag = 71

// tagBarsBatches is for Settings.BarsBatches.
const tagBarsBatches tag = 72

// sections codes those that are present, each behind its tag. They must be listed
// by rising tag, and nothing may follow them.
func (c *codec) sections(all ...section) {
	if !c.decoding {
		for _, s := range all {
			if s.present {
				c.out = append(c.out, byte(s.tag))
				s.code(c)
			}
		}
		return
	}
	for c.in.Len() > 0 && c.in.Err() == nil {
		all = c.readSection(tag(c.in.Byte()), all)
	}
}

// innerSections is sections for a part that other parts follow.
func (c *codec) innerSections(all ...section) {
	if !c.decoding {
		c.sections(all...)
		c.out = append(c.out, byte(endOfSections))
		return
	}
	for c.in.Err() == nil {
		next := tag(c.in.Byte())
		if next == endOfSections {
			return
		}
		all = c.readSection(next, all)
	}
}

// readSection decodes one section, and returns those that may still follow.
func (c *codec) readSection(t tag, expected []section) []section {
	for i, s := range expected {
		if s.tag == t {
			s.code(c)
			return expected[i+1:]
		}
	}
	c.unknownSection = true
	c.in.Fail()
	return nil
}

// flagSection is a section whose presence is all that it says.
func flagSection(t tag, set *bool) section {
	return section{t, *set, func(c *codec) {
		if c.decoding {
			*set = true
		}
	}}
}

func anyPresent(all []section) bool {
	for _, s := range all {
		if s.present {
			return true
		}
	}
	return false
}

// byTag puts sections in the order that they are coded in.
func byTag(all []section) []section {
	slices.SortFunc(all, func(a, b section) int { return cmp.Compare(a.tag, b.tag) })
	return all
}
