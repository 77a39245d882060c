package blob

import (
	"bytes"
	"context"
	"crypto/x509"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"io"
	"iter"
	"net/http"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"

	"github.com/tallowmere/waybill/api"
)

// Open is the [Opener] for S3 and the servers compatible with it. It sends nothing yet.
func Open(ctx context.Context, url string) (Store, error) { return OpenWith(nil)(ctx, url) }

// confirmedBytes is how much of an object's end is read back. A manifest ends with its hash.
const confirmedBytes = 64

type s3Store struct {
	*server
	loc Location
	// version, unless it is empty, is the one that reads ask for.
	version string
}

func (s *s3Store) Put(ctx context.Context, name string, data []byte) error {
	return s.PutContent(ctx, name, contentOf(data))
}

func (s *s3Store) PutContent(ctx context.Context, name string, content Content) error {
	_, err := s.put(ctx, name, content, minio.PutObjectOptions{})
	return err
}

func (s *s3Store) PutIfAbsent(ctx context.Context, name string, data []byte) error {
	var options minio.PutObjectOptions
	options.SetMatchETagExcept("*")
	doubt, err := s.put(ctx, name, contentOf(data), options)
	if doubt && err != nil && !api.HasCode(err, api.Code_ALREADY_EXISTS) && !api.HasCode(err, api.Code_UNAVAILABLE) && ctx.Err() == nil {
		return api.Errorf(api.Code_UNAVAILABLE, "%v, but an earlier try may still be stored", err)
	}
	return err
}

// put also reports whether any try ended without a final answer.
func (s *s3Store) put(ctx context.Context, name string, content Content, options minio.PutObjectOptions) (doubt bool, err error) {
	// The library sends no checksum by itself.
	options.UserMetadata = map[string]string{minio.ChecksumCRC32C.Key(): base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, content.Checksum))}
	err = s.onObject(ctx, name, func(key string) error {
		body := &contentReader{content: content}
		info, err := s.client.PutObject(ctx, s.loc.Bucket, key, body, content.Size, "", "", options)
		if failure := body.failure.Load(); failure != nil {
			return *failure
		}
		if err == nil && info.ETag == "" {
			err = s.confirm(ctx, key, content)
		}
		doubt = doubt || err != nil && s.classify(name, err).Code == api.Code_UNAVAILABLE
		return err
	})
	return doubt, err
}

// confirm follows a write whose answer had no ETag. That is how a proxy answers that has lost its server, but also
// how earlier releases of the blob server do.
func (s *s3Store) confirm(ctx context.Context, key string, content Content) error {
	var options minio.GetObjectOptions
	from := max(content.Size-confirmedBytes, 0)
	want, err := io.ReadAll(io.NewSectionReader(content, from, content.Size-from))
	if err != nil {
		return localFailure(err)
	}
	if from > 0 {
		if err := options.SetRange(from, 0); err != nil {
			return err
		}
	}
	body, _, _, err := s.client.GetObject(ctx, s.loc.Bucket, key, options)
	if err != nil {
		return errNotS3
	}
	defer body.Close()
	if end, err := io.ReadAll(io.LimitReader(body, confirmedBytes+1)); err != nil || !bytes.Equal(end, want) {
		return errNotS3
	}
	return nil
}

func (s *s3Store) Get(ctx context.Context, name string) ([]byte, error) {
	return s.get(ctx, name, minio.GetObjectOptions{})
}

func (s *s3Store) GetRange(ctx context.Context, name string, off, n int64) ([]byte, error) {
	options, err := rangeOptions(off, n)
	if err != nil {
		return nil, err
	}
	data, err := s.get(ctx, name, options)
	if err == nil && int64(len(data)) != n {
		return nil, s.wrongSize(name, int64(len(data)), off, n)
	}
	return data, err
}

func (s *s3Store) CopyRange(ctx context.Context, name string, off, n int64, to io.WriterAt) error {
	options, err := rangeOptions(off, n)
	if err != nil {
		return err
	}
	options.VersionID = s.version
	var size int64
	err = s.onObject(ctx, name, func(key string) error {
		body, info, _, err := s.client.GetObject(ctx, s.loc.Bucket, key, options)
		if err != nil {
			return err
		}
		defer body.Close()
		size = info.Size
		if size != n {
			return nil
		}
		return fill(to, body, n)
	})
	switch {
	case err != nil || size == n:
		return err
	case size < 0: // Only its end tells the length of such an answer.
		return CopyWhole(ctx, s, name, off, n, to)
	}
	return s.wrongSize(name, size, off, n)
}

func rangeOptions(off, n int64) (options minio.GetObjectOptions, err error) {
	err = CheckRange(off, n)
	if err == nil {
		err = options.SetRange(off, off+n-1)
	}
	return options, err
}

func (s *s3Store) wrongSize(name string, size, off, n int64) error {
	return api.Errorf(api.Code_DAMAGED, "%s gave %d of the %d bytes at offset %d", s.describe(name), size, n, off)
}

func (s *s3Store) get(ctx context.Context, name string, options minio.GetObjectOptions) (data []byte, err error) {
	options.VersionID = s.version
	err = s.onObject(ctx, name, func(key string) error {
		body, info, _, err := s.client.GetObject(ctx, s.loc.Bucket, key, options)
		if err != nil {
			return err
		}
		defer body.Close()
		if err := checkVersion(ctx, info.ETag); err != nil {
			return err
		}
		// The announced size is only a hint, so that a wrong one cannot exhaust memory.
		buffer := bytes.NewBuffer(make([]byte, 0, min(max(info.Size, 0), 256<<20)+bytes.MinRead))
		_, err = io.Copy(buffer, body)
		data = buffer.Bytes()
		return err
	})
	if err != nil {
		return nil, err
	}
	return data, nil
}

func (s *s3Store) List(ctx context.Context, prefix string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		options := minio.ListObjectsOptions{Prefix: s.loc.Key(prefix), Recursive: true}
		for done := false; !done; {
			err := s.retry(ctx, prefix, func() error {
				from := options.StartAfter
				for info := range s.client.ListObjectsIter(ctx, s.loc.Bucket, options) {
					if info.Err != nil && options.StartAfter != from {
						return nil // It got somewhere, so the rest starts with new patience.
					}
					if info.Err != nil {
						return info.Err
					}
					options.StartAfter = info.Key
					if marksFolder(info) {
						continue
					}
					if done = !yield(Object{Name: strings.TrimPrefix(info.Key, s.loc.Key("")), Size: info.Size, Version: info.ETag}, nil); done {
						return nil
					}
				}
				// The library ends a cancelled listing as if it were complete.
				done = true
				return ctx.Err()
			})
			if err != nil {
				yield(Object{}, err)
				return
			}
		}
	}
}

// marksFolder reports whether an object is the empty one by which consoles and Hadoop show a folder.
func marksFolder(info minio.ObjectInfo) bool {
	return info.Size == 0 && strings.HasSuffix(info.Key, "/")
}

func (s *s3Store) onObject(ctx context.Context, name string, attempt func(key string) error) error {
	if err := CheckName(name); err != nil {
		return err
	}
	return s.retry(ctx, name, func() error { return attempt(s.loc.Key(name)) })
}

// fullCodes are how servers say that a quota is used up, with a status that otherwise blames the caller.
var fullCodes = []string{"QuotaExceeded", "XMinioAdminBucketQuotaExceeded"}

// archivedCode comes with the status that otherwise blames the credentials.
const archivedCode = "InvalidObjectState"

func (s *s3Store) classify(name string, err error) *api.Error {
	object := s.describe(name)
	reply, _ := errors.AsType[minio.ErrorResponse](err)
	switch status := reply.StatusCode; {
	case errors.Is(err, errOtherVersion):
		return api.Errorf(api.Code_REFUSED, "%s: %v", object, err)
	case reply.Code == minio.NoSuchKey, reply.Code == minio.NoSuchVersion:
		return api.Errorf(api.Code_NOT_FOUND, "%s does not exist", object)
	case reply.Code == minio.NoSuchBucket:
		return api.Errorf(api.Code_INVALID, "the bucket of %s does not exist; create it, or correct the URL", object)
	case status == http.StatusPreconditionFailed:
		return api.Errorf(api.Code_ALREADY_EXISTS, "%s already exists", object)
	case status == http.StatusRequestedRangeNotSatisfiable:
		return api.Errorf(api.Code_DAMAGED, "%s is shorter than expected", object)
	case status == http.StatusInsufficientStorage, slices.Contains(fullCodes, reply.Code):
		return api.Errorf(api.Code_DISK_FULL, "the blob server has no room for %s", object)
	case errors.As(err, new(identityError)):
		return api.Errorf(api.Code_PERMISSION_DENIED, "no credentials for %s: %v", object, err)
	case reply.Code == archivedCode:
		return api.Errorf(api.Code_REFUSED, "%s has been moved to an archive's storage class: restore it there, and let no lifecycle rule archive what is in use", object)
	case status == http.StatusUnauthorized, status == http.StatusForbidden:
		return api.Errorf(api.Code_PERMISSION_DENIED, "no access to %s (%v); check the storage credentials", object, err)
	case errors.As(err, new(x509.UnknownAuthorityError)), errors.As(err, new(x509.HostnameError)):
		return api.Errorf(api.Code_PERMISSION_DENIED, "the server of %s is not trusted (%v); pass the cluster's --certs-dir "+
			"for 'waybill blob serve', or name another server's authority in SSL_CERT_FILE", object, errors.Unwrap(err))
	case s.isFinal(reply):
		return api.Errorf(api.Code_REFUSED, "the blob server refused %s: %v", object, err)
	default:
		return api.Errorf(api.Code_UNAVAILABLE, "cannot reach %s: %v", object, err)
	}
}

func (s *s3Store) describe(name string) string {
	object := s.loc
	object.Path = s.loc.Key(name)
	return object.String()
}
