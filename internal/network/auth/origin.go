package auth

import (
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"github.com/tallowmere/waybill/api"
)

// ProgramHeader shows that a request is not from a web page, since browsers let no page set a header
// that starts with "Sec-".
const ProgramHeader = "Sec-Waybill-Program"

var origins = http.NewCrossOriginProtection()

// CheckOrigin keeps a web page from using its visitor's access to a server. The server's own
// HOST:PORT may be empty.
func CheckOrigin(r *http.Request, ownAddress string) error {
	// The library lets every GET pass. Only following a link is harmless.
	asked := &http.Request{Method: http.MethodPost, Host: r.Host, Header: r.Header, URL: r.URL}
	if r.Header.Get("Sec-Fetch-Mode") == "navigate" {
		asked.Method = r.Method
	}
	if origins.Check(asked) != nil {
		return api.Errorf(api.Code_PERMISSION_DENIED, "a web page from another origin may not use this server")
	}
	// A site can point its own name at the server, and its pages then count as the same origin. With TLS
	// the certificate gives that away. Without, only a name that no site can own is trusted.
	host, own := hostOf(r.Host), hostOf(ownAddress)
	if r.TLS != nil || r.Header.Get(ProgramHeader) != "" || !isName(host) || host == own {
		return nil
	}
	if isName(own) {
		return api.Errorf(api.Code_PERMISSION_DENIED, "without TLS, reach this server by IP address, as localhost or as %s", own)
	}
	return api.Errorf(api.Code_PERMISSION_DENIED, "without TLS, reach this server by IP address or as localhost")
}

func hostOf(address string) string { return strings.ToLower((&url.URL{Host: address}).Hostname()) }

// isName reports whether a host is one that somebody could register.
func isName(host string) bool {
	_, notIP := netip.ParseAddr(host)
	return notIP != nil && host != "localhost" && host != ""
}
