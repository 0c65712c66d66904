package jsontext

import (
	"cmp"
	"strings"
)

// Compare orders two canonical values as jsonb does, with strings by their bytes.
func Compare(a, b string) int {
	// At the top alone, PostgreSQL puts the empty array before every scalar.
	switch {
	case a == b:
		return 0
	case a == "[]":
		return -1
	case b == "[]":
		return 1
	}
	return compare(a, b)
}

func compare(a, b string) int {
	kind := KindOf(a)
	if kind != KindOf(b) {
		return cmp.Compare(kind, KindOf(b))
	}
	switch kind {
	case String:
		return strings.Compare(Unquote(a), Unquote(b))
	case Number:
		return compareNumbers(a, b)
	case Array, Object:
		order := cmp.Compare(Length(a), Length(b))
		// An object's keys and values come in turn.
		for a, b = a[1:], b[1:]; order == 0; {
			var x, y string
			x, a = next(a)
			y, b = next(b)
			if x == "" {
				break
			}
			order = compare(x, y)
		}
		return order
	}
	return strings.Compare(a, b)
}

func compareNumbers(a, b string) int {
	a, aNegative := strings.CutPrefix(a, "-")
	b, bNegative := strings.CutPrefix(b, "-")
	aWhole, aFraction, _ := strings.Cut(a, ".")
	bWhole, bFraction, _ := strings.Cut(b, ".")
	order := cmp.Or(cmp.Compare(len(aWhole), len(bWhole)), strings.Compare(aWhole, bWhole),
		strings.Compare(strings.TrimRight(aFraction, "0"), strings.TrimRight(bFraction, "0")))
	switch {
	case aNegative && bNegative:
		return -order
	case aNegative:
		return -1
	case bNegative:
		return 1
	}
	return order
}

// Contains is whole @> part, over canonical values. Its work is up to the product of their lengths.
func Contains(whole, part string) bool { return lookup(Member).contains(whole, part) }

// DottedContains is Contains by DottedMember.
func DottedContains(whole, part string) bool { return lookup(DottedMember).contains(whole, part) }

// ContainsNested is Contains for two members with the same key.
func ContainsNested(whole, part string) bool { return lookup(Member).containsNested(whole, part) }

// A lookup finds an object's member.
type lookup func(object, key string) string

func (find lookup) contains(whole, part string) bool {
	if KindOf(whole) == Array && KindOf(part) < Array {
		part = "[" + part + "]" // allowed only at the top
	}
	return find.containsNested(whole, part)
}

func (find lookup) containsNested(whole, part string) bool {
	kind := KindOf(whole)
	if kind != KindOf(part) {
		return false
	}
	if kind < Array {
		return compare(whole, part) == 0
	}
	for key, wanted := range Members(part) {
		member := find(whole, key)
		if member == "" || !find.containsNested(member, wanted) {
			return false
		}
	}
	for wanted := range Elements(part) {
		if !find.someElementContains(whole, wanted) {
			return false
		}
	}
	return true
}

func (find lookup) someElementContains(array, part string) bool {
	for element := range Elements(array) {
		if find.containsNested(element, part) {
			return true
		}
	}
	return false
}

// Has is text ? key, over a canonical value: whether it has that key, holds that string or is that string.
func Has(text, key string) bool {
	if KindOf(text) == Object {
		return Member(text, key) != ""
	}
	return Contains(text, Quote(key))
}
