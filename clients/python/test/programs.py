"""Scenes of test/clients that need a process of their own. The arguments are a scene and a prefix for its keys."""

import asyncio
import itertools
import multiprocessing
import signal
import sys
import threading
from types import FrameType

from waybill import AsyncClient, AsyncTransaction, Client, Code, Put, Span, Transaction, Version, WaybillError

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

    signal.signal(signal.SIGALRM, expire)
    with Client() as db:
        try:
            db.update(book)
        except TimeoutError:
            print("done")


def exhausted() -> None:
    """Bug 1768."""
    with Client() as db:
        try:
            db.update(lambda tx: next(iter(tx.scan(Span.prefix(PREFIX)))))
        except StopIteration:
            print("done")


globals()[sys.argv[1]]()
