package notify

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/rules"
)

func TestWhichPartsOfAURLAreSecret(t *testing.T) {
	for rawURL, want := range map[string]string{
		"HTTP://h:9093/alert%2Fmanager/":                     "HTTP://h:9093/alert%2Fmanager/",
		"http://ada:p%40ss@h/hook":                           "http://X:X@h/hook",
		"http://h/a%2Fb/Ab1dEf3hIjKlMn0p%2FQr5tUvWx9zAbCdE":  "http://h/a%2Fb/X",
		"http://token@h":                                     "http://X@h",
		"http://token:@h":                                    "http://X@h",
		"https://hooks.slack.com/services/T0/B0/abc":         "https://hooks.slack.com/services/X/X/X",
		"https://hooks.slack.com/triggers/T0/abc":            "https://hooks.slack.com/X/X/X",
		"http://relay/slack/services/T0/B0/abc":              "http://relay/slack/services/X/X/X",
		"https://h/integration/0123456789abcdef0123/enqueue": "https://h/integration/X/enqueue",
		"https://h/hook?key=abc&YWJjZA==#abc":                "https://h/hook?key=X&X#X",
		"http://ada:pass word@h":                             "X",
	} {
		if got := replaceSecrets(rawURL, "X", false); got != want {
			t.Errorf("%s is shown as %s, want %s", rawURL, got, want)
		}
	}
}

func TestAPlaceholderDependsOnTheKeyTheScopeAndTheSecret(t *testing.T) {
	seen := map[string]bool{}
	redacted := func(key, scope, url string) string { return Redactor{key}.Address(scope, rules.Address{URL: url}).URL }
	for _, shown := range []string{
		redacted("k", "r", "http://a:1@h"), redacted("k", "r", "http://a:2@h"), redacted("k", "s", "http://a:1@h"), redacted("l", "r", "http://a:1@h"),
	} {
		if seen[shown] || !IsRedacted(shown) {
			t.Errorf("got %s after %v", shown, seen)
		}
		seen[shown] = true
	}
}
