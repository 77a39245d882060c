package auth

import (
	"crypto/x509"
	"net/url"
	"slices"
)

// IDs says with whom the holder of a limited certificate shares its own transaction IDs. Every other caller shares them.
type IDs string

// The choices. A certificate that states none has IDs of its own, but a transaction that looks like the repeat of another name's is refused.
const (
	UnstatedIDs IDs = ""
	OwnIDs      IDs = "own"
	SharedIDs   IDs = "shared"
)

// Release 7f87533c gives every limited caller IDs of its own. It passes over the URI, and finds no role beside the unit.
const sharedIDsUnit = "shared-ids"

var ownIDsURI = &url.URL{Scheme: remitScheme, Opaque: "ids:own"}

func (ids IDs) stateIn(cert *x509.Certificate) {
	switch ids {
	case OwnIDs:
		cert.URIs = append(cert.URIs, ownIDsURI)
	case SharedIDs:
		cert.Subject.OrganizationalUnit = append(cert.Subject.OrganizationalUnit, sharedIDsUnit)
	}
}

// idsIn takes a certificate that states both for one that states none.
func idsIn(cert *x509.Certificate) IDs {
	own := slices.ContainsFunc(cert.URIs, func(uri *url.URL) bool { return *uri == *ownIDsURI })
	switch shared := slices.Contains(cert.Subject.OrganizationalUnit, sharedIDsUnit); {
	case own == shared:
		return UnstatedIDs
	case own:
		return OwnIDs
	}
	return SharedIDs
}

// IDs returns what the caller's certificate says of its own transaction IDs.
func (c Caller) IDs() IDs {
	if c.Remit == nil {
		return SharedIDs
	}
	return c.Remit.ids
}
