package auth

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"slices"
	"strings"
)

// Role is what a caller may do. Each includes those before it.
type Role int

// The roles. Nobody is a caller with no certificate, or with one that names no role. Blob is a blob
// server, which may keep the cluster's backups but has no access to the cluster.
const (
	Nobody Role = iota
	Blob
	Read
	Write
	Admin
	Node
)

var roleNames = []string{"none", "blob", "read", "write", "admin", "node"}

func (r Role) String() string { return roleNames[r] }

// ParseRole returns the role of a name, or Nobody.
func ParseRole(name string) Role { return Role(max(slices.Index(roleNames, name), 0)) }

func roleIn(cert *x509.Certificate) Role {
	role, _ := roleAndRemitIn(cert)
	return role
}

// spareUnit is a second organisational unit that release 7f87533c gave some certificates. It means nothing any more.
const spareUnit = "protocol-6"

// roleAndRemitIn finds no role in a certificate that is only half limited, since releases would differ on it.
func roleAndRemitIn(cert *x509.Certificate) (_ Role, limited bool) {
	units := slices.DeleteFunc(slices.Clone(cert.Subject.OrganizationalUnit), func(unit string) bool { return unit == spareUnit || unit == sharedIDsUnit })
	if len(units) != 1 {
		return Nobody, false
	}
	name, limited := strings.CutPrefix(units[0], limitedUnit)
	if role := ParseRole(name); limited == slices.ContainsFunc(cert.URIs, isRemitURI) && (!limited || role.takesRemit()) {
		return role, limited
	}
	return Nobody, false
}

func (r Role) takesRemit() bool { return r == Read || r == Write }

// RoleOn returns the role of a server's caller.
func RoleOn(conn *tls.ConnectionState) Role { return CallerOn(conn).Role }

// RoleOf is RoleOn for the context of a gRPC call or a stream.
func RoleOf(ctx context.Context) Role { return CallerOf(ctx).Role }
