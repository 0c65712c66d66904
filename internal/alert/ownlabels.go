package alert

import (
	"maps"
	"slices"

	"github.com/zeebo/xxh3"
)

// An alert's labels do not say which of them are the rule's own, and they outlive the definition that gave them.

// maxFormerLabels bounds Definition.FormerLabels. The oldest go first.
const maxFormerLabels = 256

func labelHash(name, text string) uint64 { return xxh3.HashStringSeed(text, xxh3.HashString(name)) }

// formerLabels returns the FormerLabels of a definition that follows d.
func (d *Definition) formerLabels(next Definition) []uint64 {
	former := slices.Clone(d.FormerLabels)
	for _, name := range slices.Sorted(maps.Keys(d.Labels)) {
		text, stays := next.Labels[name]
		hash := labelHash(name, d.Labels[name])
		if (!stays || text != d.Labels[name]) && !slices.Contains(former, hash) {
			former = append(former, hash)
		}
	}
	return former[max(0, len(former)-maxFormerLabels):]
}

// isOwnLabel reports whether a label is, or once was, in the rule's definition.
func (s *schedule) isOwnLabel(name, text string) bool {
	return s.labels[name] == text || slices.Contains(s.formerLabels, labelHash(name, text))
}
