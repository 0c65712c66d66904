package alert

import (
	"net/url"
	"regexp"
	"slices"

	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/rules"
)

const maxURLBytes = 4 << 10

// Target is where a rule's changes go. In a rule it has either a Name, which is that of a named target, or an address of its own.
type Target struct {
	Name string `json:"name,omitempty"`
	Type string `json:"type,omitempty"`
	URL  string `json:"url,omitempty"`
	// RoutingKey is PagerDuty's, for which URL is optional.
	RoutingKey string `json:"routing_key,omitempty"`
	// Headers are a webhook's.
	Headers notify.Headers `json:"headers,omitempty"`
}

func targetAt(name string, a rules.Address) Target {
	return Target{Name: name, Type: a.Type, URL: a.URL, RoutingKey: a.RoutingKey, Headers: notify.Headers(a.Headers)}
}

func (t Target) address() rules.Address {
	return rules.Address{Type: t.Type, URL: t.URL, RoutingKey: t.RoutingKey, Headers: string(t.Headers)}
}

// secretText has all of the target that may hold a secret.
func (t Target) secretText() string { return t.URL + " " + t.RoutingKey + " " + string(t.Headers) }

var routingKeyPattern = regexp.MustCompile(`^[!-~]{1,255}$`)

// VariablePattern matches ${NAME} in a target, which the command reads from its environment.
var VariablePattern = regexp.MustCompile(`\$\{[A-Za-z_]\w*\}`)

// normalized checks a target of a rule. Its errors quote no secret.
func (t Target) normalized() (Target, error) {
	refuse := func(format string, args ...any) (Target, error) {
		return Target{}, apierr.New(apierr.BadRequest, format, args...)
	}
	headers, headersErr := t.Headers.Normalized()
	parsed, _ := url.Parse(t.URL) // the policy refuses a bad one
	switch {
	case t.Name != "" && t.address() != rules.Address{}:
		return refuse(`a rule's target has either a "name", which refers to a named target, or a "type" and an address of its own`)
	case t.Name != "":
		return t, checkName("target", t.Name)
	case !slices.Contains(notify.Types, t.Type):
		return refuse(`a target's "type" must be one of %q`, notify.Types)
	case t.Type == notify.PagerDuty && !routingKeyPattern.MatchString(t.RoutingKey):
		return refuse(`a target of type %q needs a "routing_key": the integration's key, without spaces`, t.Type)
	case t.Type != notify.PagerDuty && t.RoutingKey != "":
		return refuse(`only a target of type %q has a "routing_key"`, notify.PagerDuty)
	case t.Type != notify.Webhook && t.Headers != "":
		return refuse(`only a target of type %q has "headers"`, notify.Webhook)
	case VariablePattern.MatchString(t.secretText()):
		return refuse("a target has a variable such as ${NAME}, which the cluster does not expand: " +
			"give its value, or use 'shardlog apply' or 'shardlog alert apply'")
	case len(t.URL) > maxURLBytes:
		return refuse(`a target's "url" may be %d bytes at most`, maxURLBytes)
	case headersErr != nil:
		return refuse("%v", headersErr)
	case parsed != nil && parsed.User != nil && headers.Values()["Authorization"] != "":
		return refuse(`a target can't have both credentials in its "url" and the header Authorization`)
	}
	t.Headers = headers
	return t, nil
}
