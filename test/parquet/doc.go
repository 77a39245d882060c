// Package parquet tests exports and imports of Parquet through the command line, on simulated time. With the build tag
// duckdb, the real DuckDB, which must be on the PATH, reads those exports, and the programs in writers/ have real writers
// make random files to import. .ci/warehouse installs them.
package parquet
