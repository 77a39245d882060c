package cli_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/network/auth"
)

func TestEachAdministratorsFileHasAllRevocations(t *testing.T) {
	s := startSecured(t)
	s.dirs["second"] = t.TempDir()
	s.ok(s.as("admin", "cert", "create", "--role", "admin", "--name", "second", "--out", s.dirs["second"])...)
	revoke := func(who, serial string) []string { return s.as(who, "cert", "revoke", "--serial", serial) }
	listed := func(who string) []string {
		text, err := os.ReadFile(filepath.Join(s.dirs[who], auth.RevokedFile))
		require.NoError(t, err)
		return strings.Fields(string(text))
	}
	s.ok(revoke("admin", "a1")...)
	s.ok(revoke("second", "b2")...)
	require.Equal(t, []string{"a1", "b2"}, listed("second"))
	s.ok(s.as("admin", "cert", "revoked")...)
	require.Equal(t, []string{"a1", "b2"}, listed("admin"))

	require.NoError(t, os.Mkdir(filepath.Join(s.dirs["admin"], auth.RevokedFile+".new"), 0o700))
	require.Contains(t, s.fails(4, "outcome_unknown", revoke("admin", "c3")...), "could not be written")
}

func TestEmptySpanWithinACallersPrefixHasNoRows(t *testing.T) {
	s := startSecured(t)
	s.ok(s.as("admin", "cert", "create", "--role", "write", "--prefix", "invoice/", "--out", s.dirs["write"])...)
	s.ok(s.as("write", "put", "invoice/1", "v")...)
	for _, bound := range []string{"invoice/", "invoice/1", "invoice0"} {
		for _, command := range []string{"count", "fingerprint"} {
			s.ok(s.as("write", command, "--from", bound, "--to", bound)...)
		}
		require.Empty(t, s.ok(s.as("write", "scan", "--from", bound, "--to", bound)...))
	}
	s.fails(1, "permission_denied", s.as("write", "scan", "--from", "payroll/", "--to", "payroll/")...)
}
