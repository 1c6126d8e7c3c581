package api

import (
	"net/http"

	"rsc.io/qr"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

// QR returns the rows of a text's code, with its margin. A dark module is '1', and a light one '0'. A screen needs
// little correction of errors, and the least lets a card fit a terminal of 80 columns.
func QR(text string) (rows []string, _ error) {
	const margin = 4
	code, err := qr.Encode(text, qr.L)
	if err != nil {
		return nil, err
	}
	for y := -margin; y < code.Size+margin; y++ {
		var row []byte
		for x := -margin; x < code.Size+margin; x++ {
			row = append(row, "01"[wire.Bit(code.Black(x, y), 1)])
		}
		rows = append(rows, string(row))
	}
	return rows, nil
}

// code says whose a card is, and draws it. It changes nothing.
func code(r *http.Request) (any, error) {
	card, err := readCard(r)
	if err != nil {
		return nil, err
	}
	m := card.Membership
	return drawn(client.Code{Name: string(m.Certificate.Name), Network: m.Network.String(), Line: card.String()}, r)
}

// drawn adds the rows, which are those of a link if the call names a page.
func drawn(c client.Code, r *http.Request) (any, error) {
	text, err := identity.Link(r.Form.Get("page"), c.Line)
	if err == nil {
		c.Rows, err = QR(text)
	}
	if err != nil {
		return nil, badRequest("%v", err)
	}
	return c, nil
}
