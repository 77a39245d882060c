"""Makes the calls that the scenes in test/clients ask for. Its argument is blocking or asyncio."""

import asyncio
import contextlib
import inspect
import queue
import random
import signal
import sys
import threading
import time
from collections.abc import AsyncIterator, Coroutine
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import waybill

BLOCKING = sys.argv[1] == "blocking"
SWITCH_SECONDS = sys.getswitchinterval()
clients: dict[str, Any] = {}
output = threading.Lock()
threads = ThreadPoolExecutor(1000)


class Thrown(Exception):
    """A transaction's own error."""


class TimeLimit(TimeoutError):
    """What a signal's handler raises."""


async def done(result: Any) -> Any:
    return await result if inspect.isawaitable(result) else result


async def each(items: Any) -> AsyncIterator[Any]:
    if BLOCKING:
        for item in items:
            yield item
    else:
        async with contextlib.aclosing(items):
            async for item in items:
                yield item


def block(coroutine: Coroutine[Any, Any, Any]) -> Any:
    with contextlib.suppress(StopIteration):
        coroutine.send(None)


def unhex(word: str) -> bytes:
    return bytes.fromhex(word[1:])


def time_of(word: str) -> int | None:
    return None if word == "-" else int(word)


class Talk:
    def __init__(self, name: str) -> None:
        self.name = name
        self.inbox: Any = queue.SimpleQueue() if BLOCKING else asyncio.Queue()
        self.task: asyncio.Task[None] | None = None

    def say(self, *words: object) -> None:
        line = " ".join("-" if w is None else "x" + w.hex() if isinstance(w, bytes) else str(w) for w in (self.name, *words))
        with output:
            print(line, flush=True)

    async def serve(self, op: str, *args: str) -> None:
        end: list[object]
        try:
            end = ["ok", *await (self.open(*args) if op == "open" else self.call(op, clients[args[0]], *args[1:]))]
        except waybill.WaybillError as error:
            end = ["err", error.code, error.txn_id, error.message.encode()]
        except (asyncio.CancelledError, TimeLimit):
            end = ["err", "unavailable", None, b"cancelled"]
        except Exception as error:
            own = ExceptionGroup("", [error]).split(Thrown)[1] is None
            end = ["err", "thrown" if own else "crash", None, repr(error).encode()]
        del talks[self.name]
        self.say(*end)

    async def open(self, endpoints: str, timeout: str, node_timeout: str, certs: str) -> list[object]:
        kind = waybill.Client if BLOCKING else waybill.AsyncClient
        clients[self.name] = kind(
            endpoints, timeout=int(timeout) / 1000, node_timeout=int(node_timeout) / 1000, certs_dir=certs[1:] or None
        )
        return []

    async def call(self, op: str, db: Any, *args: str) -> list[Any]:
        match op, args:
            case "close", _:
                db.close()
            case "get", (key, as_of):
                row = await done(db.get(unhex(key), as_of=time_of(as_of)))
                return [row.value, row.timestamp] if row else [None, 0]
            case "many", (as_of, *keys):
                return [row and row.value for row in await done(db.get_many(map(unhex, keys), as_of=time_of(as_of)))]
            case "count", (prefix,):
                return [await done(db.count(waybill.Span.prefix(unhex(prefix))))]
            case "fingerprint", (prefix,):
                return list(await done(db.fingerprint(waybill.Span.prefix(unhex(prefix)))))
            case "history", (key,):
                async for version in each(db.history(unhex(key))):
                    self.say("item", version.key, version.value, version.timestamp)
            case "wait", (key, time, milliseconds):
                found = await done(db.wait(unhex(key), int(time), timeout=int(milliseconds) / 1000))
                return list(found[:3]) if found else []
            case "scan", (start, end, limit, order):
                async for row in each(
                    db.scan(waybill.Span(unhex(start), unhex(end)), limit=int(limit) or None, reverse=order == "reverse")
                ):
                    self.say("item", *row)
            case "lookup", (index, text, at_least, limit, order):
                where = waybill.Where(index, [unhex(text).decode()], at_least=int(at_least))
                async for row in each(db.lookup(where, limit=int(limit) or None, reverse=order == "reverse")):
                    self.say("item", row.key)
            case "cursor", (prefix,):
                return list(await done(db.cursor(waybill.Span.prefix(unhex(prefix)))))
            case "changes", (prefix, cursor, wanted):
                left, after = int(wanted), None if cursor == "-" else cursor
                async for change in each(db.changes(waybill.Span.prefix(unhex(prefix)), cursor=after, follow=left > 0)):
                    if isinstance(change, waybill.Version):
                        self.say("item", change.key, change.value, change.timestamp)
                        if (left := left - 1) == 0:
                            break
            case "now", _:
                return [await done(db.now())]
            case "since", (since, proof):
                feed = db.changes(waybill.Span.prefix(""), since=int(since), unproven=proof == "unproven")
                return [change.key async for change in each(feed) if isinstance(change, waybill.Version)]
            case "put", (key, value):
                return [await done(db.put(unhex(key), unhex(value)))]
            case "add", (txn_id, key, absent, value):
                writes = [waybill.Add(unhex(key), 1), waybill.Put(unhex(absent), unhex(value))]
                own = None if txn_id == "-" else unhex(txn_id).decode()
                result = await done(db.txn(writes, conditions=[waybill.Absent(unhex(absent))], id=own))
                return [result.timestamp, *result.counters]
            case "status", (txn_id,):
                outcome = await done(db.txn_status(txn_id))
                return [outcome.state, outcome.timestamp]
            case "update" | "view", _:
                return [(await done(getattr(db, op)((lambda tx: block(self.run(tx))) if BLOCKING else self.run))).timestamp]
            case "time", (kind, prefix, keys, callers, seconds):
                return await measure(db, kind, unhex(prefix), int(keys), int(callers), float(seconds))
            case _:
                raise ValueError(op)
        return []

    async def run(self, tx: Any) -> None:
        self.say("run")
        while (order := await done(self.inbox.get())) != ["return"]:
            await self.step(tx, *order)

    async def step(self, tx: Any, *order: str) -> None:
        match order:
            case "get" | "lock" as op, key:
                row = await done(tx.get(unhex(key), for_update=op == "lock"))
                self.say("got", row and row.value)
            case "get", *keys:
                self.say("got", *(row and row.value for row in await done(tx.get_many(map(unhex, keys)))))
            case "scan", start, end:
                self.say("got", *(row.key for row in await done(tx.scan(waybill.Span(unhex(start), unhex(end))))))
            case "lookup", index, text, limit:
                found = await done(tx.lookup(waybill.Where(index, [unhex(text).decode()]), limit=int(limit) or None))
                self.say("got", *(row.key for row in found))
            case "put", key, value:
                lent = bytearray(unhex(key)), bytearray(unhex(value))
                tx.put(*lent)
                for buffer in lent:
                    buffer[:] = b"\xff" * len(buffer)
            case "delete", key:
                tx.delete(unhex(key))
            case "adds", key, times:
                for _ in range(int(times)):
                    tx.add(unhex(key), 1)
            case "try", *inner:
                try:
                    await self.step(tx, *inner)
                except waybill.WaybillError:
                    self.say("got", "caught")
            case "bad", call:
                await done(tx.put("a", "\ud83d") if call == "put" else getattr(tx, call)("\ud83d"))
            case "fan", prefix, workers, rows:
                await together([read_and_write(tx, b"%b%d/" % (unhex(prefix), i), int(rows)) for i in range(int(workers))], 1e-6)
            case "stray", key:
                self.stray = in_background(read_and_write(tx, unhex(key), 1))
            case "group", *keys:
                async with asyncio.TaskGroup() as group:
                    for key in keys:
                        group.create_task(read_and_throw(tx, unhex(key)))
            case _:
                raise Thrown


async def read_and_write(tx: Any, prefix: bytes, rows: int) -> None:
    await done(tx.get(prefix))
    for i in range(rows):
        tx.put(b"%b%d" % (prefix, i), b"")


async def read_and_throw(tx: Any, key: bytes) -> None:
    await tx.get(key)
    raise Thrown


def in_background(work: Coroutine[Any, Any, None]) -> object:
    return threads.submit(block, work) if BLOCKING else asyncio.gather(work, return_exceptions=True)


async def together(works: list[Coroutine[Any, Any, None]], switch_seconds: float = SWITCH_SECONDS) -> None:
    if not BLOCKING:
        await asyncio.gather(*works)
        return
    sys.setswitchinterval(switch_seconds)
    try:
        list(threads.map(block, works))
    finally:
        sys.setswitchinterval(SWITCH_SECONDS)


async def measure(db: Any, kind: str, prefix: bytes, keys: int, callers: int, seconds: float) -> list[Any]:
    took: list[float] = []
    end = time.monotonic() + seconds

    async def caller() -> None:
        while (began := time.monotonic()) < end:
            key = b"%b%d" % (prefix, random.randrange(keys))

            async def rewrite(tx: Any, key: bytes = key) -> None:
                tx.put(key, (await done(tx.get(key, for_update=True))).value)

            await done(db.get(key) if kind == "get" else db.update((lambda tx: block(rewrite(tx))) if BLOCKING else rewrite))
            took.append(time.monotonic() - began)

    await together([caller() for _ in range(callers)])
    took.sort()
    return [len(took), round(took[len(took) // 2] * 1e6), round(took[len(took) * 99 // 100] * 1e6)]


talks: dict[str, Talk] = {}
# Only the main thread gets signals, so a blocking update runs there unless another does.
for_main_thread: queue.SimpleQueue[Coroutine[Any, Any, None] | None] = queue.SimpleQueue()


async def listen() -> None:
    lines, on_main_thread = asyncio.StreamReader(limit=1 << 26), ""
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(lines), sys.stdin)
    async for line in lines:
        name, mark, *words = line.decode().split()
        talk = talks.get(name)
        if mark == "new":
            talk = talks[name] = Talk(name)
            if not BLOCKING:
                talk.task = asyncio.create_task(talk.serve(*words))
            elif words[0] == "update" and on_main_thread not in talks:
                on_main_thread = name
                for_main_thread.put(talk.serve(*words))
            else:
                threads.submit(block, talk.serve(*words))
        elif talk and mark != "cancel":
            talk.inbox.put_nowait([mark, *words])
        elif talk and talk.task:
            talk.task.cancel()
        elif talk and name == on_main_thread:
            signal.pthread_kill(threading.main_thread().ident or 0, signal.SIGALRM)
    for_main_thread.put(None)


def expire(*_: object) -> None:
    raise TimeLimit


signal.signal(signal.SIGALRM, expire)
threading.Thread(target=asyncio.run, args=(listen(),), daemon=True).start()
while work := for_main_thread.get():
    block(work)
