package main

import (
	"encoding/json"
	"fmt"
	"html"
	"math"
	"os"
	"path/filepath"
	"strings"
)

type plotCommand struct {
	Files []string `arg:"" type:"existingfile" help:"Results of grow. Each becomes a line, named after its file."`
}

// figure is one row of charts, with a chart for each role.
type figure struct {
	title string
	of    func(*point) byRole
}

var figures = []figure{
	{"CPU to start, s", func(p *point) byRole { return p.StartCPU }},
	{"CPU while tenants are set up, s", func(p *point) byRole { return p.SetupCPU }},
	{"CPU under the light load, % of a core", func(p *point) byRole { return p.LoadCPU }},
	{"CPU just after the load, % of a core", func(p *point) byRole { return p.IdleCPU }},
	{"Resident memory, MB", func(p *point) byRole { return p.Memory }},
	{"Sockets", func(p *point) byRole { return p.Sockets }},
}

const (
	cellWidth, cellHeight = 150, 120
	plotWidth, plotHeight = 105, 62
	legendHeight          = 26
)

var colours = []string{"#c2571a", "#1f66b3", "#2a8a4a", "#7a4fa3"}

func (c *plotCommand) Run() error {
	var svg strings.Builder
	fmt.Fprintf(&svg, `<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="10">`+"\n",
		len(roles)*cellWidth+10, len(figures)*cellHeight+legendHeight)
	svg.WriteString(`<rect width="100%" height="100%" fill="white"/>` + "\n")
	svg.WriteString(`<text x="10" y="16" font-size="12">The cost of one node, against the processes in the fleet. Flat is good.</text>` + "\n")
	lines := make([][]point, len(c.Files))
	for i, path := range c.Files {
		text, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(text, &lines[i])
		}
		if err != nil || len(lines[i]) < 2 {
			return fmt.Errorf("%s must hold at least two sizes: %v", path, err)
		}
		name := html.EscapeString(strings.TrimSuffix(filepath.Base(path), ".json"))
		fmt.Fprintf(&svg, `<text x="%d" y="16" font-size="12" fill="%s">— %s</text>`+"\n", 500+100*i, colours[i%len(colours)], name)
	}
	for row, f := range figures {
		top := legendHeight + row*cellHeight
		fmt.Fprintf(&svg, `<text x="10" y="%d" font-size="11" font-weight="bold">%s</text>`+"\n", top+12, f.title)
		for column, role := range roles {
			fmt.Fprintf(&svg, `<g transform="translate(%d %d)">`, column*cellWidth+38, top+32)
			drawChart(&svg, role, lines, func(p *point) float64 { return f.of(p)[role] })
			svg.WriteString("</g>\n")
		}
	}
	_, err := fmt.Print(svg.String(), "</svg>\n")
	return err
}

// drawChart has sizes on a logarithmic axis, and values on one that starts at zero.
func drawChart(svg *strings.Builder, title string, lines [][]point, value func(*point) float64) {
	smallest, largest, top := math.MaxInt, 0, 0.0
	for _, line := range lines {
		for i := range line {
			size := line[i].processes()
			smallest, largest, top = min(smallest, size), max(largest, size), max(top, value(&line[i]))
		}
	}
	top = roundUp(top)
	x := func(size int) float64 {
		return plotWidth * math.Log(float64(size)/float64(smallest)) / math.Log(float64(largest)/float64(smallest))
	}
	fmt.Fprintf(svg, `<text x="4" y="-5">%s</text><path d="M0 0V%dH%d" fill="none" stroke="#999"/>`, title, plotHeight, plotWidth)
	fmt.Fprintf(svg, `<g text-anchor="end"><text x="-3" y="4">%.3g</text><text x="-3" y="%d">0</text></g><g text-anchor="middle">`, top, plotHeight)
	for _, p := range lines[0] {
		fmt.Fprintf(svg, `<text x="%.0f" y="%d">%d</text>`, x(p.processes()), plotHeight+12, p.processes())
	}
	svg.WriteString("</g>")
	for n, line := range lines {
		fmt.Fprintf(svg, `<polyline fill="none" stroke-width="2" stroke="%s" points="`, colours[n%len(colours)])
		for i := range line {
			fmt.Fprintf(svg, "%.0f,%.0f ", x(line[i].processes()), plotHeight*(1-value(&line[i])/top))
		}
		svg.WriteString(`"/>`)
	}
}

// roundUp returns the least of 1, 2 and 5 times a power of ten that is at least v.
func roundUp(v float64) float64 {
	unit := math.Pow(10, math.Floor(math.Log10(max(v, 0.001))))
	for _, step := range []float64{1, 2, 5} {
		if step*unit >= v {
			return step * unit
		}
	}
	return 10 * unit
}
