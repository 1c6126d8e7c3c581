package folder

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"path/filepath"
	"time"
)

// ownCertificateFile has the certificate and key with which a node serves phones, if its owner gives none.
const ownCertificateFile = "wifi-own.pem"

// OwnCertificate returns one that signs itself, and is kept so that a browser warns of it only once. Where the disk
// fails it is a new one, since a second warning is better than no listener.
func OwnCertificate(dir string) *tls.Certificate {
	file := Small{Path: filepath.Join(dir, ownCertificateFile)}
	var text []byte
	briefly(func(ctx context.Context) (err error) {
		file.Edit(ctx, func(old []byte) ([]byte, error) {
			if _, err := tls.X509KeyPair(old, old); err != nil {
				return newCertificate(), nil
			}
			return old, nil
		})
		text, err = file.Read(ctx)
		return err
	})
	certificate, err := tls.X509KeyPair(text, text)
	if err != nil {
		text = newCertificate()
		certificate, _ = tls.X509KeyPair(text, text)
	}
	return &certificate
}

// newCertificate is valid at any date, since the node may have none. With these inputs, no step can fail.
func newCertificate() []byte {
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "Voltmesh node " + rand.Text()[:8]}, DNSNames: []string{"voltmesh.invalid"},
		NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, 12, 31, 0, 0, 0, 0, time.UTC),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	signed, _ := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	secret, _ := x509.MarshalPKCS8PrivateKey(key)
	return append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signed}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret})...)
}
