# 288. Connections were bounded by open files, and not by memory

**How it showed.** An independent trial saw 7,500 connections with the `read` role take 560 to 630 MB of a node that was capped at 1 GiB. That number was the bound under a limit of 20,000 open files.
A service's usual limit allows many times more, so by arithmetic they end the node. No such limit was tried.

**Cause.** A connection holds its buffers, its headers and a small body before anything is charged.

**Fix.** A node accepts one connection for each 80 KiB of its heap's limit, and at least 2,048. That is about 7,450 under that cap, so about as many as it was seen to survive.

**Cost.** A small node takes fewer connections. That kept peers out too, which is [bug 308](308-idle-clients-kept-a-peer-out.md).

**Test.** `TestConnectionsAreBoundedByTheHeapToo`.
