package blob

import (
	"slices"
	"testing"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
)

func TestParseURL(t *testing.T) {
	for raw, want := range map[string]Location{
		"s3://bucket":        {Bucket: "bucket"},
		"s3://bucket/a/b c/": {Bucket: "bucket", Path: "a/b c"},
		"s3://bucket/a?region=eu-west-1&endpoint=https://host:9000/": {
			Bucket: "bucket", Path: "a", Endpoint: "https://host:9000", Region: "eu-west-1",
		},
		"s3://bucket?endpoint=http://b&encrypt=true&endpoint=http://a": {
			Bucket: "bucket", Endpoint: "http://b", Stripes: []string{"http://a"}, Encrypt: true,
		},
	} {
		got, err := ParseURL(raw)
		require.NoError(t, err)
		require.Equal(t, want, got)
		again, err := ParseURL(got.String())
		require.NoError(t, err)
		require.Equal(t, want, again)
	}
}

func TestBadURLsGetAdviceAndAreNotRepeated(t *testing.T) {
	for raw, advice := range map[string]string{
		"":                                    "s3://BUCKET/PATH",
		"/var/backups":                        "s3://BUCKET/PATH",
		"s3://bucket/%hunter2":                "s3://BUCKET/PATH",
		"s3:///path":                          "bucket name",
		"s3://Bucket":                         "bucket name",
		"s3://localhost:9000/bucket":          "?endpoint=",
		"s3://bucket/a/../b":                  "path",
		"s3://bucket?endpoint=localhost:9000": "http://HOST:PORT",
		"s3://bucket?endpoint=":               "http://HOST:PORT",
		"s3://bucket?endpiont=http://host":    "only options",
		"s3://bucket?endpoint=http://a&endpoint=http://a": "twice",
		"s3://bucket?encrypt=hunter2":                     "WAYBILL_BACKUP_KEY_FILE",
		"s3://user:hunter2@bucket":                        "credentials",
		"s3://bucket?AWS_SECRET_ACCESS_KEY=hunter2":       "credentials",
		"s3://bucket?endpoint=http://user:hunter2@host":   "credentials",
	} {
		_, err := ParseURL(raw)
		require.True(t, api.HasCode(err, api.Code_INVALID), "%s gave %v", raw, err)
		require.ErrorContains(t, err, advice)
		require.NotContains(t, err.Error(), "hunter2")
	}
}

func TestSplit(t *testing.T) {
	dir, name := Location{Bucket: "bucket", Path: "in/rows.csv"}.Split()
	require.Equal(t, "s3://bucket/in", dir.String())
	require.Equal(t, "rows.csv", name)
}

// The sources are only listed here. None of them is asked.
func TestRoleCredentialsAreOnlyForAmazon(t *testing.T) {
	usesRole := func(loc Location, env map[string]string) bool {
		return slices.ContainsFunc(credentialSources(loc, func(name string) string { return env[name] }), func(p credentials.Provider) bool {
			_, ok := p.(*credentials.IAM)
			return ok
		})
	}
	require.True(t, usesRole(Location{}, nil))
	for endpoint, amazons := range map[string]bool{
		"https://s3.eu-west-1.amazonaws.com": true, "https://s3-fips.dualstack.us-gov-west-1.amazonaws.com": true,
		"https://bucket.vpce-1a2b-3c4d.s3.us-east-1.vpce.amazonaws.com": true, "http://s3.amazonaws.com": false,
		"https://s3.x-amazonaws.com": false, "https://s3.amazonaws.com.example": false, "https://s3.execute-api.us-east-1.amazonaws.com": false,
	} {
		require.Equal(t, amazons, usesRole(Location{Endpoint: endpoint}, nil), endpoint)
	}
	require.False(t, usesRole(Location{Endpoint: "http://127.0.0.1:7490"}, nil))
	require.False(t, usesRole(Location{}, map[string]string{"AWS_EC2_METADATA_DISABLED": "True"}))
	require.True(t, usesRole(Location{}, map[string]string{"AWS_EC2_METADATA_DISABLED": "true", "AWS_WEB_IDENTITY_TOKEN_FILE": "token"}))
}

func TestURLWithNoEndpointIsRefusedIfTheEnvironmentNamesAnother(t *testing.T) {
	env := map[string]string{"AWS_ENDPOINT_URL": "http://127.0.0.1:9000"}
	getenv := func(name string) string { return env[name] }
	require.ErrorContains(t, checkEndpoint(Location{}, getenv), "?endpoint=")
	require.NoError(t, checkEndpoint(Location{Endpoint: "http://127.0.0.1:7490"}, getenv))
	env["AWS_IGNORE_CONFIGURED_ENDPOINT_URLS"] = "true"
	require.NoError(t, checkEndpoint(Location{}, getenv))
}
