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

// apiRules has the paths of the JSON API.
var apiRules = map[string]rule{
	"/v1/get": reading, "/v1/scan": reading, "/v1/lookup": reading, "/v1/changes": reading, "/v1/count": reading, "/v1/now": reading, "/v1/": writing,
	"/v1/fingerprint": reading, "/v1/history": reading, "/v1/wait": reading,
}

// httpRoutes lists everything that the HTTP listener serves. Nothing is mounted anywhere else.
func (n *Node) httpRoutes() map[string]http.Handler {
	registry := n.metrics()
	routes := map[string]http.Handler{
		"GET /live":                n.guard(anyone, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "live") }),
		"GET /ready":               n.guard(anyone, n.serveReady),
		"GET /metrics":             n.guard(watching, n.notForPages(promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes}).ServeHTTP)),
		"/":                        n.guard(watching, n.serveConsole),
		"GET /debug/pprof/":        n.guard(inspecting, n.notForPages(pprof.Index)),
		"GET /debug/pprof/profile": n.guard(inspecting, n.notForPages(pprof.Profile)),
		"GET /debug/pprof/trace":   n.guard(inspecting, n.notForPages(pprof.Trace)),
	}
	for pattern, needed := range apiRules {
		routes[pattern] = n.guard(needed, asClient(n.serveAPI))
	}
	return routes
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
	n.wg.Go(func() { n.cfg.serveHTTP(n.ctx, n.checkCluster(mux), n.book, n.noteRefusal) })
}

// serveHTTP returns once the listener is closed, which should follow the end of ctx.
func (c *Config) serveHTTP(ctx context.Context, handler http.Handler, book *account.Book, reporter auth.Reporter) {
	server := &http.Server{
		Handler: charged(handler), ReadHeaderTimeout: headTime, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: rpc.MaxHeaderBytes,
		ErrorLog:    slog.NewLogLogger(c.Logger.Handler(), slog.LevelDebug),
		ConnContext: withAccount,
		ConnState:   watchConn,
		BaseContext: func(net.Listener) context.Context { return auth.WithReporter(ctx, reporter) },
	}
	auth.CloseRetired(server)
	if err := server.Serve(httpListener{c.HTTP, c.listenerTLS(), book, reporter}); ctx.Err() == nil {
		c.Logger.Error("the HTTP listener failed", "error", err)
	}
	server.Close()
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

// asClient gives a caller's connection one of the places for clients.
func asClient(handle http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if placed := account.Of(r.Context()).Raise(account.Client); !placed {
			turnAway(w, http.StatusTooManyRequests, account.ErrNoPlace)
			return
		}
		handle(w, r)
	}
}

func (n *Node) serveAPI(w http.ResponseWriter, r *http.Request) {
	s := n.standing.Load()
	if s.incarnation != nil {
		s.incarnation.api.ServeHTTP(w, r)
		return
	}
	refuse(w, http.StatusServiceUnavailable, s.WhyNotServing())
}
