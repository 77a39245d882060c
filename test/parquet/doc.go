// Package parquet tests exports and imports of Parquet through the command line, on simulated time. With the build tag
// duckdb, the real DuckDB, which must be on the PATH, reads those exports and writes files to import.
package parquet
