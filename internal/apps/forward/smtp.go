package forward

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"net"
	"net/smtp"
	"slices"
	"time"
)

// toSMTP sends nothing in the clear beyond the house's network, and no password beyond the machine.
func (f *forward) toSMTP(ctx context.Context, item Item) error {
	host, user, secure := f.SMTP.Hostname(), f.SMTP.User, f.SMTP.Scheme == "smtps"
	port := "25"
	if secure {
		port = "465"
	}
	tcp, err := new(net.Dialer).DialContext(ctx, "tcp", net.JoinHostPort(host, cmp.Or(f.SMTP.Port(), port)))
	if err != nil {
		return err
	}
	defer tcp.Close()
	defer context.AfterFunc(ctx, func() { tcp.Close() })()
	conn, config := tcp, &tls.Config{ServerName: host}
	if secure {
		conn = tls.Client(tcp, config)
	}
	server, err := smtp.NewClient(conn, host)
	if err != nil {
		return err
	}
	if ip := tcp.RemoteAddr().(*net.TCPAddr).IP; !secure && !ip.IsLoopback() && (!ip.IsPrivate() || user != nil) {
		if err := server.StartTLS(config); err != nil {
			return fmt.Errorf("this server must use TLS: %w", err)
		}
	}
	if password, _ := user.Password(); user != nil {
		if err := server.Auth(smtp.PlainAuth("", user.Username(), password, host)); err != nil {
			return err
		}
	}
	return f.submit(server, item)
}

func (f *forward) submit(server *smtp.Client, item Item) error {
	if err := cmp.Or(server.Mail(cmp.Or(f.From, f.To).Address), server.Rcpt(f.To.Address)); err != nil {
		return err
	}
	data, err := server.Data()
	if err != nil {
		return err
	}
	if _, err = data.Write(f.email(item)); err != nil {
		return err
	}
	defer server.Quit() // it has taken the message by then, or refused it
	return data.Close()
}

// email makes an attachment of all but plain text, so that a mail program shows no sender's HTML.
func (f *forward) email(item Item) []byte {
	content := "text/plain; charset=utf-8"
	if !item.isText() {
		content = cmp.Or(item.Type, "application/octet-stream") + "\r\nContent-Disposition: attachment"
	}
	b := fmt.Appendf(nil, "From: %s\r\nTo: %s\r\nSubject: %s\r\nDate: %s\r\nMessage-ID: <%s@voltmesh.invalid>\r\nAuto-Submitted: auto-generated\r\n"+
		"MIME-Version: 1.0\r\nContent-Type: %s\r\nContent-Transfer-Encoding: base64\r\n\r\n",
		cmp.Or(f.From, f.To), f.To, item.title(), item.sentAt().Format(time.RFC1123Z), item.ID, content)
	const bytesInALine = 57
	for line := range slices.Chunk(item.Body, bytesInALine) {
		b = append(base64.StdEncoding.AppendEncode(b, line), "\r\n"...)
	}
	return b
}
