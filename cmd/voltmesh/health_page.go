package main

import (
	"fmt"
	"html"
	"strings"
	"time"

	"harborline.example/voltmesh/client"
)

// The page is one file with no script, so that it can be mailed or printed. It uses no template package, which would not fit a router.
const healthHead = `<!doctype html>
<html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<title>How the network is</title>
<style>
:root { color-scheme: light dark }
body { font: 16px/1.4 system-ui, sans-serif; max-width: 60em; margin: auto; padding: 1em; background: Canvas; color: CanvasText }
h3 { margin: .8em 0 .2em; font-size: 1em }
svg { max-width: 100%; height: auto; vertical-align: middle }
th, td { text-align: left; padding: .1em 1em .1em 0; overflow-wrap: anywhere }
.up { fill: #4a9fd8 } .warns { fill: #f0b000 } .silent { fill: #c4161c } .waiting { fill: #8884; stroke: #888 }
</style>
<main><h1>How the network is</h1>
`

func shadeOf(n client.NodeHealth) string {
	if !n.Answered {
		return string(n.State)
	}
	return either(len(n.Warnings) > 0, "warns", "up")
}

// page draws a mark for each name, town by town. The towns that are silent together come first.
func (o overview) page(at time.Time) string {
	var b strings.Builder
	fmt.Fprintf(&b, "%s<p>Asked on %s, in %.0f s.</p>\n<table>\n", healthHead, at.Format("2 January 2006 at 15:04 MST"), o.TookS)
	for _, f := range o.findings() {
		fmt.Fprintf(&b, "<tr><th scope=row>%s<td>%s\n", f[0], html.EscapeString(f[1]))
	}
	b.WriteString("</table>\n<h2>Towns</h2>\n<p>")
	for _, shade := range []string{"up", "warns", "silent", "waiting"} {
		fmt.Fprintf(&b, `<svg width="14" height="14" aria-hidden="true">%s</svg> %s `, mark(shade, 0, 0, ""), shade)
	}
	for _, together := range []bool{true, false} {
		for _, t := range o.Towns {
			if t.Together == together {
				t.draw(&b)
			}
		}
	}
	fmt.Fprintf(&b, "<h2>Names</h2>\n<table id=names>\n<tr><th>%s\n", strings.Join(healthTitles, "<th>"))
	for _, n := range o.Nodes {
		if o.listed(n) {
			fmt.Fprintf(&b, "<tr><td>%s\n", strings.ReplaceAll(html.EscapeString(strings.Join(cellsOf(n), "\t")), "\t", "<td>"))
		}
	}
	return b.String() + "</table></main></html>\n"
}

const markPitch, marksInRow = 15, 60

func (t *town) draw(b *strings.Builder) {
	title := html.EscapeString(fmt.Sprintf("%s: %d of %d silent", t.Name, t.Silent, t.Names))
	width, height := min(t.Names, marksInRow)*markPitch, (t.Names+marksInRow-1)/marksInRow*markPitch
	fmt.Fprintf(b, "<h3>%s</h3>\n<svg role=\"img\" aria-label=\"%[1]s\" width=\"%d\" height=\"%d\" viewBox=\"0 0 %[2]d %d\">\n", title, width, height)
	for i, n := range t.nodes {
		fmt.Fprintln(b, mark(shadeOf(n), i%marksInRow*markPitch, i/marksInRow*markPitch, strings.Join(append([]string{n.Name}, remarksOn(n)...), ", ")))
	}
	b.WriteString("</svg>\n")
}

// mark is square for a name that needs attention and else round, so that the picture does without its colours.
func mark(shade string, x, y int, title string) string {
	corner := either(shade == "silent", "0", either(shade == "warns", "3", "6"))
	return fmt.Sprintf(`<rect class="%s" x="%d" y="%d" width="12" height="12" rx="%s"><title>%s</title></rect>`, shade, x+1, y+1, corner, html.EscapeString(title))
}
