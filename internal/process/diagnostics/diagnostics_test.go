package diagnostics

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestProfilesAreServedOnlyToLoopback(t *testing.T) {
	handler := NewHandler(NewRegistry(), func(context.Context) error { return nil })
	getStatusCode := func(peer, path string) int {
		request, response := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
		request.RemoteAddr = peer
		handler.ServeHTTP(response, request)
		return response.Code
	}
	const remotePeer = "192.0.2.1:1234"
	for _, name := range []string{"", "goroutine", "profile", "symbol", "trace"} {
		assert.Equal(t, http.StatusForbidden, getStatusCode(remotePeer, "/debug/pprof/"+name), name)
	}
	for _, peer := range []string{"127.0.0.1:1234", "[::1]:1234"} {
		assert.Equal(t, http.StatusOK, getStatusCode(peer, "/debug/pprof/goroutine"), peer)
	}
	for _, path := range []string{"/metrics", "/healthz", "/readyz"} {
		assert.Equal(t, http.StatusOK, getStatusCode(remotePeer, path), path)
	}
}
