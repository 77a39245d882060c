// Package s3test gives the tests of backups their blob servers, with the buckets "test" and "backups".
//
// By default these are the project's own. With the build tag versitygw, the same tests run against that
// independent S3 implementation, which must be on the PATH.
package s3test

import (
	"crypto/rand"
	"os"
	"sync"
)

// setCredentials gives the process credentials that are good only for this package's servers.
var setCredentials = sync.OnceFunc(func() {
	os.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	os.Setenv("AWS_ACCESS_KEY_ID", rand.Text())
	os.Setenv("AWS_SECRET_ACCESS_KEY", rand.Text())
	for _, name := range []string{"AWS_SESSION_TOKEN", "AWS_REGION", "AWS_DEFAULT_REGION"} {
		os.Unsetenv(name)
	}
})
