package folder

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
)

// DefaultWiFi is where the listener for the house's Wi-Fi is turned on, if no address is given.
const DefaultWiFi = "0.0.0.0:7119"

// WiFi is the settings of that listener.
type WiFi struct {
	Off              string // while it is off, the address that it last had
	Address          string // HOST:PORT, or empty if it is off
	Certificate, Key string // PEM files, or empty for the node's own
}

// ReadCertificate returns nil if none is set. A path that is not absolute starts at the node's folder.
func (w WiFi) ReadCertificate(dir string) (*tls.Certificate, error) {
	if w.Certificate == "" && w.Key == "" {
		return nil, nil
	}
	if w.Certificate == "" || w.Key == "" {
		return nil, fmt.Errorf("%s: TLS needs both wifi_certificate and wifi_key", filepath.Join(dir, SettingsFile))
	}
	inDir := func(path string) string {
		if filepath.IsAbs(path) {
			return path
		}
		return filepath.Join(dir, path)
	}
	certificate, err := tls.LoadX509KeyPair(inDir(w.Certificate), inDir(w.Key))
	if err != nil {
		return nil, fmt.Errorf("the certificate %s with the key %s: %w", w.Certificate, w.Key, err)
	}
	return &certificate, nil
}

// TurnOnWiFi returns the new settings. What is not given stays as it is, so a change of address does not end TLS.
func TurnOnWiFi(dir string, given WiFi) (w WiFi, err error) {
	err = editing(dir, func() error {
		s, err := readSettings(dir)
		if err != nil {
			return err
		}
		w = WiFi{Certificate: cmp.Or(given.Certificate, s.wifi.Certificate), Key: cmp.Or(given.Key, s.wifi.Key)}
		if w.Address, err = parseAPI(cmp.Or(given.Address, s.wifi.Address, s.wifi.Off, DefaultWiFi)); err != nil {
			return err
		}
		if _, err := w.ReadCertificate(dir); err != nil {
			return err
		}
		return s.replace(s.withWiFi(w))
	})
	return w, err
}

// ReadWiFi returns the settings as they are saved.
func ReadWiFi(dir string) (WiFi, error) {
	s, err := readSettings(dir)
	if err != nil {
		return WiFi{}, err
	}
	return s.wifi, nil
}

// UndoWiFi puts earlier settings back, unless the tried ones have been changed since.
func UndoWiFi(dir string, tried, before WiFi) error {
	return editing(dir, func() error {
		s, err := readSettings(dir)
		if err != nil || s.wifi != tried {
			return err
		}
		return s.replace(s.withWiFi(before))
	})
}

// TurnOffWiFi keeps the address and the certificate, so that turning it on again is no less safe.
func TurnOffWiFi(dir string) error {
	return editing(dir, func() error {
		s, err := readSettings(dir)
		if err != nil {
			return err
		}
		w := s.wifi
		w.Address, w.Off = "", cmp.Or(w.Address, w.Off)
		return s.replace(s.withWiFi(w))
	})
}

// withWiFi is the text with those settings at the end of its top, in place of any that it has.
func (s *settings) withWiFi(w WiFi) string {
	var text string
	if w.Address != "" {
		text = fmt.Sprintf("wifi = %q # HTTP, for phones and programs with limited tokens\n", w.Address)
	} else if w.Off != "" {
		text = fmt.Sprintf("wifi_off = %q # for the next \"voltmesh wifi on\"\n", w.Off)
	}
	if w.Certificate != "" {
		text += fmt.Sprintf("wifi_certificate = %q\nwifi_key = %q\n", w.Certificate, w.Key)
	}
	lines := strings.SplitAfter(strings.TrimSuffix(s.text, "\n")+"\n", "\n")
	for _, e := range s.top.entries {
		if strings.HasPrefix(strings.ToLower(e.key), "wifi") {
			lines[e.line-1] = ""
		}
	}
	return strings.Join(slices.Insert(lines, s.top.lastLine, text), "")
}
