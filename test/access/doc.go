// Package access tests, on clusters with TLS, what is recorded of a caller and what a caller may do.
package access
