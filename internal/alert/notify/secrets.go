package notify

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"net/url"
	"regexp"
	"strings"

	"github.com/lanternwatch/shardlog/internal/rules"
)

// minTokenBytes is the length from which a part of a path, if it has a digit, is taken for a token.
const minTokenBytes = 20

var placeholderPattern = regexp.MustCompile(`redacted-[0-9a-f]{12}`)

// Redactor puts placeholders where targets have secrets. A placeholder is a keyed hash, so two
// targets that differ only in a secret stay apart, and yet no guess can be tested against it.
type Redactor struct {
	// Key must be the same on every node, and unknown to tenants.
	Key string
}

// Address returns a target without its secrets. Placeholders compare only within one scope.
func (r Redactor) Address(scope string, a rules.Address) rules.Address {
	a.URL = replaceSecrets(a.URL, r.placeholder(scope, a.URL), a.Type == Slack)
	if a.RoutingKey != "" {
		a.RoutingKey = r.placeholder(scope, a.RoutingKey)
	}
	return a
}

func (r Redactor) placeholder(scope, secret string) string {
	mac := hmac.New(sha256.New, []byte(r.Key))
	fmt.Fprintf(mac, "target %q %q", scope, secret)
	return fmt.Sprintf("redacted-%.6x", mac.Sum(nil))
}

// IsRedacted reports whether a text has a placeholder.
func IsRedacted(text string) bool { return placeholderPattern.MatchString(text) }

// replaceSecrets replaces each part of a URL that may grant access: the user name and the
// password, the query's values, the fragment, and the tokens in the path.
func replaceSecrets(rawURL, placeholder string, pathIsSecret bool) string {
	u, err := url.Parse(rawURL)
	if err != nil {
		return placeholder
	}
	found := false
	replace := func(secret string) string {
		if secret == "" {
			return ""
		}
		found = true
		return placeholder
	}
	if password, _ := u.User.Password(); password != "" {
		u.User = url.UserPassword(replace(u.User.Username()), replace(password))
	} else if u.User != nil {
		u.User = url.User(replace(u.User.Username()))
	}

	segments, restIsSecret := strings.Split(u.EscapedPath(), "/"), pathIsSecret || strings.HasPrefix(strings.ToLower(u.Host), "hooks.slack")
	for i, segment := range segments {
		segment, _ = url.PathUnescape(segment) // it has just been escaped
		switch {
		case segment == "services": // as in Slack's webhooks, also behind a relay
			restIsSecret = true
		case restIsSecret || len(segment) >= minTokenBytes && strings.ContainsAny(segment, "0123456789"):
			segments[i] = replace(segment)
		}
	}
	u.RawPath = strings.Join(segments, "/")
	u.Path, _ = url.PathUnescape(u.RawPath)

	parameters := strings.Split(u.RawQuery, "&")
	for i, parameter := range parameters {
		if name, text, _ := strings.Cut(parameter, "="); strings.Trim(text, "=") != "" {
			parameters[i] = name + "=" + replace(text)
		} else {
			parameters[i] = replace(parameter) // a bare token, perhaps with base64's padding
		}
	}
	u.RawQuery, u.Fragment = strings.Join(parameters, "&"), replace(u.Fragment)
	if !found {
		return rawURL
	}
	return u.String()
}

// quotedText is how net/http's errors show what a receiver sent.
var quotedText = regexp.MustCompile(`"(?:[^"\\]|\\.)*"`)

// withoutQuotes returns an error's text without what it quotes, since a receiver may echo the request.
func withoutQuotes(err error) string { return quotedText.ReplaceAllString(err.Error(), `"…"`) }
