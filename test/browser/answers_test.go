package browser

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

// Each part has a browser and a tenant of its own, with the events of newShop.
func TestThePageShowsTheRightFigures(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "4", "--replicas", "1", "--log", "1", "--blob", "1", "--notify-allow", "127.0.0.1")
	for name, part := range map[string]func(shop){
		"search":      testSearch,
		"misspelt":    testMisspeltFields,
		"saving":      testSavingPanels,
		"variables":   testVariables,
		"damage":      testDamagedDashboard,
		"conflicts":   testConflicts,
		"investigate": testInvestigate,
		"edited":      testEditedRule,
		"annotation":  testAnOutdatedAnnotation,
		"pausing":     testPausingKeepsTheFigures,
		"reading":     testRefreshWhileReading,
		"instalments": testInstalments,
		"values":      testValuesAndTimes,
		"stumbles":    testStumbles,
		"tail":        testLiveTail,
		"measures":    testSeveralMeasures,
		"definitions": testDefinitions,
		"moving":      testANewQuestionMovesTheRange,
		"bounds":      testBoundsTakeTheFieldsType,
		"replacing":   testReplacingAPanel,
		"deleting":    testDeletingAChangedDashboard,
		"quiet":       testARulesPage,
		"cut":         testATailOutlastsACut,
		"logs":        testATraceFindsItsLogs,
		"old":         testOldFiguresNeverPassForNew,
		"unknown":     testSilencesThatCannotBeRead,
		"hung":        testAHungTailAndList,
		"retry":       testADashboardThatFailedToLoad,
		"panel":       testSavingAChangedPanel,
		"unseen":      testDeletesTakeOnlyWhatWasShown,
		"keys":        testUnknownKeysAreMarked,
		"warned":      testWarningsAreShown,
		"hour":        testASilenceOfAnyLength,
		"forms":       testFormsAreNotLostUnasked,
		"reader":      testAReaderIsOfferedNoChanges,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			startBrowser(t).run(name, func(p tab) { part(newShop(p, c, name)) })
		})
	}
}

// shop is a tab that is signed in as a tenant.
type shop struct {
	tab
	cluster *harness.Cluster
	token   string
	api     *client.Client
}

// shopRequests have counts that are powers of two, so a total says just which were counted.
var shopRequests = map[int]string{
	1:  `"service": "checkout", "status": 503, "level": "error", "duration_ms": 900, "message": "connection pool exhausted"`,
	2:  `"service": "checkout", "status": 200, "level": "info", "duration_ms": 20, "message": "retry level:warn seen"`,
	4:  `"service": "payments", "status": 503, "level": "error", "duration_ms": 700, "message": "can't reach bank at http://bank/pay"`,
	8:  `"service": "pay_outs", "status": 429, "level": "warn", "duration_ms": 30, "message": "user=bob panic in main.run(0x1)"`,
	16: `"service": "cart", "status": 404, "level": "info", "duration_ms": 10, "message": "item NOT found or gone", "host": "web 1"`,
	32: `"status": 500, "level": "error", "duration_ms": 50, "message": "pool is exhausted --verbose", "my field": 1`,
}

func newShop(p tab, c *harness.Cluster, tenant string) shop {
	token := c.Tenant(tenant)
	s := shop{p, c, token, c.Client(token)}
	var events []string
	for count, fields := range shopRequests {
		for range count {
			events = append(events, fmt.Sprintf(`{"time": %d, %s}`, time.Now().Add(-time.Minute).Unix(), fields))
		}
	}
	s.send("requests", events...)
	p.open(c.URL + "/#dataset=requests&token=" + token)
	s.seeCount(63)
	return s
}

func (s shop) send(dataset string, events ...string) {
	s.t.Helper()
	send(s.tab, s.cluster, s.token, dataset, events...)
}

func (s shop) putDashboard(name, variables, panels string) {
	s.t.Helper()
	document := fmt.Sprintf(`{"version": 1, "variables": [%s], "panels": [%s]}`, variables, panels)
	s.must(s.api.PutDashboard(s.t.Context(), name, json.RawMessage(document)))
}

func (s shop) putRule(rule client.Rule) {
	s.t.Helper()
	rule.Every = "2s"
	_, err := s.api.PutRule(s.t.Context(), rule)
	s.must(err)
}

// seeCount waits for Explore's chart to count some events.
func (s shop) seeCount(n int) {
	s.t.Helper()
	switch n {
	case 0:
		s.see("#chart", "Nothing matches")
	case 1:
		s.seeOnly("#chart .summary b", "1 event")
	default:
		s.seeOnly("#chart .summary b", fmt.Sprint(n, " events"))
	}
}

// visit opens a view afresh, so that nothing of the one before can pass for its answer.
func (s shop) visit(fragment string) {
	s.t.Helper()
	s.follow("view=cluster")
	s.see("#sign-in", "admin")
	s.follow(fragment)
}
