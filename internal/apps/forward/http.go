package forward

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strconv"

	"harborline.example/voltmesh/internal/host/inet"
)

// web follows no redirect. That could turn the call into a GET, whose success would free a message that nobody has.
var web = func() http.Client {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.Proxy = func(r *http.Request) (*url.URL, error) { return proxyFor(r, http.ProxyFromEnvironment) }
	transport.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) { return dial(ctx, address) }
	transport.TLSHandshakeTimeout = 0 // the try has a limit of its own
	// HTTP/2 would put each retry on the connection that has just timed out. Pings would cut off a slow uplink.
	transport.TLSClientConfig, transport.Protocols = nil, new(http.Protocols)
	transport.Protocols.SetHTTP1(true)
	return http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
}()

// proxyFor uses the proxy of the node's links only as a tunnel out of the house, in which that can read nothing.
func proxyFor(r *http.Request, ofLinks func(*http.Request) (*url.URL, error)) (*url.URL, error) {
	proxy, err := ofLinks(r)
	if proxy == nil || r.URL.Scheme != "https" {
		return nil, err
	}
	ips, _ := inet.LookUp(r.Context(), nil, r.URL.Hostname()) // perhaps only the proxy can find it
	if slices.ContainsFunc(ips, inTheHouse) {
		return nil, nil
	}
	return proxy, nil
}

func inTheHouse(ip netip.Addr) bool {
	return ip.IsLoopback() || ip.IsPrivate() || ip.IsLinkLocalUnicast()
}

func (f *destination) toWebhook(ctx context.Context, item Item) error {
	body, _ := json.Marshal(item) // its fields always can be
	return f.post(ctx, f.Webhook, body, http.Header{"Content-Type": {"application/json"}, "Idempotency-Key": {item.ID}})
}

// toNtfy gives a repeat the same sequence id, so it takes the place of the first on the phone.
func (f *destination) toNtfy(ctx context.Context, item Item) error {
	n := item.Notification("")
	return f.post(ctx, f.Ntfy, []byte(n.Message), http.Header{
		"X-Title": {n.Title}, "X-Priority": {strconv.Itoa(n.Priority)}, "X-Sequence-Id": {n.ID}, "X-Tags": {item.ID},
	})
}

type httpStatus int

func (s httpStatus) Error() string {
	return fmt.Sprintf("the server answers %d %s", int(s), http.StatusText(int(s)))
}

// post leaves the URL out of its errors, as that may be a secret, and the status shows them.
func (f *destination) post(ctx context.Context, to *url.URL, body []byte, header http.Header) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, to.String(), bytes.NewReader(body))
	if err != nil {
		return errors.Unwrap(err)
	}
	if request.Header = header; f.Token != "" {
		header.Set("Authorization", "Bearer "+f.Token)
	}
	response, err := web.Do(request)
	if err != nil {
		return errors.Unwrap(err)
	}
	defer response.Body.Close()
	io.CopyN(io.Discard, response.Body, 64<<10) // so that the connection serves again
	if response.StatusCode/100 != 2 {
		return httpStatus(response.StatusCode)
	}
	return nil
}
