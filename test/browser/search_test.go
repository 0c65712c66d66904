package browser

import (
	"strings"

	"github.com/lanternwatch/shardlog/client"
)

// search types into the search box of a fresh Explore.
func (s shop) search(box, typed string) {
	s.t.Helper()
	s.visit("dataset=requests&live=off")
	s.see("#fields", "service")
	s.enter(box, typed)
	s.click(".search-bar button", "Search")
	s.await(`link.size > 2`, "true")
}

func testSearch(s shop) {
	for count, searches := range map[int][]string{
		0:  {`service:"pay*"`, `checkout AND payments`, `service:pa_*`, `level status:503 =error`},
		1:  {`"pool exhausted"`, `'pool exhausted'`, `‘pool exhausted’`, `“pool exhausted”`, `"pool exh"*`, `service:checkout AND level:error`, `service='checkout' and status = 503`, `checkout && exhausted`},
		3:  {`service='checkout'`, `service=="checkout"`, `service:“checkout”`, `"service":"checkout"`},
		4:  {`can't`, `'can't reach'`, `http://bank/pay`, `status:503 -service:check*`},
		5:  {`status: 503`, `status : 503`, `status:>=503`, `status > 500`, `(service:checkout OR service:payments) level:error`, `NOT NOT status:503`},
		8:  {`main.run(0x1)`, `(main.run(0x1))`, `user=bob`, `service:pay_*`},
		12: {`service:pay*`},
		16: {`host:"web 1"`, `host:*`, `status:404 not found`, `"NOT found"`, `found or gone`},
		17: {`cart OR checkout AND level:error`, `checkout level:error OR cart`},
		24: {`status:(404 OR 429)`, `status:404 or status:429`, `status:404 || status:429`, `status:4*`, `status:(>400 AND <500)`},
		30: {`-exhausted`, `NOT(pool)`},
		32: {`--verbose`, `"my field":1`, `-service:*`},
		33: {`pool AND exhausted`, `pool exhausted`, `exhaust*`, `message:*exhausted*`},
		44: {`NOT (service:checkout OR service:cart)`, `-(checkout OR cart)`, `service!=checkout !service:cart`},
		47: {`-host:"web 1"`, `not service:cart`, `status<>404`},
		61: {`-"retry level:warn seen"`},
	} {
		for _, typed := range searches {
			s.t.Log(typed)
			s.search("words", typed)
			s.seeCount(count)
		}
	}
	for typed, reason := range map[string]string{
		`pool AND`:                    "a term must follow “AND”",
		`OR pool`:                     "a term must come before OR",
		`(pool OR bank`:               "“(” is not closed",
		`pool)`:                       "“)” has no “(”",
		`"pool exhausted`:             "quote is not closed",
		`‘pool exhausted`:             "quote is not closed",
		`status: level:error`:         "status: needs a value",
		`status=>500`:                 "=> is not one of",
		`service=~"pay.*"`:            "=~ is not one of",
		`status:[500 TO 599]`:         "write a range as",
		strings.Repeat("(", 99) + "a": "nested more than",
	} {
		s.search("words", typed)
		s.see(".search-bar [role=alert]", reason)
		s.seeOnly("#chart .empty, #below .empty", "The search was not run.|The search was not run.")
	}
	s.photograph("unread-search")
	for typed, note := range map[string]string{`503`: "write field:503", `pool or bank`: "write OR", `*pay*`: "only a last *", `nosuch:thing`: "searched for as text"} {
		s.search("words", typed)
		s.see(".search-bar .warn", note)
	}

	s.search("words", "message:exhausted")
	s.see("#chart", "Nothing matches.field:value must match all of a value")

	s.search("words", `level:error (service:pay* OR "pool exhausted")`)
	s.seeOnly(".chip", "level = error×")
	s.seeCount(5)
	s.photograph("search")

	// The same words mean the same in a rule and in a dashboard's JSON.
	s.click("a", "Create alert")
	s.enter("window", "1h")
	s.enter("threshold", "0")
	s.enter("name", "searched")
	s.see("pre", "LIKE")
	s.click("button", "Create")
	s.seeOnly("#alerts .pair", "value 5")
	s.click("#alerts .investigate", "")
	s.seeCount(5)
	s.putDashboard("d", "", `{"kind": "number", "search": {"dataset": "requests", "words": "status:404 OR service:pay*"}}`)
	s.follow("view=dashboards&dashboard=d")
	s.seeOnly(".total", "28")

	// SQL's search() has no operators, and says so.
	s.follow(sqlLink(`SELECT count(*) FROM requests WHERE search('"pool" OR bank')`))
	s.see("#below .notice", "looks for AND, OR and NOT as words")
	s.follow(sqlLink(`SELECT count(*) FROM requests WHERE search('"item NOT found" or gone')`))
	s.seeOnly("#below .notice, #below td", "16")
}

func testMisspeltFields(s shop) {
	for box, typed := range map[string]string{"words": "servce:cart", "where": "servce = 'cart'"} {
		s.search(box, typed)
		s.see(".search-bar [role=alert]", "service")
		s.await(`/not run|No answer/.test(text('#chart'))`, "true")
	}
	s.photograph("misspelt")
	s.search("words", `"servce:cart"`)
	s.seeCount(0)
	s.follow(sqlLink("SELECT count(*) FROM requests WHERE stauts = 503"))
	s.see("#below [role=alert]", "status")

	s.putDashboard("d", "", `{"kind": "number", "search": {"dataset": "requests"}}`)
	s.follow("view=dashboards&dashboard=d")
	s.click("button", "Edit")
	s.click("button", "Add a variable")
	s.enter("field", "servce")
	s.click("dialog button", "Add")
	s.see("dialog [role=alert]", "service")

	// Names that the user did not type there are no misspellings.
	s.send("near", `{"traceid": "t", "services": "cart"}`)
	s.follow("view=trace&dataset=near&trace=t")
	s.see("#trace", "Nothing matches")
	s.putDashboard("near", `{"dataset": "requests", "field": "service"}`, `{"kind": "sql", "sql": "SELECT count(*) FROM near WHERE $variables"}`)
	s.follow(`view=dashboards&dashboard=near&var.service="cart"`)
	s.seeOnly(".panel td", "1")
	s.putRule(client.Rule{Name: "r", UnknownFields: "null", SQL: "SELECT count(*) FROM requests WHERE hosts IS NULL AND status = 503"})
	s.follow("view=alerts&rule=r")
	s.click("#alerts .investigate", "")
	s.seeCount(5)
}
