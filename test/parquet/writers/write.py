"""Has real writers store random tables: write.py FOLDER WRITER SEED COUNT.

Each case is a folder with Parquet files, and with rows.jsonl, which has what the writer reads back from them.
"""

import json
import random
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import duckdb
import expected
import fastparquet
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import tables

FILE = "table.parquet"


def encodings_for(column: pq.ColumnSchema) -> list[str]:
    return ["PLAIN"] + {
        "BOOLEAN": ["RLE"],
        "INT32": ["DELTA_BINARY_PACKED", "BYTE_STREAM_SPLIT"],
        "INT64": ["DELTA_BINARY_PACKED", "BYTE_STREAM_SPLIT"],
        "FLOAT": ["BYTE_STREAM_SPLIT"],
        "DOUBLE": ["BYTE_STREAM_SPLIT"],
        "BYTE_ARRAY": ["DELTA_LENGTH_BYTE_ARRAY", "DELTA_BYTE_ARRAY"],
        "FIXED_LEN_BYTE_ARRAY": ["DELTA_BYTE_ARRAY", "BYTE_STREAM_SPLIT"],
    }.get(column.physical_type, [])


def by_pyarrow(rng: random.Random, folder: Path) -> list[str]:
    table, version = tables.table(rng), rng.choice(["1.0", "2.4", "2.6", "2.6"])
    options: dict[str, Any] = {
        "version": version,
        "coerce_timestamps": None if version == "2.6" else "us",
        "allow_truncated_timestamps": True,
        "data_page_version": rng.choice(["1.0", "2.0"]),
        "compression": rng.choice(["none", "snappy", "gzip", "brotli", "zstd", "lz4"]),
        "row_group_size": rng.choice([100, 10**6]),
        "data_page_size": rng.choice([64, 2**20]),
        "write_batch_size": rng.choice([7, 1024]),
        "dictionary_pagesize_limit": rng.choice([64, 2**20]),
        "store_decimal_as_integer": rng.random() < 0.5,
        "use_compliant_nested_type": rng.random() < 0.5,
        "write_page_checksum": rng.random() < 0.5,
    }
    # pyarrow cannot read all that it writes, so the values come from a twin in the plainest pages.
    pq.write_table(table, folder / FILE, **options | {"data_page_version": "1.0", "use_dictionary": False})
    rows = expected.rows(pq.ParquetFile(folder / FILE).read())
    pq.write_table(table, folder / FILE, **options)
    if rng.random() < 0.7:
        schema = pq.read_metadata(folder / FILE).schema
        chosen = {column.path: rng.choice(encodings_for(column)) for column in map(schema.column, range(len(schema)))}
        pq.write_table(table, folder / FILE, use_dictionary=False, column_encoding=chosen, **options)
    return rows


def by_duckdb(rng: random.Random, folder: Path) -> list[str]:
    with duckdb.connect() as db:
        # DuckDB has intervals in the place of durations, and its Arrow has no times of day in nanoseconds.
        db.register("drawn", tables.table(rng, lambda kind: not pa.types.is_duration(kind) and kind != pa.time64("ns")))
        db.execute(f"""COPY drawn TO '{folder / FILE}' (PARQUET_VERSION {rng.choice(["V1", "V2", "V2"])},
            COMPRESSION {rng.choice(["uncompressed", "snappy", "gzip", "brotli", "zstd", "lz4"])},
            ROW_GROUP_SIZE {rng.choice([2048, 10**6])}, DICTIONARY_SIZE_LIMIT {rng.choice([0, 1, 10**4])})""")
        return expected.rows(db.sql(f"FROM '{folder / FILE}'").to_arrow_table())


def by_polars(rng: random.Random, folder: Path) -> list[str]:
    frame = pl.DataFrame(tables.table(rng, lambda kind: not pa.types.is_map(kind)))
    signed, unsigned = tables.numbers(rng, -(2**127), 2**127 - 1), tables.numbers(rng, 0, 2**128 - 1)
    frame = frame.with_columns(
        pl.Series("signed", [signed() for _ in range(frame.height)], pl.Int128),
        pl.Series("unsigned", [unsigned() for _ in range(frame.height)], pl.UInt128),
    )
    codec: Any = rng.choice(["uncompressed", "snappy", "gzip", "brotli", "zstd", "lz4"])
    frame.write_parquet(folder / FILE, compression=codec, row_group_size=rng.choice([100, 10**6]), data_page_size=rng.choice([64, 2**20]))
    back = pl.read_parquet(folder / FILE)
    narrow = expected.rows(back.drop("signed", "unsigned").to_arrow())  # Arrow has no integers of 128 bits.
    return [f'{row[:-1]},"signed":{a},"unsigned":{b}}}' for row, a, b in zip(narrow, back["signed"], back["unsigned"])]


def random_frame(rng: random.Random) -> pd.DataFrame:
    def accepts(kind: pa.DataType) -> bool:
        plain = (pa.types.is_integer, pa.types.is_float64, pa.types.is_string, pa.types.is_duration, pa.types.is_timestamp)
        return any(test(kind) for test in plain) and getattr(kind, "unit", "us") in ("us", "ns")  # fastparquet garbles the others.

    frame = tables.table(rng, accepts, depth=0).to_pandas()
    start, step = rng.choice([0, 5001, -7]), rng.choice([1, 3, -2])
    frame.index = pd.RangeIndex(start, start + step * len(frame), step, name=rng.choice([None, "order"]))
    return frame


def frame_rows(frame: pd.DataFrame) -> list[str]:
    counts_rows = frame.index.name is None and (frame.index.start, frame.index.step) == (0, 1)
    return expected.rows(pa.Table.from_pandas(frame, preserve_index=not counts_rows))


def by_pandas(rng: random.Random, folder: Path) -> list[str]:
    frame = random_frame(rng)
    frequencies = ["Y", "Y-JUN", "Q", "Q-MAR", "M", "2M", "W", "W-WED", "B", "D", "h", "15min", "s", "ms", "us", "ns"]
    for frequency in frequencies:
        frame[frequency] = pd.period_range(rng.choice(["1969-11-03", "2027-01-05"]), periods=len(frame), freq=frequency)
    frame["depot"] = pd.Categorical(rng.choices(["Hull", "Oslo"], k=len(frame)))
    frame.to_parquet(folder / FILE)
    return frame_rows(pd.read_parquet(folder / FILE).astype(dict.fromkeys(frequencies, "str")))


def by_fastparquet(rng: random.Random, folder: Path) -> list[str]:
    pd.options.future.infer_string = False  # It cannot write pandas' own strings.
    frame = random_frame(rng)
    for name in frame.select_dtypes("string"):
        frame[name] = frame[name].astype(object).where(frame[name].notna(), None)
    frame["late"] = [rng.random() < 0.5 for _ in range(len(frame))]
    frame["depot"] = pd.Categorical(rng.choices(["Hull", "Oslo", None], k=len(frame)))
    times = list(frame.select_dtypes(["timedelta", "datetime", "datetimetz"]))
    options = {
        "compression": rng.choice([None, "SNAPPY", "GZIP", "BROTLI", "ZSTD", "LZ4", "LZ4_RAW"]),
        "row_group_offsets": rng.choice([100, 10**6]),
        "has_nulls": rng.choice([True, [name for name in frame if name not in times]]),
    }
    # It cannot read all that it writes, so the values come from a twin in version 1 and gzip.
    fastparquet.writer.DATAPAGE_VERSION = 1
    fastparquet.write(str(folder / FILE), frame, **options | {"compression": "GZIP"})
    rows = frame_rows(fastparquet.ParquetFile(str(folder / FILE)).to_pandas())
    fastparquet.writer.DATAPAGE_VERSION = rng.choice([1, 2])
    fastparquet.write(str(folder / FILE), frame, **options)
    return rows


def in_partitions(rng: random.Random, folder: Path) -> list[str]:
    """Each writer reads these values back, and zip as text since one of its values is no number."""
    writer = rng.choice(["duckdb", "pyarrow", "polars", "fastparquet"])
    depots = ["Hull", "a b+%41ü"] + ([] if writer == "fastparquet" else ["x/y=z", None])
    rows = [{"id": i, "depot": rng.choice(depots), "year": rng.choice([-1, 2027]), "zip": ["12345", "AB1"][i % 2]} for i in range(40)]
    table, by = pa.Table.from_pylist(rows), ["depot", "year", "zip"]
    if writer == "duckdb":
        duckdb.from_arrow(table).write_parquet(str(folder), partition_by=by)
    elif writer == "pyarrow":
        pq.write_to_dataset(table, folder, by)
    elif writer == "polars":
        pl.DataFrame(table).write_parquet(folder, partition_by=by)
    else:
        fastparquet.write(str(folder), table.to_pandas(), file_scheme="hive", partition_on=by)
    return [json.dumps(row) for row in rows]


def with_edge_values(rng: random.Random, folder: Path) -> list[str]:
    """pandas' largest and smallest times, zones and NaT in INT96, padded strings, categorical durations, and an appended frame."""
    pd.options.future.infer_string = False
    count, path = rng.randrange(2, 50), str(folder / FILE)
    noon = pd.Timestamp("2027-01-01 12:00").as_unit("ns")
    frame = pd.DataFrame({"id": range(count)}, index=pd.RangeIndex(5001, 5001 + count, name="order"))
    frame["until"] = pd.DatetimeIndex(rng.choices([pd.Timestamp.max, pd.Timestamp.min, noon], k=count))
    frame["seen"] = pd.DatetimeIndex([noon, *rng.choices([noon, pd.NaT], k=count - 1)]).tz_localize("Asia/Tokyo")
    int96 = rng.random() < 0.5
    if rng.random() < 0.5:
        frame.to_parquet(path, use_deprecated_int96_timestamps=int96)
        return frame_rows(pd.read_parquet(path))
    frame["code"] = rng.choices(["ab", "abcd"], k=count)
    frame["wait"] = pd.Categorical(pd.to_timedelta(rng.choices([1, 26], k=count), unit="h").as_unit("us"))
    options = {"times": "int96" if int96 else "int64", "has_nulls": False, "fixed_text": {"code": 4}, "object_encoding": "utf8"}
    fastparquet.write(path, frame, **options)
    if rng.random() < 0.5:
        fastparquet.write(path, frame.assign(id=frame["id"] + count).reset_index(drop=True), append=True, **options)
    return frame_rows(fastparquet.ParquetFile(path).to_pandas())


def in_odd_partitions(rng: random.Random, folder: Path) -> list[str]:
    """A stored column's name differs from a folder's only in case, and the text NULL is among numbers."""
    table = pa.Table.from_pylist([{"id": i, "Zip": rng.randrange(100), "zip": ["5", "NULL"][i % 2]} for i in range(10)])
    pq.write_to_dataset(table, folder, ["zip"])
    return expected.rows(pq.read_table(folder))


def with_sparse_texts(rng: random.Random, folder: Path) -> list[str]:
    """Each row has one long text, in another column. Together those exceed the limit for a record."""
    count, short = 24, rng.choice([None, ""])
    texts = {f"doc{k}": ["x" * 800_000 if i == k else short for i in range(count)] for k in range(count)}
    encoding = rng.choice(["PLAIN", "DELTA_LENGTH_BYTE_ARRAY", "DELTA_BYTE_ARRAY"])
    table = pa.table({"id": range(count)} | texts)
    pq.write_table(table, folder / FILE, use_dictionary=False, column_encoding=dict.fromkeys(texts, encoding))
    return expected.rows(pq.read_table(folder / FILE))


WRITERS: dict[str, Callable[[random.Random, Path], list[str]]] = {
    "pyarrow": by_pyarrow,
    "duckdb": by_duckdb,
    "polars": by_polars,
    "pandas": by_pandas,
    "fastparquet": by_fastparquet,
    "partitions": in_partitions,
    "edges": with_edge_values,
    "odd-partitions": in_odd_partitions,
    "sparse": with_sparse_texts,
}

if __name__ == "__main__":
    writer, first, count = sys.argv[2], int(sys.argv[3]), int(sys.argv[4])
    for seed in range(first, first + count):
        case = Path(sys.argv[1]) / str(seed)
        case.mkdir(parents=True)
        rows = WRITERS[writer](random.Random(f"{writer} {seed}"), case)
        (case / "rows.jsonl").write_text("\n".join(rows) + "\n")
