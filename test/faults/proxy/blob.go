package proxy

import (
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
)

// Mischief handles one request in the blob server's place. It may call forward to have it served.
type Mischief func(w http.ResponseWriter, r *http.Request, forward http.Handler)

// Blob is an HTTP proxy in front of a blob server.
type Blob struct {
	forward  *httputil.ReverseProxy
	mischief atomic.Pointer[Mischief]
}

// NewBlob returns a proxy for the server at an address.
func NewBlob(address string) *Blob {
	b := &Blob{forward: httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})}
	b.forward.Transport = &http.Transport{MaxIdleConnsPerHost: 64}
	b.forward.ErrorLog = log.New(io.Discard, "", 0)
	return b
}

// Misbehave sends all requests through m until stop is called.
func (b *Blob) Misbehave(m Mischief) (stop func()) {
	b.mischief.Store(&m)
	return func() { b.mischief.CompareAndSwap(&m, nil) }
}

func (b *Blob) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if m := b.mischief.Load(); m != nil {
		(*m)(w, r, b.forward)
	} else {
		b.forward.ServeHTTP(w, r)
	}
}

// LoseReply has a request served, and then breaks its connection with no answer.
func LoseReply(_ http.ResponseWriter, r *http.Request, forward http.Handler) {
	forward.ServeHTTP(httptest.NewRecorder(), r)
	panic(http.ErrAbortHandler)
}

// CutReply has a request served, and breaks its connection half-way through the answer's body.
func CutReply(w http.ResponseWriter, r *http.Request, forward http.Handler) {
	reply := httptest.NewRecorder()
	forward.ServeHTTP(reply, r)
	for name, values := range reply.Header() {
		w.Header()[name] = values
	}
	w.WriteHeader(reply.Code)
	// The connection is about to break anyway.
	_, _ = w.Write(reply.Body.Bytes()[:reply.Body.Len()/2])
	_ = http.NewResponseController(w).Flush()
	panic(http.ErrAbortHandler)
}
