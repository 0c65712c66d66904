package blob

import "context"

// Condition says whether an object can be read whole. A listed name does not: it may be that of a lone fragment, or of a stale copy.
type Condition int

const (
	// Unreachable means that it can't be read now, but that some node is silent or has another list of members. Ask again later.
	Unreachable Condition = iota
	// Readable means that there is an intact copy, or enough intact fragments.
	Readable
	// Lost means that every node has answered, and that they have too little of it, or nothing.
	Lost
	// Deleted means that some node knows of its delete. Any parts that others still have are about to go.
	Deleted
)

func (c Condition) String() string {
	return [...]string{"unreachable", "readable", "lost", "deleted"}[c]
}

// Surveyor is a Store that may list an object which it can't read.
type Surveyor interface {
	// Survey returns the condition of each object. All their names have the prefix.
	Survey(ctx context.Context, prefix string, names []string) ([]Condition, error)
}

type discountedKey struct{}

// Discounting returns the context of a survey that counts nothing on one node, whether or not that answers.
func Discounting(ctx context.Context, node string) context.Context {
	return context.WithValue(ctx, discountedKey{}, node)
}

// IsDiscounted is for a Surveyor.
func IsDiscounted(ctx context.Context, node string) bool { return ctx.Value(discountedKey{}) == node }

const surveyPage = 1000

// Survey goes by the listing of a store that is no Surveyor. A store that wraps another must pass it on.
func Survey(ctx context.Context, s Store, prefix string, names []string) ([]Condition, error) {
	if surveyor, ok := s.(Surveyor); ok {
		return surveyor.Survey(ctx, prefix, names)
	}
	listed, unlisted := map[string]bool{}, Lost
	for after, more := "", len(names) > 0; more; {
		page, err := s.List(ctx, prefix, after, surveyPage)
		if err != nil {
			return nil, err
		}
		for _, name := range page.Names {
			listed[name], after = true, name
		}
		if page.Incomplete || page.Partial {
			unlisted = Unreachable
		}
		more = page.More && len(page.Names) > 0
	}
	conditions := make([]Condition, len(names))
	for i, name := range names {
		conditions[i] = unlisted
		if listed[name] {
			conditions[i] = Readable
		}
	}
	return conditions, nil
}
