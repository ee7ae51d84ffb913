package gateway

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

func TestAFaultInTheHomeIsLoggedAndNotShown(t *testing.T) {
	const path = "/srv/private/floors"
	onDisk := &fs.PathError{Op: "stat", Path: path, Err: fs.ErrNotExist}
	for _, fault := range []error{onDisk, errors.New(path + " is damaged"), fmt.Errorf("%w: %w", client.ErrUnknown, onDisk)} {
		var log strings.Builder
		w := httptest.NewRecorder()
		New(Config{
			Client: func(proof.Key) (*client.Client, error) { return nil, fault },
			Pages:  http.NotFoundHandler(), Metrics: prometheus.NewRegistry(), Log: slog.New(slog.NewTextHandler(&log, nil)),
		}).ServeHTTP(w, httptest.NewRequest("GET", blocksPrefix+proof.Key{1}.String()+"/atlas", nil))
		if w.Code != status(fault) || strings.Contains(w.Body.String(), path) || !strings.Contains(log.String(), path) {
			t.Errorf("%v gives %d %q, and logs %q", fault, w.Code, w.Body, &log)
		}
	}
}
