//go:build clients

package clients

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// network is a proxy before each node. It passes on bytes, and so does the same to HTTP and to gRPC.
type network struct {
	ctx       context.Context
	endpoints []string
	// filter, if set, sees each piece of a connection, and says whether to pass it on.
	filter atomic.Pointer[func(l *link, request bool, data []byte) bool]
	// detour, if set, is where new connections go in place of their nodes.
	detour atomic.Pointer[string]
	links  sync.Map
	// closed counts the connections that a client has ended after it had waited slowPatience for an answer over HTTP.
	closed atomic.Int32
}

// link is one connection.
type link struct {
	node           int
	client, server net.Conn
	// answered counts the bytes that the node has sent.
	answered atomic.Int64
	// kept leaves the node's end open when the client's closes.
	kept atomic.Bool
	// asked is when an HTTP request was posted, until JSON has come back.
	asked atomic.Pointer[time.Time]
}

func (l *link) cut() {
	l.client.Close()
	if !l.kept.Load() {
		l.server.Close()
	}
}

func startNetwork(t *testing.T, targets []string) *network {
	n := &network{ctx: t.Context()}
	for node, target := range targets {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { listener.Close() })
		n.endpoints = append(n.endpoints, listener.Addr().String())
		go func() {
			for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
				go n.connect(node, client, target)
			}
		}()
	}
	return n
}

func (n *network) connect(node int, client net.Conn, target string) {
	detour := n.detour.Load()
	if detour != nil {
		target = *detour
	}
	server, err := net.Dial("tcp", target)
	if err != nil {
		client.Close()
		return
	}
	l := &link{node: node, client: client, server: server}
	n.links.Store(l, nil)
	if n.detour.Load() != detour { // Whoever changed it may have missed this link.
		l.cut()
	}
	context.AfterFunc(n.ctx, func() {
		l.kept.Store(false)
		l.cut()
	})
	go n.pass(l, true, client, server)
	n.pass(l, false, server, client)
}

func (n *network) pass(l *link, request bool, from, to net.Conn) {
	defer l.cut()
	for buffer := make([]byte, 64<<10); ; {
		size, err := from.Read(buffer)
		if err != nil {
			if asked := l.asked.Load(); request && asked != nil && time.Since(*asked) > slowPatience-slowPatience/10 {
				n.closed.Add(1)
			}
			return
		}
		if request && bytes.HasPrefix(buffer[:size], []byte("POST")) {
			l.asked.Store(new(time.Now()))
		} else if !request && bytes.IndexByte(buffer[:size], '}') >= 0 {
			l.asked.Store(nil)
		}
		if !request {
			l.answered.Add(int64(size))
		}
		if filter := n.filter.Load(); filter == nil || (*filter)(l, request, buffer[:size]) {
			_, _ = to.Write(buffer[:size]) // Its other direction sees the end.
		}
	}
}

func (n *network) setFilter(filter func(l *link, request bool, data []byte) bool) {
	n.filter.Store(&filter)
}

// divert sends all connections elsewhere, until heal.
func (n *network) divert(address string) {
	n.detour.Store(&address)
	n.cutAll()
}

func (n *network) cutAll() {
	for l := range n.links.Range {
		l.(*link).cut()
	}
}

func (n *network) heal() {
	n.filter.Store(nil)
	if n.detour.Swap(nil) != nil {
		n.cutAll()
	}
}

// cutEvery cuts the first few connections on which a node has sent so many bytes, and returns their count.
func (n *network) cutEvery(bytes int64, times int32, then func()) *atomic.Int32 {
	var cuts atomic.Int32
	n.setFilter(func(l *link, request bool, _ []byte) bool {
		if request || l.answered.Load() < bytes || cuts.Load() >= times {
			return true
		}
		l.cut()
		cuts.Add(1)
		then()
		return false
	})
	return &cuts
}

// brokenProxy returns the address of a server that answers everything as a proxy does whose node is gone.
func brokenProxy(t *testing.T) string {
	s := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, `{"error":{"code":"unavailable","message":"no healthy upstream"}}`, http.StatusServiceUnavailable)
	}))
	s.Config.Protocols = &http.Protocols{}
	s.Config.Protocols.SetHTTP1(true)
	s.Config.Protocols.SetUnencryptedHTTP2(true)
	s.Start()
	t.Cleanup(s.Close)
	return s.Listener.Addr().String()
}
