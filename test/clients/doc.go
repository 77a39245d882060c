// Package clients tests the Go, TypeScript, Python and Java clients with one set of scenes, on real nodes behind proxies that
// lose, delay and refuse their requests. Its tests need the build tag clients, and .ci/clients sets them up.
//
// Each language has a driver, which but for Go's is named by an environment variable as a shell command. It reads lines of words, whose
// first names a conversation: "7 new get CLIENT KEY -" starts one, which ends with "7 ok ..." or "7 err CODE TXN_ID MESSAGE".
// In between a scan says "item", and a transaction's function says "run" and then does as it is told. Bytes are an x and
// their hex, and a dash is nothing. Where its language allows, a driver overwrites the buffers that it has lent to a transaction or got from its client.
package clients
