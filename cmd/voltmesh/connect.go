package main

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/access"
	"harborline.example/voltmesh/internal/api"
	"harborline.example/voltmesh/internal/host/folder"
)

// openClient sends the folder's token only on connections whose other end has shown that it knows it.
func openClient(dir string) (*client.Client, error) {
	address, token, err := folder.Access(dir)
	c := client.New(address, token)
	c.HTTP.Transport.(*http.Transport).DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		var dialer net.Dialer
		conn, err := dialer.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		stop := context.AfterFunc(ctx, func() { conn.Close() })
		closing, err := challenge(conn, address, token)
		if stop(); err == nil && !closing {
			return conn, nil
		}
		if conn.Close(); err != nil {
			return nil, &net.OpError{Op: "dial", Net: network, Addr: conn.RemoteAddr(), Err: err}
		}
		return dialer.DialContext(ctx, network, address) // a proxy may take only one call on each
	}
	return c.WithCopies(warnIfAlone), err
}

var warnedAlone sync.Once

func warnIfAlone(copies int) {
	if copies == 1 {
		warnedAlone.Do(func() {
			note(`No friend has a copy of this change yet. If this node loses its disk before "voltmesh status --json" says "covered": true, the change is undone.`)
		})
	}
}

var errNoProof = errors.New("what answers there does not show that it is this node, so it was not given the token. " +
	"A node of version 0.5 or earlier cannot: restart it with this program. If another program has the port, stop that")

func challenge(conn net.Conn, address, token string) (closing bool, _ error) {
	nonce, digest := rand.Text(), access.DigestOf(token)
	fmt.Fprintf(conn, "GET /healthz?challenge=%s&for=%016x HTTP/1.1\r\nHost: %s\r\n\r\n", nonce, digest.Pass(), address) // if that fails, so does the read
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, 16<<10)), nil)
	if err != nil {
		return true, err
	}
	body, err := io.ReadAll(response.Body)
	refusal := &client.Error{StatusCode: response.StatusCode}
	var answer struct{ Proof string }
	switch {
	case err != nil:
	case response.StatusCode == http.StatusServiceUnavailable && json.Unmarshal(body, refusal) == nil && refusal.Code != "":
		err = refusal
	case json.Unmarshal(body, &answer) != nil || answer.Proof == "":
		err = errNoProof
	case answer.Proof != api.Proof(token, nonce) && answer.Proof != api.LimitedProof(digest, nonce):
		err = &client.Error{StatusCode: http.StatusUnauthorized, Code: "unauthorized", Message: "the node there does not have this folder's api.token: if you changed that, restart it"}
	}
	return response.Close, err
}
