package gateway

import (
	"encoding/xml"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"lanternpost.org/lanternpost/client"
)

// A page of the index may be out of reach from the start, or leave the cache while the listing is being sent.
func TestAWebDAVListingThatLacksAnEntryCannotPassForWhole(t *testing.T) {
	for _, failsFrom := range []int{1, 2} {
		walks := 0
		members := func(yield func(resource, error) bool) {
			if walks++; yield(resource{name: "first"}, nil) && walks >= failsFrom {
				yield(resource{}, client.ErrRefused)
			}
		}
		reply, request := httptest.NewRecorder(), httptest.NewRequest(methodPropfind, "/files/c/letters/", nil)
		request.Header.Set("Depth", "1")
		var err error
		var panicked any
		func() {
			defer func() { panicked = recover() }()
			err = sendResources(reply, request, resource{isFolder: true}, members)
		}()
		refused := errors.Is(err, client.ErrRefused) && reply.Body.Len() == 0
		aborted := panicked == http.ErrAbortHandler && xml.Unmarshal(reply.Body.Bytes(), new(struct{})) != nil
		if failsFrom == 1 && !refused || failsFrom == 2 && !aborted {
			t.Errorf("a failure in walk %d gives the error %v, the panic %v and the body %q", failsFrom, err, panicked, reply.Body)
		}
	}
}
