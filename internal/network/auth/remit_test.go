package auth

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
)

func TestPrefixesOfAnyBytesSurviveTheCertificate(t *testing.T) {
	for _, prefix := range []string{"a/", "é ?#%:,&", "\x00\xff", "\xff", "//x"} {
		dir := t.TempDir()
		path, err := Issue(dir, dir, Subject{Role: Write, Lifetime: time.Hour, Prefixes: []string{prefix}})
		require.NoError(t, err)
		holder, err := HolderOf(path)
		require.NoError(t, err)
		require.NoError(t, holder.May(Write, span.Prefix(keys.User([]byte(prefix)))))
		require.Error(t, holder.May(Read, span.Span{Start: keys.User([]byte(prefix[:len(prefix)-1]))}))

		// The last release reads the role in this way, and knows no remits.
		pair, err := loadPair(dir, ClientName)
		require.NoError(t, err)
		require.Equal(t, Nobody, ParseRole(pair.Leaf.Subject.OrganizationalUnit[0]))
	}
}

func TestCertificateThatIsHalfLimitedHasNoRole(t *testing.T) {
	for unit, prefixes := range map[string][]string{"write": {"a"}, "limited-write": nil, "limited-admin": {"a"}, "limited-node": {"a"}} {
		cert := &x509.Certificate{Subject: pkix.Name{OrganizationalUnit: []string{unit}}, URIs: prefixURIs(prefixName, prefixes)}
		require.Equal(t, Nobody, roleIn(cert), unit)
	}
}
