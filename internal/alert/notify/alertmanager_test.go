package notify

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/rules"
)

func TestAnAlertmanagersBodyIsNeverHeldWholeAndItsNamesStayShort(t *testing.T) {
	const names, alerts = 500, 20
	annotations := map[string]string{}
	for i := range rune(names) {
		annotations[string('一'+i)] = fmt.Sprint(i) // Each of these names becomes "_".
	}
	text, _ := json.Marshal(annotations)
	messages := Active(new(rules.Rule), slices.Repeat([]rules.Alert{{Firing: true}}, alerts), string(text))
	body := &alertmanagerBody{ctx: t.Context(), messages: messages, now: time.Unix(1, 0)}
	sent, err := io.ReadAll(body)
	var got []postableAlert
	if err != nil || json.Unmarshal(sent, &got) != nil || len(got) != alerts || len(got[0].Annotations) != names {
		t.Fatalf("%v: %.200s", err, sent)
	}
	if each := len(sent) / alerts; each > 3*len(text) || body.unread.Cap() > 4*each {
		t.Errorf("%d bytes of annotations take %d for each alert, and %d were held at once", len(text), each, body.unread.Cap())
	}
}
