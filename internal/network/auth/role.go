// Package auth says who is calling and what they may do, by mutual TLS under one cluster's authority.
//
// A certificate names its holder's role in its organisational unit. Any node may stand in for any
// other, so a peer is known by its role and not by its host name.
package auth

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"slices"

	"github.com/tallowmere/waybill/api"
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
	if units := cert.Subject.OrganizationalUnit; len(units) == 1 {
		return ParseRole(units[0])
	}
	return Nobody
}

// RoleOn returns the role of a server's caller.
func RoleOn(conn *tls.ConnectionState) Role { return CallerOn(conn).Role }

// RoleOf is RoleOn for the context of a gRPC call or a stream.
func RoleOf(ctx context.Context) Role { return CallerOf(ctx).Role }

// Require returns an error unless r includes the needed role.
func (r Role) Require(needed Role) error {
	if r >= needed {
		return nil
	}
	return api.Errorf(api.Code_PERMISSION_DENIED, "this needs a certificate with the role %s, and the caller's role is %s", needed, r)
}
