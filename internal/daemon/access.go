package daemon

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"

	"harborline.example/voltmesh/internal/api"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/host/inet"
)

// wifi is the listener for the house's Wi-Fi. Unlike the API's, it follows the settings while the node runs, and the node runs without it.
type wifi struct {
	ctx context.Context // of the boot
	api *api.Server

	mu          sync.Mutex // guards the rest
	settings    folder.WiFi
	certificate *tls.Certificate // the owner's
	own         *tls.Certificate // once it was needed
	stop        func()           // nil while nothing listens
}

// setWiFi leaves a listener alone whose address and certificate are the same, or whose successor cannot be started.
func (d *daemon) setWiFi(settings folder.WiFi) (err error) {
	w := &d.wifi
	w.mu.Lock()
	defer w.mu.Unlock()
	defer func() { d.unserved.set("wifi", err) }()
	if settings.Address == "" || w.ctx.Err() != nil {
		w.close()
		return nil
	}
	certificate, err := settings.ReadCertificate(d.options.Dir)
	if folder.Unreadable(err) {
		nudge(d.latest.unread)
	}
	if err != nil || w.stop != nil && settings == w.settings && bytes.Equal(chainOf(certificate), chainOf(w.certificate)) {
		return err
	}
	err = d.serveWiFi(settings, certificate)
	if err != nil && w.stop != nil && portOf(settings.Address) == portOf(w.settings.Address) { // the old one may be in the way
		w.close()
		if err = d.serveWiFi(settings, certificate); err != nil {
			return errors.Join(err, d.serveWiFi(w.settings, w.certificate))
		}
	}
	return err
}

// startWiFi begins a boot's listener. After the first boot it reads nothing, as the folder's disk may be the one that failed.
func (d *daemon) startWiFi(ctx context.Context, server *api.Server) {
	w, settings := &d.wifi, d.latest.Load().WiFi
	var err error
	if w.ctx, w.api = ctx, server; !d.again {
		err = d.setWiFi(settings)
	} else if settings.Address != "" && w.settings.Address != "" {
		err = d.serveWiFi(w.settings, w.certificate)
		d.unserved.set("wifi", err)
	}
	if err != nil {
		d.log.Printf("the listener for the Wi-Fi is off: %v", err)
	}
}

func portOf(address string) string {
	_, port, _ := net.SplitHostPort(address)
	return port
}

// serveWiFi ends the old listener only once it has the new one.
func (d *daemon) serveWiFi(settings folder.WiFi, certificate *tls.Certificate) error {
	w := &d.wifi
	listener, err := listenTCP(w.ctx, net.ListenConfig{Control: inet.BindInAdvance}, settings.Address)
	if err != nil {
		return fmt.Errorf(`%w; free that address, or give another to "voltmesh wifi on"`, err)
	}
	w.close()
	w.settings, w.certificate = settings, certificate
	ctx, cancel := context.WithCancel(w.ctx)
	server := w.api.ForWiFi(ctx, certificate)
	if certificate == nil {
		if w.own == nil {
			w.own = folder.OwnCertificate(d.options.Dir)
		}
		server.OfferTLS(w.own)
	}
	go server.Serve(inet.ForHouse(listener)) // it ends only when it is stopped
	w.stop = func() { cancel(); listener.Close(); shutDown(server) }
	d.log.Printf("the listener for the Wi-Fi is on %s", listener.Addr())
	return nil
}

func (d *daemon) stopWiFi() {
	d.wifi.mu.Lock()
	defer d.wifi.mu.Unlock()
	d.wifi.close()
}

func (w *wifi) close() {
	if w.stop != nil {
		w.stop()
		w.stop = nil
	}
}

func chainOf(certificate *tls.Certificate) []byte {
	if certificate == nil {
		return nil
	}
	return bytes.Join(certificate.Certificate, nil)
}

// shutDown gives the calls in progress a moment to finish.
func shutDown(server *api.Server) {
	grace, cancel := context.WithTimeout(context.Background(), stopGrace)
	defer cancel()
	if server.Shutdown(grace) != nil {
		server.Close()
	}
}
