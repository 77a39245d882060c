package auth

import (
	"cmp"
	"crypto/x509"
	"fmt"
	"maps"
	"slices"
	"time"
)

const (
	// ExpiryNotice is how long before its end a certificate is pointed out.
	ExpiryNotice = 30 * 24 * time.Hour
	urgentWithin = 7 * 24 * time.Hour
	// A peer's certificate is forgotten a while after its end, and only so many are remembered.
	rememberedFor = 24 * time.Hour
	maxRemembered = 64
)

// The holders of a process's own certificates.
const (
	OwnHolder       = "node"
	AuthorityHolder = "authority"
)

// Expiry says when a certificate ends.
type Expiry struct {
	// Holder is OwnHolder, AuthorityHolder, or a peer's role and name, as in "read:auditor".
	Holder string
	End    time.Time
	// Urgent is set in its last week. For one that is short-lived by design, only in the last quarter of its life.
	Urgent bool
	Serial string
}

func expiryOf(holder string, cert *x509.Certificate) Expiry {
	return Expiry{holder, cert.NotAfter, time.Until(cert.NotAfter) < min(urgentWithin, cert.NotAfter.Sub(cert.NotBefore)/4), serialOf(cert)}
}

// Expiries lists the certificate that is on disk now, its authority, and those that clients and blob servers
// have shown if they are near their end. It is nil for nil Certs.
func (c *Certs) Expiries() []Expiry {
	if c == nil {
		return nil
	}
	m := c.current()
	expiries := []Expiry{expiryOf(OwnHolder, m.own.Leaf)}
	if authority := m.authority(); authority != nil {
		expiries = append(expiries, expiryOf(AuthorityHolder, authority))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.ending, func(_ string, cert *x509.Certificate) bool { return time.Since(cert.NotAfter) > rememberedFor })
	for _, holder := range slices.Sorted(maps.Keys(c.ending)) {
		expiry := expiryOf(holder, c.ending[holder])
		// Its holder may be gone for good, and nothing could then clear the alarm.
		expiry.Urgent = false
		expiries = append(expiries, expiry)
	}
	return expiries
}

// authority returns the certificate above the own one that ends first, on the chain that lasts longest.
func (m material) authority() (found *x509.Certificate) {
	options := x509.VerifyOptions{
		Roots: m.roots, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny},
		// The chain is wanted even if part of it has ended.
		CurrentTime: m.own.Leaf.NotBefore,
	}
	for _, der := range m.own.Certificate[1:] {
		if intermediate, err := x509.ParseCertificate(der); err == nil {
			options.Intermediates.AddCert(intermediate)
		}
	}
	chains, _ := m.own.Leaf.Verify(options)
	if options.CurrentTime = time.Now(); len(chains) == 0 {
		chains, _ = m.own.Leaf.Verify(options)
	}
	for _, chain := range chains {
		above := chain[min(1, len(chain)-1):]
		first := firstToEnd(above)
		if found == nil || first.NotAfter.After(found.NotAfter) {
			found = first
		}
	}
	return found
}

// remember notes a peer's verified certificate while it is near its end. Other nodes report their own.
func (c *Certs) remember(cert *x509.Certificate) {
	role := roleIn(cert)
	if role == Node || role == Nobody {
		return
	}
	holder := fmt.Sprintf("%s:%s", role, cmp.Or(cert.Subject.CommonName, role.String()))
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.ending, holder)
	if time.Until(cert.NotAfter) < ExpiryNotice && len(c.ending) < maxRemembered {
		c.ending[holder] = cert
	}
}
