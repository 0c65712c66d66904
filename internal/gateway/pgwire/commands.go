package pgwire

import (
	"context"
	"regexp"
	"strings"
	"sync"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// command is a statement that the session answers itself.
type command struct {
	columns     []column
	tag         string
	endsFailure bool
	run         func(context.Context) ([][]value.Value, error)
}

// maxCommandBytes is more than any driver's statement.
const maxCommandBytes = 8 << 10

// lazily spares the nodes that have no PostgreSQL clients the compiling.
func lazily(pattern string) func() *regexp.Regexp {
	return sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(pattern) })
}

var leadingComments = lazily(`^(?s:\s+|--[^\n]*|/\*(?:[^*/]|\*+[^*/]|/[^*])*\*+/)*`)

// withoutLeadingComments drops those with which tools mark their statements. It leaves a nested one.
func withoutLeadingComments(text string) string {
	if len(text) > maxCommandBytes || !strings.Contains(text, "--") && !strings.Contains(text, "/*") {
		return text
	}
	return text[len(leadingComments().FindString(text)):]
}

func normalize(text string) string {
	if len(text) > maxCommandBytes {
		return "?"
	}
	return strings.ToLower(strings.Join(strings.Fields(text), " "))
}

func action(tag string, do func() error) *command {
	return &command{tag: tag, run: func(context.Context) ([][]value.Value, error) { return nil, do() }}
}

// command recognizes what drivers send by themselves, or returns nil.
func (s *session) command(original string) *command {
	original = withoutLeadingComments(original)
	text := normalize(original)
	verb, rest, _ := strings.Cut(text, " ")
	switch verb {
	case "":
		return action("", func() error { return nil })
	case "fetch", "move", "close":
		return s.cursorCommand(original)
	case "savepoint", "release":
		return s.savepoint(strings.ToUpper(verb))
	case "unlisten":
		return action("UNLISTEN", func() error { return nil })
	case "show":
		return s.show(strings.NewReplacer("time zone", "timezone", "transaction isolation level", "transaction_isolation").Replace(rest))
	case "begin", "start":
		return action("BEGIN", func() error {
			if err := checkIsolation(rest); err != nil {
				return err
			}
			s.transaction = inTransaction
			return nil
		})
	case "commit", "end", "rollback", "abort":
		if verb == "rollback" && strings.Contains(" "+rest, " to ") {
			return s.savepoint("ROLLBACK")
		}
		if rest != "" && rest != "work" && rest != "transaction" {
			return nil
		}
		commits := (verb == "commit" || verb == "end") && s.transaction != aborted
		c := action("ROLLBACK", func() error { return s.endTransaction(commits) })
		c.endsFailure = true
		if commits {
			c.tag = "COMMIT"
		}
		return c
	case "set":
		if strings.HasPrefix(rest, "transaction ") || strings.HasPrefix(rest, "session characteristics ") {
			return action("SET", func() error { return checkIsolation(rest) })
		}
		return s.setCommand(original)
	case "reset", "discard", "deallocate":
		tag := strings.ToUpper(verb)
		if verb != "reset" && rest == "all" { // Drivers look for these, to forget their prepared statements.
			tag += " ALL"
		}
		return action(tag, func() error { return s.forget(verb, strings.TrimPrefix(rest, "prepare ")) })
	}
	return nil
}

func checkIsolation(modes string) error {
	if strings.Contains(modes, "serializable") || strings.Contains(modes, "repeatable") || strings.Contains(modes, "snapshot") {
		return errorf(notSupported, "only READ COMMITTED is supported: each statement sees the latest events")
	}
	return nil
}

func (s *session) forget(verb, what string) error {
	if verb == "reset" && what != "all" {
		return s.settings.reset(strings.NewReplacer("time zone", "timezone", "session authorization", "session_authorization").Replace(what))
	}
	if verb != "deallocate" && what == "all" {
		s.settings.resetAll()
	}
	if verb == "discard" && what == "all" {
		s.dropPortals(func(p *portal) bool { return p.cursor != nil })
	}
	for name := range s.statements {
		if verb != "reset" && what == "all" || verb == "deallocate" && strings.EqualFold(name, strings.Trim(what, `"`)) {
			s.dropStatement(name)
		}
	}
	return nil
}

// endTransaction closes the cursors that belonged to it.
func (s *session) endTransaction(commits bool) error {
	s.settings.end(commits)
	s.transaction = idle
	s.dropPortals(func(p *portal) bool { return p.cursor != nil && !p.cursor.hold })
	return nil
}

// savepoint returns a command about savepoints. Nothing is ever changed, so all that one does is end a failure.
func (s *session) savepoint(tag string) *command {
	c := action(tag, func() error {
		if s.transaction == idle {
			return errorf(noTransaction, "savepoints can only be used in transaction blocks")
		}
		s.transaction = inTransaction
		return nil
	})
	c.endsFailure = tag == "ROLLBACK"
	return c
}
