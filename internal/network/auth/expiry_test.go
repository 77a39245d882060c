package auth

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAuthorityMayEndBeforeItsCertificates(t *testing.T) {
	dir, end := t.TempDir(), time.Now().Add(time.Minute).Truncate(time.Second)
	require.NoError(t, writePair(dir, AuthorityName, &x509.Certificate{
		Subject: pkix.Name{CommonName: "old"}, NotAfter: end, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	}, nil))
	_, err := Issue(dir, dir, Subject{Role: Node, Lifetime: 365 * 24 * time.Hour})
	require.NoError(t, err)
	certs, err := Load(dir, NodeName)
	require.NoError(t, err)
	expiries := certs.Expiries()
	require.Len(t, expiries, 2)
	require.False(t, expiries[0].Urgent)
	require.Equal(t, Expiry{AuthorityHolder, end.UTC(), true, expiries[1].Serial}, expiries[1])
}

func TestRenewedPeerIsForgotten(t *testing.T) {
	dir := t.TempDir()
	_, err := Issue(dir, dir, Subject{Role: Node, Lifetime: time.Hour})
	require.NoError(t, err)
	certs, err := Load(dir, NodeName)
	require.NoError(t, err)
	for _, c := range []struct {
		left   time.Duration
		listed int
	}{{time.Hour, 3}, {2 * ExpiryNotice, 2}, {-2 * rememberedFor, 2}} {
		certs.remember(&x509.Certificate{Subject: pkix.Name{CommonName: "app", OrganizationalUnit: []string{"write"}}, NotAfter: time.Now().Add(c.left)})
		require.Len(t, certs.Expiries(), c.listed, c.left)
	}
}
