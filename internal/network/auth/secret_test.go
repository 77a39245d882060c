package auth

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPairOfAKubernetesSecretStandsInOnlyForOneThatIsMissing(t *testing.T) {
	dir := t.TempDir()
	_, err := Issue(dir, dir, Subject{Role: Admin, Lifetime: time.Hour})
	require.NoError(t, err)
	for _, ending := range []string{".crt", ".key"} {
		require.NoError(t, os.Link(filepath.Join(dir, ClientName+ending), filepath.Join(dir, "tls"+ending)))
	}
	for name, want := range map[string]string{ClientName: ClientName, NodeName: "tls"} {
		certs, err := Load(dir, name)
		require.NoError(t, err)
		require.Equal(t, want, certs.name)
	}
}
