package auth

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"slices"
	"time"
)

const (
	// An open connection is judged by files that were read up to staleFiles ago.
	staleFiles = 500 * time.Millisecond
	// So many verified certificates are kept. Each connection is checked every second, and signatures are dear.
	maxVerified = 16 << 10
)

// purpose is what a certificate is shown for.
type purpose struct {
	usage x509.ExtKeyUsage
	// publicHost, if set, has the system's authorities certify that host, in place of the cluster's.
	publicHost string
}

var (
	asCaller = purpose{usage: x509.ExtKeyUsageClientAuth}
	asServer = purpose{usage: x509.ExtKeyUsageServerAuth}
)

type shown struct {
	certificate [sha256.Size]byte
	purpose
}

// trust decides whether the other end's certificate is good now, and returns when it ends. It is asked at each handshake, and
// every second while the connection is open. So any further reason to shut a certificate out belongs here, before the look at verified.
func (c *Certs) trust(conn tls.ConnectionState, p purpose) (until time.Time, err error) {
	if c.isRevoked(conn.PeerCertificates[0]) {
		return until, errRevoked
	}
	if !conn.HandshakeComplete {
		return verify(conn, p, c.current().roots)
	}
	m, key := c.readWithin(staleFiles), shown{sha256.Sum256(conn.PeerCertificates[0].Raw), p}
	c.mu.Lock()
	until = m.verified[key]
	c.mu.Unlock()
	if time.Now().Before(until) {
		return until, nil
	}
	if until, err = verify(conn, p, m.roots); err != nil {
		return until, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(m.verified) >= maxVerified {
		clear(m.verified)
	}
	m.verified[key] = until
	return until, nil
}

// verify returns the end of the chain that lasts longest.
func verify(conn tls.ConnectionState, p purpose, roots *x509.CertPool) (until time.Time, err error) {
	options := x509.VerifyOptions{DNSName: p.publicHost, KeyUsages: []x509.ExtKeyUsage{p.usage}, Intermediates: x509.NewCertPool()}
	if p.publicHost == "" {
		options.Roots = roots
	}
	for _, intermediate := range conn.PeerCertificates[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	chains, err := conn.PeerCertificates[0].Verify(options)
	for _, chain := range chains {
		if end := firstToEnd(chain).NotAfter; end.After(until) {
			until = end
		}
	}
	return until, err
}

func firstToEnd(chain []*x509.Certificate) *x509.Certificate {
	return slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
}

// RefusedError is that of a handshake with a caller whom the authority has certified, and who is shut out all the same.
type RefusedError struct {
	Caller Caller
	Reason error
}

func (e *RefusedError) Error() string { return e.Reason.Error() }

// admit judges a caller at its handshake, in which the server has shown own, and has its connection watched.
func (c *Certs) admit(conn *Conn, state tls.ConnectionState, own *x509.Certificate) error {
	// Package tls has just verified the chain, by the present files.
	state.HandshakeComplete = true
	callerEnds := func() (time.Time, error) {
		if len(state.VerifiedChains) == 0 {
			return own.NotAfter, nil
		}
		return c.trust(state, asCaller)
	}
	if len(state.VerifiedChains) > 0 {
		c.track(conn, state.PeerCertificates[0]) // first, so that no revocation falls between this and the verdict
	}
	until, err := callerEnds()
	if err != nil {
		return &RefusedError{CallerOn(&state), err}
	}
	if len(state.VerifiedChains) > 0 {
		c.remember(state.PeerCertificates[0])
	}
	// Only a new connection shows whether the caller has renewed its certificate. Asking for one whenever half of
	// the rest of its life has passed leaves long calls time to end on the old one.
	halfway := time.Now().Add(time.Until(until) / 2)
	conn.watch(func() standing {
		_, err := callerEnds()
		switch now := time.Now(); {
		case errors.Is(err, errRevoked):
			return revoked
		case err != nil || now.After(own.NotAfter):
			return lapsed
		case now.After(halfway) || !own.Equal(c.readWithin(staleFiles).own.Leaf):
			return aging
		}
		return sound
	})
	return nil
}
