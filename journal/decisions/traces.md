# Traces

A team that tried Waybill found no tracing. The log of slow requests names one request in 2 s, and only from 500 ms.

| Choice | Instead of | Because |
|---|---|---|
| A call is traced if the program's current span records | An option, or a span for every call | Nothing to set up, and the program's sampler decides what a node times. A call outside any trace gets no span |
| The node sends five times back | Spans from the nodes | A node needs no exporter, collector or credentials |
| Disk is the length of the log's latest sync | A time carried with each proposal | The write path gets one more clock reading for a sync, and nothing for a commit. It is another sync's time if the followers were quicker |
| A traced get goes as a full request | Times in the short form of a get | That form stays as it is. The traced get misses the node's quickest path |
| An error's code | Its message | Messages have keys in them |

The times of parallel requests are added, so they can exceed the span. A read that a follower answers in place of a late holder may have none.

## Without a tracer

A Go call looks once into its context. Against a node in another process, `Get`, `GetRow`, `GetMany`, `Put`, `Exec`, `Update`, `Scan` and `History` made no more allocations than before, as the mean of 300 calls: 2 for a get.
The time was not measured.

## The other clients

| Client | Finds the library by | Tested with |
|---|---|---|
| Python | `sys.modules`, so it never imports it | The SDK |
| TypeScript | The global symbol under which every copy of the API registers | The SDK |
| Java | Reflection, once | A stand-in with the same signatures, since Debian has no package. It has not met the real library |

Each has one place through which all requests go, so a span is a request there, and not a call: retries and a transaction's steps show apart. The node sends the attributes' names with the times, so no client lists them.
Over HTTP they are in the body. `Server-Timing` would be the usual header, but a beat takes the headers of any answer that is slower than 400 ms. An answer with an error has no times.
