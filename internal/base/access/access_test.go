package access

import (
	"slices"
	"testing"
)

func everyRights() (all []Rights) {
	for bits := 1; bits < 1<<len(Scopes); bits++ {
		var scopes []Scope
		for i, scope := range Scopes {
			if bits>>i&1 != 0 {
				scopes = append(scopes, scope)
			}
		}
		for _, datasets := range []Datasets{nil, {"a"}, {"b"}, {"a", "b"}} {
			all = append(all, Rights{scopes, datasets})
		}
	}
	return all
}

// allowed has a bit for each scope on each dataset.
func allowed(r Rights) (bits int) {
	for i, scope := range Scopes {
		for j, dataset := range []string{"a", "b", "c"} {
			if r.Check(scope) == nil && (r.Datasets == nil || slices.Contains(r.Datasets, dataset)) {
				bits |= 1 << (3*i + j)
			}
		}
	}
	return bits
}

func TestCoverAndJoinMeanWhatIsAllowed(t *testing.T) {
	all := everyRights()
	for _, a := range all {
		for _, b := range all {
			both := allowed(a) | allowed(b)
			if a.Cover(b) != (both == allowed(a)) {
				t.Errorf("%v covers %v: %t", a, b, a.Cover(b))
			}
			if joined, ok := a.Join(b); ok != (allowed(joined) == both) {
				t.Errorf("%v and %v join as %v: %t", a, b, joined, ok)
			}
		}
	}
}

func BenchmarkCheck(b *testing.B) {
	r := Rights{[]Scope{Ingest, Query}, Datasets{"audit", "logs", "requests", "traces"}}
	for b.Loop() {
		if r.Check(Query) != nil || r.Datasets.CheckRead("traces") != nil {
			b.Fatal("refused")
		}
	}
}
