"""Writes the arrow*.parquet files: python arrow.py"""

from datetime import UTC, datetime, time
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq

types: pa.Table = pa.table(
    {
        "id": pa.array([1, 2], pa.uint8()),
        "nothing": pa.nulls(2),
        "depot": pa.array(["Oslo", None]).dictionary_encode(),
        "half": pa.array([-1.5, None], pa.float32()).cast(pa.float16()),
        "price": pa.array([Decimal("-0.50"), Decimal("128.00")], pa.decimal128(5, 2)),
        "vast": pa.array([Decimal(10**50), None], pa.decimal256(60, 0)),
        "seen": pa.array([datetime(2027, 1, 5, 9, 30, 0, 5000, UTC), None], pa.timestamp("ms", "Asia/Tokyo")),
        "clock": pa.array([time(9, 30, 1), None], pa.time32("ms")),
        "fixed": pa.array([b"\xff\x00", None], pa.binary(2)),
        "pair": pa.array([[1, 2], [3, None]], pa.list_(pa.int16(), 2)),
        "tags": pa.array([[("a", {"n": 1}), ("b", None)], None], pa.map_(pa.string(), pa.struct([("n", pa.int64())]))),
    }
)
pq.write_table(types, "arrow.parquet")
pq.write_table(types.select(["id", "tags"]), "arrow_v2_structs.parquet", data_page_version="2.0", use_dictionary=False)
pq.write_table(types.drop_columns("tags"), "arrow_v2.parquet", data_page_version="2.0", compression="zstd", use_dictionary=False, row_group_size=1, write_page_checksum=True)
pq.write_table(types, "arrow_spark.parquet", use_deprecated_int96_timestamps=True, use_compliant_nested_type=False, compression="gzip")

# Several pages, whose levels have runs of both kinds, and whose true counts of nulls take more bytes than Arrow's.
legs = [None if 100 <= i < 300 else [None, [], [None, {"km": None}], [{"km": i}]][i % 4] for i in range(500)]
long = pa.table({"id": range(500), "legs": pa.array(legs, pa.list_(pa.struct([("km", pa.int16())])))})
pq.write_table(long, "arrow_v2_pages.parquet", data_page_version="2.0", use_dictionary=False, data_page_size=1, write_batch_size=200, write_page_checksum=True)
