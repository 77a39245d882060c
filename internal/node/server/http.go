package server

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/network/account"
	"github.com/tallowmere/waybill/internal/network/auth"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

// A scrape has several goroutines, which wait in system calls. Further ones are answered 503.
const maxScrapes = 16

// httpRoutes lists everything that the HTTP listener serves. Nothing is mounted anywhere else.
func (n *Node) httpRoutes() map[string]http.Handler {
	registry := n.metrics()
	return map[string]http.Handler{
		"GET /live":                n.guard(anyone, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "live") }),
		"GET /ready":               n.guard(anyone, n.serveReady),
		"GET /metrics":             n.guard(watching, n.notForPages(promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes}).ServeHTTP)),
		"/v1/get":                  n.guard(reading, n.serveAPI),
		"/v1/scan":                 n.guard(reading, n.serveAPI),
		"/v1/changes":              n.guard(reading, n.serveAPI),
		"/v1/count":                n.guard(reading, n.serveAPI),
		"/v1/now":                  n.guard(reading, n.serveAPI),
		"/v1/":                     n.guard(writing, n.serveAPI),
		"/":                        n.guard(watching, n.serveConsole),
		"GET /debug/pprof/":        n.guard(inspecting, n.notForPages(pprof.Index)),
		"GET /debug/pprof/profile": n.guard(inspecting, n.notForPages(pprof.Profile)),
		"GET /debug/pprof/trace":   n.guard(inspecting, n.notForPages(pprof.Trace)),
	}
}

// notForPages checks the origin of what a browser asks for. A scraper may reach the node by any name.
func (n *Node) notForPages(handle http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		fromBrowser := r.Header.Get("Sec-Fetch-Site") != "" || r.Header.Get("Origin") != "" || strings.HasPrefix(r.UserAgent(), "Mozilla/")
		if err := auth.CheckOrigin(r, n.cfg.Advertise); err != nil && fromBrowser {
			refuse(w, http.StatusForbidden, err)
			return
		}
		handle(w, r)
	}
}

// serveHTTP serves the node's HTTP listener, if it has one, until the node is closed.
func (n *Node) serveHTTP() {
	if n.cfg.HTTP == nil {
		return
	}
	mux := http.NewServeMux()
	for pattern, handler := range n.httpRoutes() {
		mux.Handle(pattern, handler)
	}
	server := &http.Server{
		Handler: charged(n.checkCluster(mux)), ReadHeaderTimeout: headTime, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: rpc.MaxHeaderBytes,
		ErrorLog:    slog.NewLogLogger(n.cfg.Logger.Handler(), slog.LevelDebug),
		ConnContext: withAccount,
		ConnState:   watchConn,
		BaseContext: func(net.Listener) context.Context { return auth.WithReporter(n.ctx, n.noteRefusal) },
	}
	auth.CloseRetired(server)
	listener := httpListener{n.cfg.HTTP, n.cfg.listenerTLS(), n.book, n.noteRefusal}
	n.wg.Go(func() {
		if err := server.Serve(listener); n.ctx.Err() == nil {
			n.cfg.Logger.Error("the HTTP listener failed", "error", err)
		}
		server.Close()
	})
}

func (n *Node) serveReady(w http.ResponseWriter, _ *http.Request) {
	if err := n.wantsClients(); err != nil {
		if api.HasCode(err, api.Code_SPAN_BUSY) {
			w.Header().Set("Waybill-Restoring", "true")
		}
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ready")
}

func (n *Node) serveAPI(w http.ResponseWriter, r *http.Request) {
	if placed := account.Of(r.Context()).Raise(account.Client); !placed {
		turnAway(w, http.StatusTooManyRequests, account.ErrNoPlace)
		return
	}
	s := n.standing.Load()
	if s.incarnation != nil {
		s.incarnation.api.ServeHTTP(w, r)
		return
	}
	refuse(w, http.StatusServiceUnavailable, s.whyNotServing())
}
