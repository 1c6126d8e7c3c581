package forward

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/smtp"
	"slices"
	"strings"
)

var errSpareTLS = errors.New("TLS has failed where it is not needed")

// toSMTP sends nothing in the clear beyond the house's network, and no password beyond the machine. Elsewhere it uses
// whatever TLS the server offers, as that may insist on it.
func (f *destination) toSMTP(ctx context.Context, item Item) error {
	err := f.converse(ctx, item, true)
	if err == errSpareTLS {
		err = f.converse(ctx, item, false)
	}
	return err
}

func (f *destination) converse(ctx context.Context, item Item, spareTLS bool) error {
	host, user, secure := f.SMTP.Hostname(), f.SMTP.User, f.SMTP.Scheme == "smtps"
	port := "25"
	if secure {
		port = "465"
	}
	tcp, err := dial(ctx, net.JoinHostPort(host, cmp.Or(f.SMTP.Port(), port)))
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
	if err == nil {
		err = server.Hello(addressLiteral(tcp.LocalAddr().(*net.TCPAddr).IP))
	}
	if err != nil {
		return err
	}
	offered, _ := server.Extension("STARTTLS")
	switch ip := tcp.RemoteAddr().(*net.TCPAddr).IP; {
	case secure:
	case !ip.IsLoopback() && (!ip.IsPrivate() || user != nil):
		if err := server.StartTLS(config); err != nil {
			return fmt.Errorf("this server must use TLS: %w", err)
		}
	case offered && spareTLS && server.StartTLS(&tls.Config{ServerName: host, InsecureSkipVerify: true}) != nil:
		return errSpareTLS
	}
	if password, _ := user.Password(); user != nil {
		if err := f.logIn(ctx, func() error { return server.Auth(&login{user: user.Username(), password: password}) }); err != nil {
			return err
		}
	}
	return f.submit(server, item)
}

// addressLiteral is the name of a client that has none: RFC 5321, 4.1.3.
func addressLiteral(ip net.IP) string {
	if ip.To4() == nil {
		return "[IPv6:" + ip.String() + "]"
	}
	return "[" + ip.String() + "]"
}

// A login gives a password by a mechanism that the server offers. Package smtp lacks LOGIN, and has its own idea of a safe connection.
type login struct {
	user, password string
	cram           smtp.Auth
	replies        []string
}

func (l *login) Start(server *smtp.ServerInfo) (mechanism string, first []byte, _ error) {
	offers := func(name string) bool {
		return slices.ContainsFunc(server.Auth, func(offered string) bool { return strings.EqualFold(offered, name) })
	}
	switch {
	case offers("PLAIN"):
	case offers("LOGIN"):
		l.replies = []string{l.user, l.password}
		return "LOGIN", nil, nil
	case offers("CRAM-MD5"):
		l.cram = smtp.CRAMMD5Auth(l.user, l.password)
		return l.cram.Start(server)
	}
	return "PLAIN", []byte("\x00" + l.user + "\x00" + l.password), nil
}

func (l *login) Next(challenge []byte, more bool) (reply []byte, _ error) {
	switch {
	case l.cram != nil:
		return l.cram.Next(challenge, more)
	case more && len(l.replies) == 0:
		return nil, errors.New("the server asks for more than a name and a password")
	case more:
		reply, l.replies = []byte(l.replies[0]), l.replies[1:]
	}
	return reply, nil
}

func (f *destination) submit(server *smtp.Client, item Item) error {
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
