package identity

import (
	"fmt"
	"regexp"
	"strings"
)

// A link is a line behind the address of a node's page, so that a phone's camera opens that page with it. A browser sends
// no fragment. To a parser, the address is only more words around the line.

const pagePattern = `https?://[][A-Za-z0-9.:/_~-]{1,200}`

// Link returns the link to a page, or with none the line itself.
func Link(page, line string) (string, error) {
	if page == "" {
		return line, nil
	}
	page, _, _ = strings.Cut(strings.TrimSpace(page), "#") // it may have held a token
	if page == "" || regexp.MustCompile(pagePattern).FindString(page) != page {
		return "", fmt.Errorf("%.80q is not the address of a node's page, such as http://192.168.1.1:7119/", page)
	}
	return page + "#" + line, nil
}

// PageOf returns the page of the first link in a text, or "".
func PageOf(text string) string {
	const end = "#voltmesh-"
	return strings.TrimSuffix(regexp.MustCompile(pagePattern+end).FindString(text), end)
}
