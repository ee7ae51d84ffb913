package gateway

import (
	"crypto/tls"
	"sync"
	"time"
)

// reloadEvery is how soon a renewed certificate is used. They are renewed days before they expire.
const reloadEvery = time.Minute

// LoadTLS returns the configuration for a certificate and its key in PEM files, which may be replaced while it is in use.
func LoadTLS(certFile, keyFile string) (*tls.Config, error) {
	cert, err := tls.LoadX509KeyPair(certFile, keyFile)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	current, loaded := &cert, time.Now()
	return &tls.Config{
		// With HTTP/2 one connection could carry many requests, and the limits count connections.
		NextProtos: []string{"http/1.1"},
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			mu.Lock()
			defer mu.Unlock()
			if time.Since(loaded) >= reloadEvery {
				loaded = time.Now()
				// Only one of the two files may have been replaced so far.
				if renewed, err := tls.LoadX509KeyPair(certFile, keyFile); err == nil {
					current = &renewed
				}
			}
			return current, nil
		},
	}, nil
}

// certifiedNames returns the names in the certificate that a configuration from LoadTLS has now, since a renewal can change them.
func certifiedNames(config *tls.Config) []string {
	if config == nil || config.GetCertificate == nil {
		return nil
	}
	cert, err := config.GetCertificate(new(tls.ClientHelloInfo))
	if err != nil || cert.Leaf == nil {
		return nil
	}
	return cert.Leaf.DNSNames
}
