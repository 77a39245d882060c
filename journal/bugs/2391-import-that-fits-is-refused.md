# 2391: An import that fits was refused

The check for room measured frames of the sort's runs, each by itself. But a store compresses the values of neighbouring keys together, and neighbours lie in different runs unless the input is sorted.

A file of 8 days for 40,000 devices was in the order of days, and each device repeated a value of 1 KB. The import was said to need at least 317 MiB. It takes 62.

The job now gathers 32 small spans from all run sets, as it does to ingest them, and measures those in key order. Run sets no longer measure anything.
`TestImportThatCompressesOnlyInKeyOrderIsNotRefused` shows it.
