"""Scenes of test/clients that need a process of their own. The arguments are a scene and a prefix for its keys."""

import asyncio
import contextlib
import ctypes
import itertools
import multiprocessing
import os
import signal
import sys
import threading
from collections.abc import Callable
from types import FrameType
from unittest import mock

from waybill import AsyncClient, AsyncTransaction, Client, Code, Put, Span, Transaction, Version, WaybillError
from waybill._api import batch_pb2
from waybill._errors import no_answer
from waybill._stream import Stream
from waybill._waiting import Deadline

PREFIX = sys.argv[2]


def follower() -> None:
    """Bug 1378."""

    def follow() -> None:
        threading.main_thread().join()
        with Client() as db:
            since = db.put(PREFIX + "first", "")
            db.put(PREFIX + "second", "")
            next(change for change in db.changes(Span.prefix(PREFIX), since=since, follow=True) if isinstance(change, Version))
        print("done")

    threading.Thread(target=follow).start()


def in_child(inherited: Client | None = None) -> int | None:
    """Returns 0 if the child could write, and 3 if it was refused."""

    def child() -> None:
        try:
            with inherited or Client() as db:
                db.put(PREFIX + "child", "")
        except WaybillError as error:
            sys.exit(3 if error.code is Code.INVALID else str(error))

    process = multiprocessing.get_context("fork").Process(target=child)
    process.start()
    process.join()
    return process.exitcode


def fork_from_c() -> None:
    """Bug 2117: such a fork runs none of Python's hooks."""

    def refused(call: Callable[[], object]) -> bool:
        try:
            call()
        except WaybillError as error:
            return error.code is Code.INVALID and "fork" in error.message
        return False

    with Client(timeout=5) as db:
        db.put(PREFIX + "parent", "before")
        if (child := ctypes.PyDLL(None).fork()) == 0:
            signal.alarm(20)
            calls: list[Callable[[], object]] = [lambda: db.get(PREFIX), lambda: db.put(PREFIX + "child", ""), Client]
            all_refused = all(map(refused, calls))
            db.close()
            os._exit(0 if all_refused else 1)
        assert os.waitpid(child, 0)[1] == 0
        db.put(PREFIX + "parent", "after")
    print("done")


def fork() -> None:
    """Bug 1374."""

    def forking(tx: Transaction) -> int | None:
        tx.get(PREFIX + "parent")
        return in_child()

    with Client() as db:
        feed = db.changes(Span.prefix(PREFIX + "parent"), since=db.put(PREFIX + "parent", "before"), follow=True)
        next(feed)
        assert [in_child() for _ in range(3)] == [0, 0, 0]
        assert in_child(db) == 3
        assert db.update(forking).value == 3
        db.put(PREFIX + "parent", "after")
        assert next(change for change in feed if isinstance(change, Version)).value == b"after"
    assert in_child() == 0
    print("done")


def pool() -> None:
    """Bug 1374: the pool's own thread forks a worker after each task."""

    def price(tx: Transaction) -> None:
        tx.get(PREFIX + "shipment")
        tx.put(PREFIX + "shipment", str(workers.map(abs, range(4), 1)))

    with multiprocessing.get_context("fork").Pool(1, maxtasksperchild=1) as workers, Client(timeout=60) as db:
        db.update(price)
    print("done")


def handler() -> None:
    """Bug 1305: what a signal's handler raises during a commit is the failure of a call of its own."""
    foreign = WaybillError(Code.UNAVAILABLE, "of another call")

    def fail(*_: object) -> None:
        raise foreign

    def signal_after_the_wait(frame: FrameType, event: str, _: object) -> None:
        if event == "return" and frame.f_code.co_qualname == "Slot.take":
            signal.raise_signal(signal.SIGALRM)

    def deposit(tx: Transaction) -> None:
        if tx.get(PREFIX + "balance", for_update=True) is None:
            sys.setprofile(signal_after_the_wait)
        tx.add(PREFIX + "balance", 100)

    signal.signal(signal.SIGALRM, fail)
    with Client(node_timeout=60) as db:
        try:
            db.update(deposit)
        except WaybillError as error:
            assert error is foreign and (balance := db.get(PREFIX + "balance")) and balance.value == b"100"
            print("done")


def overtake(db: Client) -> None:
    """Makes a run that has read the first key fail at a locking read of the second."""
    db.txn([Put(PREFIX + "a", "new"), Put(PREFIX + "b", "new")])


def cancel() -> None:
    """Bug 1764: asyncio gives a child's error in place of a cancellation that comes with it. A group's own cancellation is no such one."""

    async def attempt(db: AsyncClient, rival: Client, grouped: bool, cancelled: bool) -> None:
        runs = 0

        async def read(tx: AsyncTransaction) -> None:
            try:
                await tx.get(PREFIX + "b", for_update=True)
            except WaybillError:
                if cancelled:
                    task.cancel()
                raise

        async def book(tx: AsyncTransaction) -> None:
            nonlocal runs
            await tx.get(PREFIX + "a")
            if (runs := runs + 1) == 1:
                overtake(rival)
            if grouped:
                async with asyncio.TaskGroup() as group:
                    group.create_task(read(tx))
            else:
                await asyncio.gather(read(tx))

        task = asyncio.create_task(db.update(book))
        await asyncio.wait([task])
        assert (task.cancelled() and runs == 1) if cancelled else (task.result() and runs > 1), (grouped, cancelled, runs)

    async def main() -> None:
        with Client() as rival:
            async with AsyncClient() as db:
                for grouped, cancelled in itertools.product([False, True], repeat=2):
                    await attempt(db, rival, grouped, cancelled)

    asyncio.run(main())
    print("done")


def alarm() -> None:
    """Bug 1764: a signal's handler raises while the function is giving way to a conflict."""

    def expire(*unused: object) -> None:
        del unused
        raise InterruptedError

    def expire_once(number: int, frame: FrameType | None) -> None:
        del number, frame
        signal.signal(signal.SIGALRM, signal.SIG_DFL)
        raise InterruptedError

    def walk_the_stack(_: int, frame: FrameType | None) -> None:
        while frame:
            frame = frame.f_back
        raise InterruptedError

    def book(tx: Transaction) -> None:
        if tx.get(PREFIX + "a") is None:
            overtake(db)
            try:
                tx.get(PREFIX + "b", for_update=True)
            except WaybillError:
                try:
                    signal.raise_signal(signal.SIGALRM)
                except InterruptedError as error:
                    raise TimeoutError from error

    with Client() as db:
        for each in expire, expire_once, walk_the_stack:
            db.delete(PREFIX + "a")
            signal.signal(signal.SIGALRM, each)
            with contextlib.suppress(TimeoutError):
                db.update(book)
                print(each.__name__, "was lost")
    print("done")


def decorated() -> None:
    """Bug 1920: all of a decorator's wrappers have the same code, and one of them is a signal's handler."""

    def logged(function: Callable[..., None]) -> Callable[..., None]:
        return lambda *arguments: function(*arguments)

    @logged
    def book(number: int, unused: object, tx: Transaction) -> None:
        del unused
        if tx.get(PREFIX + "a") is None:
            overtake(db)
            tx.get(PREFIX + "b", for_update=True)

    signal.signal(signal.SIGTERM, logged(print))
    with Client() as db:
        db.update(lambda tx: book(int(signal.SIGTERM), None, tx))
    print("done")


def exits() -> None:
    """Bug 1920: a task throws these two out of its event loop."""

    async def attempt(db: AsyncClient, kind: type[BaseException]) -> None:
        async def leave(_: AsyncTransaction) -> None:
            raise kind

        with contextlib.suppress(kind):
            await db.update(leave)
            print(kind, "was lost")

    async def main() -> None:
        async with AsyncClient() as db:
            await attempt(db, SystemExit)
            await attempt(db, KeyboardInterrupt)

    asyncio.run(main())
    print("done")


def unsettled() -> None:
    """Bug 1922: a commit's answer is lost, and the program is interrupted while the client asks for the outcome."""
    call = Stream.call

    async def lose_the_commits_answer(stream: Stream, request: batch_pb2.Call, deadline: Deadline, *_: object) -> batch_pb2.Answer:
        if request.HasField("status"):
            raise KeyboardInterrupt
        answer = await call(stream, request, deadline)
        if request.HasField("txn"):
            raise KeyboardInterrupt
        if request.step.commit:
            deadline.failure = no_answer("the connection has ended")
            raise deadline.failure
        return answer

    def noted_id(write: Callable[[], object]) -> str:
        try:
            with mock.patch.object(Stream, "call", lose_the_commits_answer):
                write()
        except KeyboardInterrupt as error:
            return error.__notes__[0].split()[2]
        return ""

    with Client() as db:
        for write in lambda: db.update(lambda tx: tx.put(PREFIX + "a", "")), lambda: db.txn([Put(PREFIX + "a", "")]):
            assert db.txn_status(noted_id(write)).state == "committed"
    print("done")


def exhausted() -> None:
    """Bug 1768."""
    with Client() as db:
        try:
            db.update(lambda tx: next(iter(tx.scan(Span.prefix(PREFIX)))))
        except StopIteration:
            print("done")


globals()[sys.argv[1]]()
