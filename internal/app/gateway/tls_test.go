package gateway

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheNamesThatAreServedFollowARenewedCertificate(t *testing.T) {
	file := filepath.Join(t.TempDir(), "both.pem")
	synctest.Test(t, func(t *testing.T) {
		issue := func(names ...string) {
			key, template := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), &x509.Certificate{DNSNames: names}
			cert, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
			secret, _ := x509.MarshalPKCS8PrivateKey(key)
			both := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret})...)
			if err := errors.Join(err, os.WriteFile(file, both, 0o600)); err != nil {
				t.Fatal(err)
			}
		}
		issue("kept.example", "old.example")
		config, err := LoadTLS(file, file)
		if err != nil {
			t.Fatal(err)
		}
		h := Server{TLS: config}.checkHost(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
		issue("kept.example", "new.example")
		time.Sleep(reloadEvery)
		for name, want := range map[string]int{"kept.example": 200, "new.example": 200, "old.example": 403} {
			reply := httptest.NewRecorder()
			if h.ServeHTTP(reply, httptest.NewRequest("GET", "https://"+name+"/", nil)); reply.Code != want {
				t.Errorf("%s: status %d, want %d", name, reply.Code, want)
			}
		}
	})
}
