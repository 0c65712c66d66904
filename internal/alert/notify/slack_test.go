package notify

import (
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/rules"
)

func TestPeopleGetRoundedValues(t *testing.T) {
	for value, want := range map[string]string{
		"40.73898626243486499": "40.739", "-0.000123456789": "-0.000123457", "1234567.891": "1234567.89", "99.9999999": "100", "0.5": "0.5",
		"212.00000000000000000": "212", "12345678901234567890": "12345678901234567890", "1.23456789e-20": "1.23457e-20", "1200": "1200",
	} {
		set := rules.ChangeSet{Annotations: `{"summary":"is {{ $value }}"}`, Changes: []rules.Change{{Labels: `{"v":"1.23456789"}`, Values: `{"n":` + value + `}`}}}
		batch := Messages(&rules.Rule{ID: rules.ID{Name: "r"}}, []rules.ChangeSet{set})
		if text := string(slackBody(batch, "")); !strings.Contains(text, `r v=1.23456789 n=`+want+`\nis `+value+`\n`) {
			t.Errorf("Slack gets %s, want %s", text, want)
		}
		if text := string(batch[0].JSON("")); !strings.Contains(text, `{"n":`+value+`}`) {
			t.Errorf("a webhook gets %s", text)
		}
	}
}
