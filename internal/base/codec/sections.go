package codec

import (
	"cmp"
	"slices"
)

// A Section is an optional part at the end of a record, a verdict or a state. It
// is how a format grows: a section that is absent takes no bytes, so whatever an
// earlier build wrote still reads, and a state that uses nothing new keeps its digest.
//
// Replay must reach the same state from old records as the build that wrote them
// did. So a new rule may take effect only through a record that has a new kind or
// a new section.
type Section struct {
	tag Tag
	// present says whether to write the section. Decoding ignores it.
	present bool
	code    func(*Codec)
}

// Optional returns a section that is written only if present.
func Optional(t Tag, present bool, code func(*Codec)) Section { return Section{t, present, code} }

// WhenDecoded returns the section, made to call done once it has been read.
func (s Section) WhenDecoded(done func()) Section {
	return Optional(s.tag, s.present, func(c *Codec) {
		s.code(c)
		if c.decoding {
			done()
		}
	})
}

// Tag names a section within one format. Zero is reserved.
type Tag uint8

const endOfSections Tag = 0

// Sections codes those that are present, each behind its tag. They must be listed
// by rising tag, and nothing may follow them.
func (c *Codec) Sections(all ...Section) {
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
		all = c.readSection(Tag(c.in.Byte()), all)
	}
}

// InnerSections is sections for a part that other parts follow.
func (c *Codec) InnerSections(all ...Section) {
	if !c.decoding {
		c.Sections(all...)
		c.out = append(c.out, byte(endOfSections))
		return
	}
	for c.in.Err() == nil {
		next := Tag(c.in.Byte())
		if next == endOfSections {
			return
		}
		all = c.readSection(next, all)
	}
}

// readSection decodes one section, and returns those that may still follow.
func (c *Codec) readSection(t Tag, expected []Section) []Section {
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

// FlagSection is a section whose presence is all that it says.
func FlagSection(t Tag, set *bool) Section {
	return Section{t, *set, func(c *Codec) {
		if c.decoding {
			*set = true
		}
	}}
}

func AnyPresent(all []Section) bool {
	for _, s := range all {
		if s.present {
			return true
		}
	}
	return false
}

// ByTag puts sections in the order that they are coded in.
func ByTag(all []Section) []Section {
	slices.SortFunc(all, func(a, b Section) int { return cmp.Compare(a.tag, b.tag) })
	return all
}
