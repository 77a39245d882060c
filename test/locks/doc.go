// Package locks checks locked backups against a real MinIO, which must be on the PATH. Its tests have the build tag minio: see .ci/locks.
package locks
