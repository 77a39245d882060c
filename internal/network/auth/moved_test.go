package auth

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWhichCertificatesTheLastReleaseRefuses(t *testing.T) {
	whole := Subject{Name: "billing", Role: Write}
	limited := Subject{Name: "billing", Role: Write, Prefixes: []string{"a"}}
	for name, c := range map[string]struct {
		// old is in the directory, as the last release made it.
		old     *Subject
		issued  []Subject
		refused bool
	}{
		"renewal":                   {&whole, []Subject{whole}, false},
		"renewal with prefixes":     {&limited, []Subject{limited}, false},
		"new, without prefixes":     {nil, []Subject{whole}, false},
		"new reader":                {nil, []Subject{{Role: Read, Prefixes: []string{"a"}}}, false},
		"new, with prefixes":        {nil, []Subject{limited}, true},
		"gained":                    {&whole, []Subject{limited}, true},
		"lost":                      {&limited, []Subject{whole}, true},
		"lost, and renewed":         {&limited, []Subject{whole, whole}, true},
		"made an administrator":     {&limited, []Subject{{Name: "billing", Role: Admin}}, true},
		"in place of another's own": {&Subject{Name: "other", Role: Write, Prefixes: []string{"a"}}, []Subject{limited}, true},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			if c.old != nil {
				issueAsTheLastRelease(t, dir, *c.old)
			}
			for _, s := range c.issued {
				_, err := Issue(dir, dir, s)
				require.NoError(t, err)
			}
			pair, err := loadPair(dir, ClientName)
			require.NoError(t, err)
			require.Equal(t, c.issued[len(c.issued)-1].Role, roleIn(pair.Leaf))
			// That release finds a role only in a certificate with one unit.
			require.Equal(t, c.refused, len(pair.Leaf.Subject.OrganizationalUnit) != 1)
		})
	}
}

func issueAsTheLastRelease(t *testing.T, dir string, s Subject) {
	s.Lifetime = time.Hour
	_, err := Issue(dir, dir, s)
	require.NoError(t, err)
	pair, err := loadPair(dir, ClientName)
	require.NoError(t, err)
	authority, err := openAuthority(dir)
	require.NoError(t, err)
	cert, unit := pair.Leaf, s.Role.String()
	if len(s.Prefixes) > 0 {
		unit = limitedUnit + unit
	}
	cert.RawSubject, cert.Subject.OrganizationalUnit = nil, []string{unit}
	require.NoError(t, writePair(dir, ClientName, cert, &authority))
}
