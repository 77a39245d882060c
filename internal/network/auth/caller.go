package auth

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http"
	"net/netip"
	"strings"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	"github.com/tallowmere/waybill/internal/base/rows"
)

// Caller is what a certificate says of its holder.
type Caller struct {
	// Name is the author of what the caller writes. It is empty without a certificate.
	Name string
	Role Role
	// Remit is nil unless the role holds only for some keys.
	Remit  *Remit
	Serial string
}

// CallerOn returns a server's caller. Without TLS nobody is told apart, and all may do anything.
func CallerOn(conn *tls.ConnectionState) Caller {
	switch {
	case conn == nil:
		return Caller{Role: Node}
	case len(conn.VerifiedChains) == 0:
		return Caller{}
	}
	return holderOf(conn.VerifiedChains[0][0])
}

func holderOf(cert *x509.Certificate) Caller {
	role, limited := roleAndRemitIn(cert)
	name := cmp.Or(cert.Subject.CommonName, role.String())
	c := Caller{Name: strings.ToValidUTF8(name[:min(len(name), rows.MaxAuthorBytes)], ""), Role: role, Serial: serialOf(cert)}
	if limited {
		c.Remit = remitIn(cert, name)
	}
	return c
}

// CallerOf is CallerOn for the context of a gRPC call or a stream, or one from WithCaller.
func CallerOf(ctx context.Context) Caller {
	remote, ok := peer.FromContext(ctx)
	if !ok {
		return Caller{}
	}
	if info, secure := remote.AuthInfo.(credentials.TLSInfo); secure {
		return CallerOn(&info.State)
	}
	return CallerOn(nil)
}

// LabelOf returns the caller's name or, if it has none, its host.
func LabelOf(ctx context.Context) string {
	name := CallerOf(ctx).Name
	if remote, ok := peer.FromContext(ctx); ok && name == "" && remote.Addr != nil {
		name = hostOf(remote.Addr.String())
	}
	return name
}

// WithCaller returns the context of an HTTP request, with its caller.
func WithCaller(r *http.Request) context.Context {
	remote := &peer.Peer{}
	if address, err := netip.ParseAddrPort(r.RemoteAddr); err == nil {
		remote.Addr = net.TCPAddrFromAddrPort(address)
	}
	if r.TLS != nil {
		remote.AuthInfo = credentials.TLSInfo{State: *r.TLS}
	}
	return peer.NewContext(r.Context(), remote)
}
