package eventfile

import (
	"encoding/csv"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
)

func TestCSVLayouts(t *testing.T) {
	const clean = "time,service,status\n2026-01-06T09:00:00Z,cart,200\n2026-01-06T09:00:01Z,päy,503\n"
	const events = `{"time":"2026-01-06T09:00:00Z","service":"cart","status":200} {"time":"2026-01-06T09:00:01Z","service":"päy","status":503}`
	with := func(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(clean) }
	allQuoted := `"` + strings.TrimSuffix(with(",", `","`, "\n", "\"\r\n\""), `"`)
	try(t, "in.CSV", map[string]sample{
		"clean":              {content: clean, events: events},
		"semicolons":         {content: with(",", ";"), events: events},
		"tabs":               {content: with(",", "\t"), events: events},
		"Excel's hint":       {content: "sep=^\n" + with(",", "^"), events: events},
		"a named separator":  {content: with(",", " "), options: Options{Separator: " "}, events: events},
		"CR":                 {content: with("\n", "\r"), events: events},
		"spaces":             {content: with(",", ", "), events: events},
		"empty rows":         {content: with("\n", "\n,,\n  \n\n"), events: events},
		"a rule":             {content: with("status\n", "status\n----,,-\n"), events: events},
		"an empty column":    {content: with("\n", ",\n"), events: events},
		"a mark and quotes":  {content: "\uFEFF" + allQuoted, events: events},
		"spaces and quotes":  {content: strings.ReplaceAll(allQuoted, ",", " , "), events: events},
		"two files joined":   {content: with("200\n", "200\n\uFEFFtime,service,status\n"), events: events},
		"UTF-16":             {content: utf16(clean, unicode.UseBOM), events: events},
		"Windows-1252 named": {content: with("ä", "\xe4"), options: Options{Encoding: "windows-1252"}, events: events},
		"Windows-1252":       {content: with("ä", "\xe4"), refusal: "line 3: the text is not UTF-8: name its encoding"},
		"bare UTF-16":        {content: utf16(clean, unicode.IgnoreBOM), refusal: "UTF-16"},
		"quotes":             {content: "a,b\n\"x,\r\n\"\"y\"\"\",5\" disk\n", events: `{"a":"x,\n\"y\"","b":"5\" disk"}`, options: Options{Header: true}},
		"an index":           {content: ",a\n0,x\n", events: `{"column_1":0,"a":"x"}`, options: Options{Header: true}},
		"no header":          {content: "0.5,200\n1.5,200\n", refusal: "the first row looks like data"},
		"names given":        {content: "0.5,200\n", options: Options{Columns: []string{"ms", "status"}}, events: `{"ms":0.5,"status":200}`},
		"years for names":    {content: "land,2026\nx,1\n", options: Options{Header: true}, events: `{"land":"x","2026":1}`},
		"empty":              {refusal: "the file is empty"},
		"a title":            {content: "Report\n\n" + clean, refusal: "no title stands above the header"},
		"a padded title":     {content: "Report,,\n,,\n" + clean, refusal: `line 1: "Report" looks like a title`},
		"units":              {content: "a,n\n,ms\nx,1\ny,5\n", refusal: "line 2: the row looks like units or a second header"},
		"title, semicolons":  {content: "Report\n" + with(",", ";"), refusal: `the separator ";"`},
		"totals":             {content: "a,n\nx,1\ny,2.5\nTotal,3.5\n", refusal: "line 4: the row has the totals"},
		"a short row":        {content: "a,b\n\"1\n\",2\n\n3\n", refusal: "line 5: the row has 1 cells"},
		"an open quote":      {content: "a,b\n1,\"x\n2,y\n", refusal: "line 2: a quote is never closed"},
		"a stray quote":      {content: "a,b\n1,\"x\"y\"\n", refusal: "line 2: \"y\\\"\" follows the quote"},
		"one name twice":     {content: "a,a\n1,\n", refusal: `two columns are called "a"`},
		"a bad time":         {content: "time,n\n2026-01-06T09:00:00Z,1\n\nsoon,2\n", refusal: `line 4: field "time": time "soon"`},
	})
}

func TestStrayQuotesSwallowNoRows(t *testing.T) {
	const terms = "term\tn\n\"red shoes\t1\nbag\t2\nmonitor 27\"\t3\n"
	try(t, "in.tsv", map[string]sample{
		"rows between":      {content: terms, refusal: "line 2: a quote begins a cell that ends only on line 4"},
		"as text":           {content: terms, options: Options{Quotes: "none"}, events: `{"term":"\"red shoes","n":1} {"term":"bag","n":2} {"term":"monitor 27\"","n":3}`},
		"as one cell":       {content: terms, options: Options{Quotes: "csv"}, events: `{"term":"red shoes\t1\nbag\t2\nmonitor 27","n":3}`},
		"ditto marks":       {content: "n,city\n1,Rome\n2,\"\n3,\"\n", refusal: "--quotes none"},
		"one column":        {content: "term\n\"red\nbag\n27\"\n", refusal: "--quotes none"},
		"in the header":     {content: "\"term\tn\nbag\t2\n27\"\tx\n", refusal: "--quotes none"},
		"a short row too":   {content: strings.Replace(terms, "bag\t2", "bag", 1), refusal: "--quotes none"},
		"beside true ones":  {content: "s,n\n\"a,b\",0\n\"red,1\n" + strings.Repeat("bag,2\n", 9) + "27\",3\n", refusal: "--quotes none"},
		"text after one":    {content: "term\tn\n\"red\" shoes\t1\n", refusal: "--quotes none"},
		"an empty cell":     {content: "n\tterm\n1\t\"red\n2\t\"\"\n3\t27\"\n", refusal: "--quotes none"},
		"a few beside true": {content: "n,s\n1,\"a,b\"\n2,\"red\n3,27\"\n", refusal: "--quotes none"},
		"words beside true": {content: "who,s\nann,\"a,b\"\nbob,\"red\ncy,hat\ndi,27\"\n", options: Options{Header: true}, refusal: "--quotes none"},
		"one column, empty": {content: "term\n\"red\n\"\"\nbag\n27\"\n", refusal: "--quotes none"},
		"JSON":              {content: "n,s\n1,\"[\n" + strings.Repeat("1,\n", 9) + "1\n]\"\n", events: `{"n":1,"s":"[\n` + strings.Repeat(`1,\n`, 9) + `1\n]"}`},
		"all in quotes":     {content: "\"a\",\"s\"\n\"x\",\"Hi\nyes, do\"\n", options: Options{Header: true}, events: `{"a":"x","s":"Hi\nyes, do"}`},
		"lines of text":     {content: "n\ts\n1\t\"a\nb\"\n", events: `{"n":1,"s":"a\nb"}`},
		"proven later":      {content: "n,s\n1,\"Hi\nyes, do\"\n2,\"a,b\"\n", events: `{"n":1,"s":"Hi\nyes, do"} {"n":2,"s":"a,b"}`},
	})
	pipe := &File{warned: map[string]bool{}}
	if err := pipe.readCSV(strings.NewReader(terms), func(e Event) error { t.Errorf("a pipe gave %s", e.JSON); return nil }); err == nil {
		t.Error("a pipe was not refused")
	}
}

func TestCSVTypesGoByColumn(t *testing.T) {
	try(t, "in.csv", map[string]sample{
		"three parts":       {content: "v\n1.10\n1.1\n1.10.2", events: `{"v":"1.10"} {"v":"1.1"} {"v":"1.10.2"}`, warning: `"1.10.2" on line 4`},
		"quoted versions":   {content: "v\n\"1.10\"\n\"1.1\"", events: `{"v":"1.10"} {"v":"1.1"}`, warning: `"v" is sent as text`},
		"quoted on purpose": {content: "v,n\n\"3.10\",1", events: `{"v":"3.10","n":1}`, warning: `"v" is sent as text`},
		"called version":    {content: "app_version\n3.10\n3.9", events: `{"app_version":"3.10"} {"app_version":"3.9"}`, warning: "versions"},
		"two spellings":     {content: "v\n1.10\n1.1", events: `{"v":1.10} {"v":1.1}`, warning: "--text keeps them apart"},
		"prices":            {content: "\"conversion\"\n\"1.50\"\n\"2.25\"", events: `{"conversion":1.50} {"conversion":2.25}`},
		"exponents":         {content: "p\n.5\n1e-08\n1E5\n+2", events: `{"p":0.5} {"p":1e-08} {"p":1E5} {"p":2}`},
		"hex":               {content: "id\n12e4\n1234", events: `{"id":"12e4"} {"id":"1234"}`, warning: `"12e4" on line 2`},
		"phones":            {content: "tel\n+4930123", events: `{"tel":"+4930123"}`},
		"zip codes":         {content: "zip\n10115\n01067", events: `{"zip":"10115"} {"zip":"01067"}`, warning: `"01067" on line 3`},
		"long ids":          {content: "id\n9223372036854775807\n12345678901234567890", events: `{"id":9223372036854775807} {"id":"12345678901234567890"}`},
		"addresses":         {content: "ip;n\n192.168.100.200;1,5", events: `{"ip":"192.168.100.200","n":1.5}`},
		"booleans":          {content: "a,b,c\nTrue,t,f\nFALSE,f,f", events: `{"a":true,"b":true,"c":"f"} {"a":false,"b":false,"c":"f"}`},
		"NULL":              {content: "s,n\n\"\\N\",1\n\\N,\\N", events: `{"s":"\\N","n":1} {}`},
		"no value":          {content: "land,n\nNA,1\nDE,NA", events: `{"land":"NA","n":1} {"land":"DE"}`, warning: `"NA" on line 3 is taken for no value`},
		"padding":           {content: "a,b\n x ,\" y \"", events: `{"a":"x","b":" y "}`, warning: "loses the spaces", options: Options{Header: true}},
		"--text":            {content: "a,b\n 1,2", options: Options{Text: []string{"a"}}, events: `{"a":" 1","b":2}`},
		"--text of nothing": {content: "a\n1", options: Options{Text: []string{"b"}}, refusal: `no column "b"`},
		"decimal commas":    {content: "a;b\n1.234,5;1.234\n-0,25;1\u00a0000", events: `{"a":1234.5,"b":1234} {"a":-0.25,"b":1000}`},
		"thousands":         {content: "a\n\"1,234.5\"\n−7", events: `{"a":1234.5} {"a":-7}`, warning: "grouped thousands"},
		"either":            {content: "a\n7\n\"1,234\"", refusal: `"1,234" on line 3, which may have a decimal comma`},
		"--decimal point":   {content: "a\n\"1,234\"", options: Options{Decimal: "point"}, events: `{"a":1234}`, warning: "grouped thousands"},
		"--decimal comma":   {content: "a\n\"1,234\"", options: Options{Decimal: "comma"}, events: `{"a":1.234}`},
		"brackets":          {content: "a\n1.5\n(0.25)", refusal: `column "a" has numbers, but "(0.25)" on line 3`},
		"infinity":          {content: "a\n1.5\ninf", refusal: `"inf" on line 3 is not a finite number`},
		"units":             {content: "a\n12.5 ms\n3 ms", events: `{"a":"12.5 ms"} {"a":"3 ms"}`, warning: `is sent as text, since "12.5 ms" on line 2`},
		"percentages":       {content: "a\n5%", events: `{"a":"5%"}`, warning: `is sent as text, since "5%" on line 2`},
	})
}

func TestAGrownFileSaysWhichColumnsChanged(t *testing.T) {
	f := open(t, "in.csv", "a,b,c\n1,1,\n2,2,\nx,3,4\n", Options{})
	must(eventsOf(f))
	if err := f.CheckTypesSince(2); err == nil || !strings.Contains(err.Error(), `"a" has numbers in the first 2 rows`) {
		t.Errorf("got %v", err)
	}
	must(0, f.CheckTypesSince(3))
}

func TestALivePipeOfCSVFlows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, out := io.Pipe()
		events, done := make(chan string, 9), make(chan error)
		f := &File{warned: map[string]bool{}}
		go func() { done <- f.readCSV(in, func(e Event) error { events <- string(e.JSON); return nil }) }()
		must(io.WriteString(out, "a,b\n1,1\n2,y\n"))
		time.Sleep(2 * windowWait)
		if len(events) != 2 {
			t.Errorf("%d events have come while the pipe is open", len(events))
		}
		must(io.WriteString(out, "x,3\n"))
		out.Close()
		if err := <-done; err == nil || !strings.Contains(err.Error(), `"a" was sent as numbers, and the rows from line 4 on make it text`) || len(events) != 2 {
			t.Errorf("a change of type gave %v, and %d events in all", err, len(events))
		}
		for _, want := range []string{`{"a":1,"b":"1"}`, `{"a":2,"b":"y"}`} {
			if got := <-events; got != want {
				t.Errorf("got %s, want %s", got, want)
			}
		}
	})
}

// FuzzCSV checks that what encoding/csv can split is split alike, and that every row becomes valid JSON.
func FuzzCSV(f *testing.F) {
	for _, seed := range []string{"a,b\n1,\"x\"\"\r\n\"\n", "a;b\n1.234,5;-.5e+3\n−1;NA\n", "a\n\"1,234.5\"\n+1\n"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := eventsOf(open(t, "in.csv", text, Options{})); err != nil && strings.Contains(err.Error(), "invalid JSON") {
			t.Fatal(err)
		}
		want, err := csv.NewReader(strings.NewReader(text)).ReadAll()
		if err != nil || !utf8.ValidString(text) || strings.ContainsAny(strings.ReplaceAll(text, "\r\n", ""), "\r\x00\uFEFF") {
			return
		}
		s := must(newRowScanner(strings.NewReader(text), ","))
		s.quotes.trusted = true
		for _, cells := range want {
			if strings.TrimSpace(strings.Join(cells, "")) == "" {
				continue
			}
			if r, err := s.next(); err != nil || !slices.EqualFunc(r.cells, cells, func(c cell, text string) bool { return c.text == text }) {
				t.Fatalf("got %v, %v; want %q", r.cells, err, cells)
			}
		}
	})
}

func TestARowOfTextIsNotTakenForAHeaderInSilence(t *testing.T) {
	const data, either = "the first row looks like data", "give --header"
	try(t, "in.csv", map[string]sample{
		"can't be told":     {content: "alice,paris\nbob,rome\n", refusal: either},
		"one row":           {content: "alice,paris\n", warning: `nothing is sent, since its only row ("alice, paris")`},
		"one column":        {content: "alice\nbob\n", refusal: either},
		"a gap over digits": {content: "alice,\nbob,7\n", refusal: either},
		"NA over digits":    {content: "alice,NA\nbob,7\n", refusal: either},
		"values recur":      {content: "cart,info\npay,info\ncart,error\n", refusal: data},
		"addresses":         {content: "alice,a@example.com\nbob,b@example.com\n", refusal: data},
		"paths":             {content: "GET,/cart\nPUT,/pay\n", refusal: data},
		"hosts":             {content: "10.0.0.1,up\n10.0.0.2,down\n", refusal: data},
		"booleans":          {content: "alice,true\nbob,false\n", refusal: data},
		"usual names":       {content: "name,city\nbob,rome\n", events: `{"name":"bob","city":"rome"}`},
		"a key":             {content: "shop_id,motto\nx,y\n", events: `{"shop_id":"x","motto":"y"}`},
		"usual values":      {content: "Red team,Mexico City\nBlue team,Kansas City\n", refusal: either},
		"a word over paths": {content: "verb,page\nGET,/cart\n", events: `{"verb":"GET","page":"/cart"}`},
		"names given":       {content: "alice,paris\n", options: Options{Columns: []string{"who", "city"}}, events: `{"who":"alice","city":"paris"}`},
		"said to be one":    {content: "who,city\nbob,rome\n", options: Options{Header: true}, events: `{"who":"bob","city":"rome"}`},
		"a name recurs":     {content: "error,who\nerror,bob\n", refusal: either},
		"a word over times": {content: "time,who\n2026-01-06T09:00:00Z,bob\n", events: `{"time":"2026-01-06T09:00:00Z","who":"bob"}`},
	})
	pipe := &File{warned: map[string]bool{}}
	if err := pipe.readCSV(strings.NewReader("alice,paris\nbob,rome\n"), func(e Event) error { t.Errorf("a pipe gave %s", e.JSON); return nil }); err == nil {
		t.Error("a pipe was not refused")
	}
}

func TestAPointThatMayGroupThousandsIsNotGuessed(t *testing.T) {
	const views, either = "a;n\nx;987\ny;1.234\n", `"1.234" on line 3, which may have a decimal point or a thousands separator`
	try(t, "in.csv", map[string]sample{
		"semicolons":      {content: views, refusal: either},
		"--decimal comma": {content: views, options: Options{Decimal: "comma"}, events: `{"a":"x","n":987} {"a":"y","n":1234}`},
		"--decimal point": {content: views, options: Options{Decimal: "point"}, events: `{"a":"x","n":987} {"a":"y","n":1.234}`},
		"shown elsewhere": {content: "a;n\n0.5;1.234\n", events: `{"a":0.5,"n":1.234}`},
		"uneven":          {content: "a\tn\nx\t987\ny\t1.234\nz\t12.500\n", refusal: either},
		"tabs":            {content: "a\tn\nx\t1.234\n", events: `{"a":"x","n":1.234}`, warning: "--decimal comma"},
		"commas":          {content: "a,n\nx,0\ny,1.230\n", events: `{"a":"x","n":0} {"a":"y","n":1.230}`},
	})
}

func TestTotalsAndTitlesAreNoEvents(t *testing.T) {
	const totals = "the row has the totals"
	try(t, "in.csv", map[string]sample{
		"decimal commas":    {content: "a;n\nx;10,5\ny;20,25\nz;30\nTotal;60,75\n", refusal: "line 5: " + totals},
		"thousands":         {content: "a,n\nx,\"1,200.50\"\ny,300.25\nTotal,\"1,500.75\"\n", refusal: totals},
		"rounded":           {content: "a,n\nx,3.33\ny,3.33\nz,3.33\nTotal,10.00\n", refusal: totals},
		"money":             {content: "a,n\nx,$5\ny,($2)\nTotal (USD),$3\n", refusal: totals},
		"German":            {content: "a;n\nx;1\ny;4\nSumme;5\n", refusal: totals},
		"subtotals":         {content: "a,n\nx,1\ny,4\nEast Total,5\nz,1\n", refusal: "line 4: " + totals},
		"on top":            {content: "a,n\nTotal,5\nx,1\ny,4\n", refusal: "line 2: " + totals},
		"no label":          {content: "a,n\nx,1\ny,4\nz,2\n,7\n", refusal: totals},
		"no sum":            {content: "a,b,n\nx,p,1\ny,q,4\nTotal,,2.5\n", refusal: totals},
		"kept":              {content: "a,n\nx,1\ny,4\nsum,5\n", options: Options{KeepTotals: true}, events: `{"a":"x","n":1} {"a":"y","n":4} {"a":"sum","n":5}`},
		"a company":         {content: "a,n\nBP,1\nEni,4\nTotal,4\n", events: `{"a":"BP","n":1} {"a":"Eni","n":4} {"a":"Total","n":4}`},
		"a gauge":           {content: "time,a,n\n1767690000,used,4\n1767690000,total,4\n", events: `{"time":1767690000,"a":"used","n":4} {"time":1767690000,"a":"total","n":4}`},
		"titles over tabs":  {content: "Costs\nJanuary\na\tn\nx\t5\nPage 1\n", refusal: "remove any title"},
		"a title over bars": {content: "Costs\na|n\nx|5\n", refusal: "remove any title"},
		"padded titles":     {content: "Costs\t\nJanuary\t\ntime\tp95\n2026-01-06\t5\n", refusal: "looks like a title"},
	})
}
