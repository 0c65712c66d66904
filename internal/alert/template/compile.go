package template

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"text/template/parse"
	"time"
)

// A tenant's template is rewritten before Prometheus's package runs it. The rewrite looks up names that have dots, prints
// values with their digits, and charges each step to a budget, since the language has loops. expand.go has the functions that it calls.

// prologue declares the variables that a template may use.
const prologue = `{{$labels := .Labels}}{{$externalLabels := .ExternalLabels}}{{$value := .Value}}{{$values := .Values}}`

// maxArguments bounds what one call can make before it is charged.
const maxArguments = 32

// unsupported has Prometheus's functions that do more than format.
var unsupported = []string{"query", "externalURL", "pathPrefix"}

// Template is ready to be expanded. It is safe for concurrent use.
type Template struct {
	text string
	// rewritten is empty if the text has only placeholders.
	rewritten    string
	alternatives []string
}

// Parse reads a template. Check finds more faults.
func Parse(text string) (*Template, error) { return new(rewriter).compile(text) }

// ErrExternalLabels is Check's error for a template that works, but for reading labels that no cluster has.
var ErrExternalLabels = errors.New("$externalLabels is not supported: write $labels, since remote write puts the external labels on each series")

// Check returns an error if a template can't work. It runs every branch, on an alert that has all the labels and values that it names.
func Check(text string, budget *Budget) error {
	w := rewriter{runsAllBranches: true}
	t, err := w.compile(text)
	if err != nil || t.rewritten == "" {
		return err
	}
	sample := Data{Labels: []Pair{{"label", "0"}}, Values: []Pair{{"value", "1"}}, Now: time.Now()}
	for _, name := range w.names { // "0" passes for a number and for a duration
		sample.Labels, sample.Values = append(sample.Labels, Pair{name, "0"}), append(sample.Values, Pair{name, "1"})
	}
	_, err = t.expand(&expansion{Data: sample, budget: budget, isTrial: true})
	if err == nil && w.readsExternalLabels {
		return ErrExternalLabels
	}
	return err
}

// Alternatives returns the texts among which a template chooses, if it does nothing else.
func (t *Template) Alternatives() []string { return t.alternatives }

func alternativesOf(nodes []parse.Node) (texts []string, ok bool) {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(n parse.Node) bool { return len(nodes) > 1 && strings.TrimSpace(n.String()) == "" })
	if len(nodes) != 1 {
		return nil, len(nodes) == 0
	}
	switch node := nodes[0].(type) {
	case *parse.TextNode:
		return []string{string(node.Text)}, true
	case *parse.IfNode:
		texts, ok = alternativesOf(node.List.Nodes)
		others, othersOK := alternativesOf(cmp.Or(node.ElseList, new(parse.ListNode)).Nodes)
		if ok && othersOK {
			return append(texts, others...), true
		}
	}
	return nil, false
}

type rewriter struct {
	runsAllBranches, readsExternalLabels bool
	// names has what may be the name of a label or a value.
	names []string
	// values has the expressions for the values that the present action mentions.
	values []string
	err    error
}

func (w *rewriter) compile(text string) (*Template, error) {
	if HasOnlyPlaceholders(text) {
		return &Template{text: text}, nil
	}
	source := action.ReplaceAllStringFunc(text, func(found string) string {
		switch parts := action.FindStringSubmatch(found); parts[1] {
		case "labels":
			return fmt.Sprintf("{{index $labels %q}}", parts[2])
		case "values":
			return fmt.Sprintf("{{_digits %q}}", parts[2])
		}
		return found
	})
	tree, trees := parse.New("text"), map[string]*parse.Tree{}
	tree.Mode = parse.SkipFuncCheck // Prometheus's package checks the functions
	if _, err := tree.Parse(prologue+source, "", "", trees); err != nil {
		return nil, plain(err)
	}
	if len(trees) > 1 {
		return nil, errNested
	}
	declarations := strings.Count(prologue, "{{")
	alternatives, _ := alternativesOf(tree.Root.Nodes[declarations:])
	w.list(&parse.ListNode{Nodes: tree.Root.Nodes[declarations:]})
	return &Template{text, tree.Root.String(), alternatives}, w.err
}

// action matches a placeholder, or else any other action with all of its strings and comments.
var action = regexp.MustCompile(placeholder.String() + `|(?s)\{\{(?:"(?:\\.|[^"\\])*"|'(?:\\.|[^'\\])*'|\x60[^\x60]*\x60|/\*.*?\*/|.)*?\}\}`)

var errNested = errors.New("define, block and template are not supported")

// verbatim returns a node that is written out as some source text.
func verbatim(format string, args ...any) parse.Node {
	return parse.NewIdentifier(fmt.Sprintf(format, args...))
}

func command(function string) *parse.CommandNode {
	return &parse.CommandNode{NodeType: parse.NodeCommand, Args: []parse.Node{parse.NewIdentifier(function)}}
}

func (w *rewriter) list(list *parse.ListNode) {
	if list == nil {
		return
	}
	for i, node := range list.Nodes {
		switch node := node.(type) {
		case *parse.ActionNode:
			list.Nodes[i] = w.action(node)
		case *parse.IfNode:
			list.Nodes[i] = w.condition(node)
		case *parse.WithNode:
			w.branch(&node.BranchNode)
		case *parse.RangeNode:
			w.branch(&node.BranchNode)
			node.List.Nodes = slices.Insert(node.List.Nodes, 0, verbatim("{{_repeat %d}}", len(node.List.String())))
		case *parse.TemplateNode:
			w.err = errNested
		}
	}
}

// action returns one that prints nothing if a value that it mentions is absent.
func (w *rewriter) action(node *parse.ActionNode) parse.Node {
	w.values = nil
	w.pipe(node.Pipe)
	if len(node.Pipe.Decl) > 0 {
		return node
	}
	node.Pipe.Cmds = append(node.Pipe.Cmds, command("_show"))
	if len(w.values) == 0 {
		return node
	}
	return verbatim("{{if _present %s}}%s{{end}}", strings.Join(w.values, " "), node)
}

// condition returns one that is false if a value that it mentions is absent.
func (w *rewriter) condition(node *parse.IfNode) parse.Node {
	w.values = nil
	w.pipe(node.Pipe)
	values, otherwise := strings.Join(w.values, " "), cmp.Or(node.ElseList, new(parse.ListNode))
	w.list(node.List)
	w.list(otherwise)
	switch {
	case len(node.Pipe.Decl) > 0:
		return node
	case w.runsAllBranches:
		return verbatim("{{if %s}}{{end}}{{if true}}%s{{end}}{{if true}}%s{{end}}", node.Pipe, node.List, otherwise)
	}
	return verbatim("{{if and (_present %s) (%s)}}%s{{else}}%s{{end}}", values, node.Pipe, node.List, otherwise)
}

func (w *rewriter) branch(node *parse.BranchNode) {
	w.pipe(node.Pipe)
	w.list(node.List)
	w.list(node.ElseList)
}

func (w *rewriter) pipe(pipe *parse.PipeNode) {
	var charged []*parse.CommandNode
	for _, c := range pipe.Cmds {
		if len(c.Args) > 1+maxArguments {
			w.err = fmt.Errorf("a function may have %d arguments at most", maxArguments)
		}
		for i, argument := range c.Args {
			c.Args[i] = w.operand(argument)
			if i > 0 && isReference(argument) && c.Args[0].String() != "index" && c.Args[0].String() != "len" {
				c.Args[i] = verbatim("(_weigh %s)", c.Args[i])
			}
		}
		charged = append(charged, c, command("_charge"))
	}
	pipe.Cmds = charged
}

// isReference reports whether an operand may be large, though nothing is charged for making it.
func isReference(node parse.Node) bool {
	return slices.Contains([]parse.NodeType{parse.NodeVariable, parse.NodeField, parse.NodeChain, parse.NodeDot}, node.Type())
}

func (w *rewriter) operand(node parse.Node) parse.Node {
	switch node := node.(type) {
	case *parse.PipeNode:
		w.pipe(node)
	case *parse.ChainNode:
		node.Node = w.operand(node.Node)
	case *parse.StringNode:
		w.names = append(w.names, node.Text)
	case *parse.IdentifierNode:
		if slices.Contains(unsupported, node.Ident) {
			w.err = fmt.Errorf("the function %s is not supported", node.Ident)
		}
	case *parse.VariableNode:
		return w.path(node, node.Ident[0], node.Ident[1:])
	case *parse.FieldNode:
		return w.path(node, "."+node.Ident[0], node.Ident[1:])
	}
	return node
}

// path rewrites a variable or a field, and the names that follow it.
func (w *rewriter) path(node parse.Node, root string, rest []string) parse.Node {
	name := strings.Join(rest, ".")
	w.names = append(w.names, name)
	w.readsExternalLabels = w.readsExternalLabels || root == "$externalLabels" || root == ".ExternalLabels" || root == "$" && strings.HasPrefix(name, "ExternalLabels")
	switch {
	case (root == "$labels" || root == ".Labels") && name != "":
		return verbatim("(index %s %q)", root, name)
	case (root == "$values" || root == ".Values") && name != "":
		node = verbatim("(_number %q)", name)
		w.values = append(w.values, node.String())
	case root == "$value" || root == ".Value":
		w.values = append(w.values, root)
	}
	return node
}
