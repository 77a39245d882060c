// Package blobserver serves the part of the S3 protocol that backups need, from a directory.
//
// The object BUCKET/PATH is the file DIR/BUCKET/PATH, and nothing else is stored or cached, so
// ordinary tools can copy and inspect the directory. A write is acknowledged only after its file
// and directories are synced, and an upload that breaks off leaves nothing visible. Buckets come
// into being with their first object.
//
// With TLS, callers are known by their certificates. Signatures on requests are accepted and ignored.
package blobserver

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"syscall"
	"time"

	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/network/auth"
)

// Server is an [http.Handler] for one directory.
type Server struct {
	// Address is the HOST:PORT that the server was told to listen on. Without TLS, its host is the
	// only name beside localhost by which other programs than Waybill may reach the server.
	Address string

	files  *files
	logger *slog.Logger
}

// Open creates dir if needed and discards the uploads that were in progress in it.
func Open(dir string, logger *slog.Logger) (*Server, error) {
	files, err := openFiles(dir)
	if err != nil {
		return nil, fmt.Errorf("open the blob directory: %w", err)
	}
	return &Server{files: files, logger: logger}, nil
}

// Close releases the directory.
func (s *Server) Close() error { return s.files.root.Close() }

// Listen binds address. It refuses one that other machines could reach, unless exposed allows that.
func Listen(address string, exposed bool) (net.Listener, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, api.Errorf(api.Code_INVALID, "invalid listen address: %v; write it as HOST:PORT", err)
	}
	if !resolved.IP.IsLoopback() && !exposed {
		return nil, api.Errorf(api.Code_REFUSED,
			"anyone who can reach %s could read and delete the backups; pass --certs-dir, listen on 127.0.0.1, or pass --insecure", address)
	}
	return net.Listen("tcp", resolved.String())
}

// Serve answers requests until ctx ends. On a TLS listener, reading takes the role read and changing admin.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	server := &http.Server{
		Handler: s, ReadHeaderTimeout: 30 * time.Second, IdleTimeout: 2 * time.Minute,
		ErrorLog: slog.NewLogLogger(s.logger.Handler(), slog.LevelWarn),
	}
	auth.CloseRetired(server)
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	bucket, key, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	err := s.admit(r)
	switch {
	case err != nil:
	case s3utils.CheckValidBucketNameStrict(bucket) != nil:
		err = errBadBucket
	case key == "":
		err = s.serveBucket(w, r, bucket)
	case blob.CheckName(key) != nil:
		err = errBadKey
	default:
		err = s.serveObject(w, r, bucket+"/"+key)
	}
	if err != nil {
		failure := asFailure(err)
		if failure.status >= http.StatusInternalServerError {
			s.logger.Error("request failed", "method", r.Method, "path", r.URL.Path, "error", err)
		}
		writeXML(w, failure.status, failure)
	}
}

func (s *Server) admit(r *http.Request) error {
	needed := auth.Admin
	if r.Method == http.MethodGet || r.Method == http.MethodHead {
		needed = auth.Read
	}
	if err := cmp.Or(auth.CheckOrigin(r, s.Address), auth.CallerOn(r.TLS).May(needed, keys.All)); err != nil {
		return fail(http.StatusForbidden, "AccessDenied", err.Error())
	}
	return nil
}

func (s *Server) serveBucket(w http.ResponseWriter, r *http.Request, bucket string) error {
	switch query := r.URL.Query(); {
	case r.Method == http.MethodGet && query.Get("list-type") == "2":
		return s.list(w, bucket, query)
	case r.Method == http.MethodGet && query.Has("location"):
		writeXML(w, http.StatusOK, struct {
			XMLName xml.Name `xml:"LocationConstraint"`
		}{})
		return nil
	case r.Method == http.MethodGet && query.Has("versioning"):
		writeXML(w, http.StatusOK, struct {
			XMLName xml.Name `xml:"VersioningConfiguration"`
		}{})
		return nil
	case r.Method == http.MethodPost && query.Has("delete"):
		return s.deleteMany(w, r, bucket)
	case r.Method == http.MethodPut && len(query) == 0:
		return s.files.makeDirectory(bucket)
	case r.Method == http.MethodHead:
		return nil
	default:
		return errUnsupported
	}
}

func (s *Server) serveObject(w http.ResponseWriter, r *http.Request, name string) error {
	// Options such as ?acl or ?uploadId change what a method means, so none may be ignored.
	for option := range r.URL.Query() {
		if option != "x-id" && !strings.HasPrefix(option, "X-Amz-") {
			return errUnsupported
		}
	}
	switch r.Method {
	case http.MethodGet, http.MethodHead:
		return s.get(w, r, name)
	case http.MethodPut:
		return s.put(w, r, name)
	case http.MethodDelete:
		if r.Header.Get("If-Match") != "" {
			return errUnsupported
		}
		if err := s.files.remove(name); err != nil {
			return err
		}
		w.WriteHeader(http.StatusNoContent)
		return nil
	default:
		return errUnsupported
	}
}

func (s *Server) get(w http.ResponseWriter, r *http.Request, name string) error {
	file, info, err := s.files.open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("ETag", etag(info))
	http.ServeContent(w, r, "", info.ModTime(), file)
	return nil
}

func (s *Server) put(w http.ResponseWriter, r *http.Request, name string) error {
	condition := r.Header.Get("If-None-Match")
	if (condition != "" && condition != "*") || r.Header.Get("If-Match") != "" || r.Header.Get("X-Amz-Copy-Source") != "" {
		return errUnsupported
	}
	body, err := payload(r)
	if err != nil {
		return err
	}
	info, err := s.files.put(name, body, condition == "*")
	if err == nil {
		w.Header().Set("ETag", etag(info))
	}
	return err
}

// etag has a hyphen, which tells clients that it is not an MD5 sum.
func etag(info fs.FileInfo) string {
	return fmt.Sprintf(`"%x-%x"`, info.ModTime().UnixNano(), info.Size())
}

func writeXML(w http.ResponseWriter, status int, document any) {
	w.Header().Set("Content-Type", "application/xml")
	w.WriteHeader(status)
	_ = xml.NewEncoder(w).Encode(document) // fails only if the client has gone
}

// failure is an S3 error document.
type failure struct {
	XMLName xml.Name `xml:"Error"`
	Code    string
	Message string
	status  int
}

func (f *failure) Error() string { return f.Message }

func fail(status int, code, message string) *failure {
	return &failure{Code: code, Message: message, status: status}
}

var (
	errBadBucket   = fail(http.StatusBadRequest, "InvalidBucketName", "the bucket name is not valid")
	errBadKey      = fail(http.StatusBadRequest, "InvalidArgument", `a key must be UTF-8 and have no empty, "." or ".." part`)
	errBadMaxKeys  = fail(http.StatusBadRequest, "InvalidArgument", "max-keys must be a positive number")
	errBadToken    = fail(http.StatusBadRequest, "InvalidArgument", "the continuation token is not valid")
	errIncomplete  = fail(http.StatusBadRequest, "IncompleteBody", "the body is malformed or not of the announced length")
	errBadDigest   = fail(http.StatusBadRequest, "BadDigest", "the body does not match its checksum")
	errNoSuchKey   = fail(http.StatusNotFound, "NoSuchKey", "the object does not exist")
	errTaken       = fail(http.StatusPreconditionFailed, "PreconditionFailed", "the object already exists")
	errUnsupported = fail(http.StatusNotImplemented, "NotImplemented", "this server has only PUT, GET, HEAD, DELETE, DeleteObjects and ListObjectsV2")
)

func asFailure(err error) *failure {
	if known, ok := errors.AsType[*failure](err); ok {
		return known
	}
	switch {
	case errors.Is(err, syscall.ENOSPC), errors.Is(err, syscall.EDQUOT):
		return fail(http.StatusInsufficientStorage, "InsufficientStorage", "the disk is full")
	case errors.Is(err, syscall.ENAMETOOLONG):
		return fail(http.StatusBadRequest, "KeyTooLongError", "a part of the key is too long for a file name")
	case errors.Is(err, syscall.ENOTDIR), errors.Is(err, syscall.EISDIR), errors.Is(err, fs.ErrExist):
		return fail(http.StatusBadRequest, "InvalidArgument", "a name cannot be both an object and a directory of objects")
	default:
		return fail(http.StatusInternalServerError, "InternalError", "the server failed; its log has the cause")
	}
}
