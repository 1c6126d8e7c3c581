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
th, td { text-align: left; vertical-align: top; padding: .1em .6em .1em 0 }
dd { margin-left: 1em }
td:last-child, #names td:first-child { overflow-wrap: anywhere }
.off { font-weight: bold; background: #c4161c22 }
@media (max-width: 40em) {
  #names tr { display: flex; flex-wrap: wrap; padding: .3em 0; border-top: 1px solid #8886 }
}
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
	for _, shade := range []string{"silent", "waiting", "warns", "up"} {
		for _, n := range o.Nodes {
			if o.listed(n) && shadeOf(n) == shade {
				cells := strings.ReplaceAll(html.EscapeString(strings.Join(cellsOf(n), "\t")), "\t", "<td>")
				fmt.Fprintf(&b, "<tr%s><td>%s\n", either(shade == "silent", " class=off", ""), cells)
			}
		}
	}
	b.WriteString("</table>\n<h2>What the words mean</h2>\n<dl>\n")
	for _, word := range append([]string{"silent", "waiting"}, o.codes...) {
		if meaning := healthWords[word]; meaning != "" {
			fmt.Fprintf(&b, "<dt>%s<dd>%s\n", word, meaning)
		}
	}
	return b.String() + "</dl></main></html>\n"
}

// healthWords explain the states and the warnings' codes to a reader who has no manual.
var healthWords = map[string]string{
	"silent":            "It did not answer: it is off or cut off, or its name is mistyped.",
	"waiting":           "The time ran out before its turn had come, as behind a slow radio.",
	"catching_up":       "It has just started, or waits for a friend to get its mail back.",
	"cloned":            "Two copies of it are running, so its mail has stopped.",
	"cut_off":           "It cannot reach most of the network.",
	"disk_failing":      "Its disk cannot be written, so its mail waits.",
	"disk_full":         "Its disk is full, so it takes no new mail.",
	"folder_failing":    "A file of its settings cannot be read or saved.",
	"forward_failing":   "A server to which it forwards mail does not take that.",
	"friend_outdated":   "A friend of it needs an upgrade.",
	"friend_silent":     "A friend of it is connected, but says nothing of its copies.",
	"in_memory":         "It keeps its mail in memory, where a power cut erases it.",
	"inbox_full":        "Its inbox is full, so senders wait.",
	"inbox_nearly_full": "Its inbox will soon be full.",
	"name_conflict":     "Two nodes hold its name, or one that it writes to.",
	"no_link":           "No friend of it is connected.",
	"not_listening":     "It cannot open a port that its settings name.",
	"one_copy":          "Some of its mail is on no other disk.",
	"person_lost":       "It has mail for a person whom it no longer lists.",
	"reader_stuck":      "Its mail has waited an hour for a program.",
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
