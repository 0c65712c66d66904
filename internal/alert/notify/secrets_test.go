package notify

import "testing"

func TestWhichPartsOfAURLAreSecret(t *testing.T) {
	for rawURL, want := range map[string]string{
		"HTTP://h:9093/alert%2Fmanager/":                     "HTTP://h:9093/alert%2Fmanager/",
		"http://ada:p%40ss@h/hook":                           "http://ada:X@h/hook",
		"http://token@h":                                     "http://X@h",
		"http://token:@h":                                    "http://X@h",
		"https://hooks.slack.com/services/T0/B0/abc":         "https://hooks.slack.com/services/X/X/X",
		"https://hooks.slack.com/triggers/T0/abc":            "https://hooks.slack.com/X/X/X",
		"http://relay/slack/services/T0/B0/abc":              "http://relay/slack/services/X/X/X",
		"https://h/integration/0123456789abcdef0123/enqueue": "https://h/integration/X/enqueue",
		"https://h/hook?key=abc&YWJjZA==#abc":                "https://h/hook?key=X&X#X",
		"http://ada:pass word@h":                             "X",
	} {
		if got := replaceSecrets(rawURL, "X"); got != want {
			t.Errorf("%s is shown as %s, want %s", rawURL, got, want)
		}
	}
}

func TestAPlaceholderDependsOnTheKeyTheScopeAndTheSecret(t *testing.T) {
	seen := map[string]bool{}
	for _, shown := range []string{
		Redactor{"k"}.URL("r", "http://a:1@h"), Redactor{"k"}.URL("r", "http://a:2@h"), Redactor{"k"}.URL("s", "http://a:1@h"), Redactor{"l"}.URL("r", "http://a:1@h"),
	} {
		if seen[shown] || !IsRedacted(shown) {
			t.Errorf("got %s after %v", shown, seen)
		}
		seen[shown] = true
	}
}
