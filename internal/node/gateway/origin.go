package gateway

import (
	"net/http"
	"net/netip"
	"net/url"

	"github.com/tallowmere/waybill/api"
)

// checkOrigin keeps a web page from using its visitor's access to the cluster. Programs send no
// Origin header, and pass.
func checkOrigin(origins *http.CrossOriginProtection, r *http.Request) error {
	if origins.Check(r) != nil {
		return api.Errorf(api.Code_PERMISSION_DENIED, "a web page from another origin may not use this API")
	}
	// A site can point its own name at a node, and its pages then count as the same origin. With TLS
	// the certificate gives that away. Without, only a name that no site can own is trusted.
	if r.TLS == nil && r.Header.Get("Origin") != "" {
		host := (&url.URL{Host: r.Host}).Hostname()
		if _, notIP := netip.ParseAddr(host); notIP != nil && host != "localhost" {
			return api.Errorf(api.Code_PERMISSION_DENIED, "without TLS, a browser must reach this API by IP address or as localhost")
		}
	}
	return nil
}
