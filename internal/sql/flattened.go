package sql

import (
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql/jsontext"
)

// An event's nested objects are stored as fields with dotted names. So in
// attrs->'user', attrs may be a string that holds JSON, or there may be a field
// attrs.user, or fields such as attrs.user.id. Which it is can differ from event
// to event, and the plan tries each.

// fieldPath is a field followed by constant keys.
type fieldPath struct {
	field string
	keys  []string
}

func (p fieldPath) with(key string) fieldPath {
	return fieldPath{p.field, append(slices.Clip(p.keys), key)}
}

func (p fieldPath) dotted() string { return strings.Join(append([]string{p.field}, p.keys...), ".") }

// isField reports whether e reads a field of the event, other than its time.
func (e *Expr) isField() bool { return e.Op == OpSlot && e.source == nil && !e.IsTime() }

// useAsObject notes that the field just named may be an object, which is known if any of its members is.
func (b *builder) useAsObject(field *Expr) string {
	if b.inDelete {
		b.fail("JSON operators are not allowed on a field in a delete; name a member with dots, as in %s.id", abbreviate(field.Name))
	}
	if b.objects == nil {
		b.objects = map[string]bool{}
	}
	b.objects[field.Name] = true
	return field.Name
}

// namedWithObjects returns a plan's Named, in which a field that is read as JSON
// gives way to a DerivedHasMembers. It stays too if the plan also reads it plainly,
// since that gives NULL for an object, and the answer must say so.
func (b *builder) namedWithObjects(plan *Plan) []string {
	if b.objects == nil {
		return plan.Named
	}
	plain, seen := map[string]bool{}, map[*Expr]bool{}
	var visit func(e *Expr)
	visit = func(e *Expr) {
		if e == nil || seen[e] || e.isCall("parse_json") && e.Args[0].isField() || e.isCall("field_to_json") && e.Args[0].isField() {
			return
		}
		if e.isCall(rewrittenNumber.name) {
			visit(e.Args[0]) // The other argument is the text that this one is read from.
			return
		}
		seen[e], plain[e.Name] = true, plain[e.Name] || e.isField()
		for _, arg := range e.Args {
			visit(arg)
		}
	}
	visit(plan.Filter)
	for _, key := range plan.Keys {
		visit(key)
	}
	for _, agg := range plan.Aggs {
		visit(agg.Arg)
		visit(agg.Filter)
	}
	var named []string
	for _, name := range plan.Named {
		if plain[name] || !b.objects[name] {
			named = append(named, name)
		} else {
			named = append(named, Derived{DerivedHasMembers, name}.name())
		}
	}
	return named
}

// noMembersOfKeys is for the result part of a grouped plan, where a field that is a key may be
// read as JSON. It is then just that key's value, so the members that it might have been
// flattened into are NULL. They are added to over, unless the statement names them itself.
func (p *planner) noMembersOfKeys(keys []*Expr, over map[*Expr]*Expr) {
	for _, key := range keys {
		if !key.isField() || !p.objects[key.Name] {
			continue
		}
		p.work(len(p.nodes))
		for _, e := range p.nodes {
			name := e.Name
			if derived, isDerived := DerivedOf(name); isDerived && derived.Kind != DerivedMatch {
				name = derived.Argument + "."
			}
			if e.isField() && over[e] == nil && strings.HasPrefix(name, key.Name+".") && !slices.Contains(p.out.Named, e.Name) {
				over[e] = &Expr{Op: OpConst}
			}
		}
	}
}

// memberAt returns, as JSON, the field of this name or else the object that its members were flattened from.
func (b *builder) memberAt(name string) *Expr {
	return b.coalesce(b.call("field_to_json", fieldAsJSON, b.field(name)), b.rebuilt(name))
}

// rebuilt returns the object that was flattened into the fields under a name.
func (b *builder) rebuilt(name string) *Expr {
	return b.withCaveat(b.derived(Derived{DerivedObject, name}, JSONB), rebuiltObject)
}

// atPath returns the JSONB at a path.
func (b *builder) atPath(p fieldPath) *Expr { return b.located(p, JSONB) }

// located is atPath for either kind of JSON.
func (b *builder) located(p fieldPath, kind DeclaredKind) *Expr {
	quotedKeys := make([]string, len(p.keys))
	for i, key := range p.keys {
		quotedKeys[i] = jsontext.Quote(key)
	}
	inText := b.call("parse_json", parseJSON(p.keys), b.field(p.field), b.constant(value.String(strings.Join(quotedKeys, "."))))
	if kind == JSON {
		inText = b.withCaveat(inText, rewrittenNumber, b.field(p.field))
	}
	flattened := b.rebuilt(p.field)
	if len(p.keys) > 0 {
		flattened = b.memberAt(p.dotted())
	}
	e := b.declareAs(b.coalesce(flattened, inText), kind)
	if b.paths == nil {
		b.paths = map[*Expr]fieldPath{}
	}
	b.paths[e] = p
	return e
}

// castToJSON is asJSON to the given kind.
func (b *builder) castToJSON(e *Expr, kind DeclaredKind) *Expr {
	text := e
	e = b.asJSON(text)
	path, isInField := b.paths[e]
	if isInField {
		return b.located(path, kind)
	}
	if kind == JSON && !text.isStructured() {
		e = b.withCaveat(e, rewrittenNumber, text)
	}
	return b.declareAs(e, kind)
}

// unlessFlattened gives ifFlattened where the object at a path was flattened, and
// otherwise general. It spares putting the object together, and finds keys that have dots.
func (b *builder) unlessFlattened(p fieldPath, ifFlattened, general *Expr) *Expr {
	exists := b.derived(Derived{DerivedHasMembers, p.dotted()}, Undeclared)
	return b.choose([]*Expr{exists}, []*Expr{ifFlattened, general})
}

// hasKey is the operator ?.
func (b *builder) hasKey(e, key *Expr) *Expr {
	general := b.call("json_has", jsonHas, e, key)
	path, isInField := b.paths[e]
	if !isInField || !key.isText() {
		return general
	}
	name := path.with(key.Value.Str()).dotted()
	has := b.logic(OpOr, b.not(b.isNull(b.field(name))), b.not(b.isNull(b.derived(Derived{DerivedHasMembers, name}, Undeclared))))
	return b.unlessFlattened(path, has, general)
}

// contains is the operator @> for JSON.
func (b *builder) contains(whole, part *Expr) *Expr {
	general := b.call("json_contains", jsonContains, whole, part)
	path, isInField := b.paths[whole]
	if !isInField || !part.isText() || jsontext.KindOf(part.Value.Str()) != jsontext.Object {
		return general
	}
	return b.unlessFlattened(path, b.logic(OpAnd, b.membersContain(nil, path, part.Value.Str())...), general)
}

// membersContain appends a test of the flattened object at a path for each leaf of a constant object.
func (b *builder) membersContain(tests []*Expr, p fieldPath, object string) []*Expr {
	for key, wanted := range jsontext.Members(object) {
		if jsontext.KindOf(wanted) == jsontext.Object && wanted != "{}" {
			tests = b.membersContain(tests, p.with(key), wanted)
			continue
		}
		test := b.call("json_member_contains", jsonContainsNested, b.memberAt(p.with(key).dotted()), b.constant(value.String(wanted)))
		tests = append(tests, b.coalesce(test, b.constant(value.Bool(false))))
	}
	return tests
}

// Member is a field of one event, named without the prefix of the object that it was flattened from.
type Member struct {
	Name  string
	Value value.Value
}

// ObjectOf puts a flattened object together again, as the value of a DerivedObject.
// members must be sorted by name. It raises TooLarge if the object is.
func ObjectOf(members []Member, w *Warnings) value.Value {
	if len(members) == 0 {
		return value.Null
	}
	size := 0
	for _, m := range members {
		size += len(m.Name) + len(m.Value.Str())
	}
	var object string
	if size <= jsontext.MaxBytes {
		object = nest(members, w)
	}
	if object == "" || len(object) > jsontext.MaxBytes {
		*w |= TooLarge
		return value.Null
	}
	return value.String(object)
}

// nest changes the members' names.
func nest(members []Member, w *Warnings) string {
	var pairs []jsontext.Pair
	scalars := map[string]bool{}
	for len(members) > 0 {
		first := members[0]
		key, _, isNested := strings.Cut(first.Name, ".")
		// An event can have both a and a.b. The second must then keep its dot.
		if !isNested || scalars[key] {
			text, trouble := fieldToJSON(first.Value)
			if trouble != noProblem {
				*w |= TooLarge
				text = value.String("null")
			}
			scalars[first.Name] = true
			pairs, members = append(pairs, jsontext.Pair{Key: first.Name, Value: text.Str()}), members[1:]
			continue
		}
		n := 0
		for ; n < len(members) && strings.HasPrefix(members[n].Name, first.Name[:len(key)+1]); n++ {
			members[n].Name = members[n].Name[len(key)+1:]
		}
		pairs, members = append(pairs, jsontext.Pair{Key: key, Value: nest(members[:n], w)}), members[n:]
	}
	return jsontext.ObjectOf(pairs)
}
