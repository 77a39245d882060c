"""Has Spark store old dates in both its calendars, intervals and partitions. It is called as write.py is."""

import random
import sys
from pathlib import Path

from pyspark.sql import SparkSession

FRACTION = "yyyy-MM-dd'T'HH:mm:ss.SSSSSS'000'"


def by_spark(spark: SparkSession, seed: int, folder: Path) -> list[str]:
    rng = random.Random(seed)
    calendar = ["LEGACY", "CORRECTED"][seed % 2]
    stored = ["INT96", "TIMESTAMP_MICROS", "TIMESTAMP_MILLIS"][seed % 3]
    spark.conf.set("spark.sql.parquet.datetimeRebaseModeInWrite", calendar)
    spark.conf.set("spark.sql.parquet.int96RebaseModeInWrite", calendar)
    spark.conf.set("spark.sql.parquet.outputTimestampType", stored)
    # Half of the days lie about the change of calendars, and the rest anywhere from the year 1 to 9999.
    days = f"int(if(id % 2 = 0, -141927 + id div 2, pmod(xxhash64(id, {seed}), 3652058) - 719162))"
    drawn = spark.sql(f"""SELECT id, date_from_unix_date({days}) AS day, array(day) AS days,
        timestamp_micros({days} * 86400000000L + pmod(xxhash64(id), 86400000000L)) AS at, at::TIMESTAMP_NTZ AS local,
        hash(id) AS hashed, nullif(id, id) AS nothing, if(id % 7 = 0, NULL, 'port ' || id) AS port, id % 3 = 0 AS late,
        map('x', make_dt_interval(0, int(id) - 500, 0, 0.25)) AS took, make_ym_interval(0, int(id) - 500) AS term,
        element_at(array('a:b', 'Hull', NULL), int(id % 3 + 1)) AS depot FROM range(0, 2000, 1, 1)""")
    drawn.write.options(
        compression=rng.choice(["none", "snappy", "gzip", "zstd", "lz4", "lz4_raw"]),
        **{"parquet.writer.version": rng.choice(["v1", "v2"]), "parquet.page.row.count.limit": rng.choice(["100", "20000"])},
    ).partitionBy("depot").parquet(str(folder))
    zone = "" if stored == "INT96" else "Z"
    back = spark.read.parquet(str(folder)).selectExpr(f"""to_json(struct(id, day, days, date_format(at, "{FRACTION}") || '{zone}' AS at,
        date_format(local, "{FRACTION}") AS local, hashed, nothing, port, late, map('x', took.x::DECIMAL(20, 6)) AS took,
        struct(term::INT AS months, 0 AS days, 0 AS milliseconds) AS term, depot), map('ignoreNullFields', 'false'))""")
    return [row[0] for row in back.collect()]


if __name__ == "__main__":
    settings = {
        "spark.ui.enabled": "false",
        "spark.driver.host": "127.0.0.1",
        "spark.sql.session.timeZone": "UTC",
        "spark.sql.parquet.enableVectorizedReader": "false",  # That one garbles some of Spark's own strings in pages of version 2.
    }
    session = SparkSession.builder.master("local[2]").config(map=dict(settings)).getOrCreate()
    first, count = int(sys.argv[3]), int(sys.argv[4])
    for seed in range(first, first + count):
        case = Path(sys.argv[1]) / str(seed)
        rows = by_spark(session, seed, case)
        (case / "rows.jsonl").write_text("\n".join(rows) + "\n")
    session.stop()
