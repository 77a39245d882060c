package auth

import (
	"bytes"
	"crypto/x509"
	"net/url"
	"slices"
	"strings"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
)

// A limited certificate has limitedUnit before its role, so a release that knows no remits finds no role in it. Each
// of its prefixes is a URI among its alternative names, such as waybill:prefix:billing%2F.
const (
	limitedUnit                = "limited-"
	remitScheme                = "waybill"
	prefixName, readPrefixName = "prefix", "read-prefix"
)

// These keep a certificate within what a handshake takes.
const maxPrefixes, maxPrefixBytes = 64, 255

// Remit is the keys to which a certificate is limited.
type Remit struct {
	readable, writable span.Set
	ids                IDs
	idSpace            []byte
}

func prefixURIs(kind string, prefixes []string) (uris []*url.URL) {
	for _, prefix := range prefixes {
		uris = append(uris, &url.URL{Scheme: remitScheme, Opaque: kind + ":" + url.PathEscape(prefix)})
	}
	return uris
}

func isRemitURI(uri *url.URL) bool { return uri.Scheme == remitScheme }

// remitIn passes over a URI that it cannot read, which only narrows the remit.
func remitIn(cert *x509.Certificate, name string) *Remit {
	var readable, writable []span.Span
	for _, uri := range cert.URIs {
		kind, escaped, _ := strings.Cut(uri.Opaque, ":")
		prefix, err := url.PathUnescape(escaped)
		if !isRemitURI(uri) || err != nil || prefix == "" || uri.RawQuery+uri.Fragment != "" || kind != prefixName && kind != readPrefixName {
			continue
		}
		under := span.Prefix(keys.User([]byte(prefix)))
		readable = append(readable, under)
		if kind == prefixName {
			writable = append(writable, under)
		}
	}
	remit := &Remit{readable: span.NewSet(readable...), writable: span.NewSet(writable...), ids: idsIn(cert)}
	if remit.ids != SharedIDs {
		remit.idSpace = keys.IDSpace([]byte(name))
	}
	return remit
}

// IDSpace returns what sets the caller's own transaction IDs apart from all others', or nil if it shares them.
func (c Caller) IDSpace() []byte {
	if c.Remit == nil {
		return nil
	}
	return c.Remit.idSpace
}

// OtherIDs says why a client may no longer use its own transaction IDs.
const OtherIDs = "the certificate has gained or lost its prefixes, or changed its name, so own transaction IDs would name other transactions; make a new client"

// NoKeys is what a call reaches if it concerns no keys, or if its handler asks about each.
var NoKeys span.Span

// May decides everything that a caller is allowed (W2): whether it has a role over some tagged keys. A span with no end is the
// key at its start. A call that concerns the whole cluster reaches keys.All.
func (c Caller) May(needed Role, reach span.Span) error {
	if needed == Read && keys.IsEntry(reach.Start) && !keys.RowsOf(reach).Empty() { // Entries tell of any row under their index's prefix.
		reach = keys.RowsOf(reach)
	}
	switch {
	case c.Role < needed:
		return denied("this needs a certificate with the role %s, and the caller's role is %s", needed, c.Role)
	case c.Remit == nil || len(reach.Start) == 0 || c.Remit.holds(needed, reach):
		return nil
	case len(reach.End) == 0 && keys.Txns.Contains(reach.Start):
		return denied("%s", OtherIDs)
	case !keys.Users.Contains(reach.Start):
		return denied("this needs a certificate without prefixes, and that of %q has some", c.Name)
	}
	verb := "read"
	if needed > Read {
		verb = "write"
	}
	if len(reach.End) == 0 {
		return denied("the certificate of %q may not %s the key %.80q", c.Name, verb, keys.Bare(reach.Start))
	}
	return denied("the certificate of %q may not %s all keys from %.80q to %.80q; ask within one of its prefixes", c.Name, verb, keys.Bare(reach.Start), keys.Bare(reach.End))
}

func denied(format string, args ...any) error {
	return api.Errorf(api.Code_PERMISSION_DENIED, format, args...)
}

func (s *Remit) holds(needed Role, reach span.Span) bool {
	if len(reach.End) == 0 && keys.Txns.Contains(reach.Start) {
		return bytes.HasSuffix(reach.Start, s.idSpace)
	}
	set := s.readable
	if needed > Read {
		set = s.writable
	}
	return slices.ContainsFunc(set, func(own span.Span) bool {
		return len(reach.End) == 0 && own.Contains(reach.Start) || len(reach.End) > 0 && own.Covers(reach)
	})
}

// Reaches reports whether the caller may read any of some keys.
func (s *Remit) Reaches(some span.Span) bool { return slices.ContainsFunc(s.readable, some.Overlaps) }

// Among returns those of some keys that the caller may read.
func (s *Remit) Among(some span.Span) (own span.Set) {
	for _, readable := range s.readable {
		if readable.Overlaps(some) {
			own = append(own, readable.Intersect(some))
		}
	}
	return own
}

// Veil returns what the caller may see of a range's bound, which is made from some user's key (W3). One outside the remit moves up
// to where the remit goes on. That keeps bounds in order, and each of the remit's keys in its range.
func (s *Remit) Veil(bound []byte) []byte {
	if keys.IsEntry(bound) {
		return keys.Entries.End
	}
	if bytes.Compare(bound, keys.Users.Start) <= 0 {
		return bound
	}
	for _, own := range s.readable {
		if bytes.Compare(bound, own.Start) < 0 {
			return own.Start
		}
		if own.Contains(bound) {
			return bound
		}
	}
	return keys.Users.End
}
