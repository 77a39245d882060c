-- Writes duckdb.parquet: duckdb <duckdb.sql
CREATE TYPE mood AS ENUM ('ok', 'late');
COPY (
  SELECT 1 AS id, 'a "b"' || chr(10) || 'ü<' AS text, '\xFF\x00'::BLOB AS bytes, true AS yes, (-128)::TINYINT AS tiny, 4294967295::UINTEGER AS u32,
    18446744073709551615::UBIGINT AS u64, 0.1::FLOAT AS single, 1e300::DOUBLE AS double, -0.05::DECIMAL(4,2) AS small, 1234567890123.450::DECIMAL(18,3) AS medium,
    '-1234567890123456789012345678.0123456789'::DECIMAL(38,10) AS large, DATE '1969-12-31' AS day, TIME '23:59:59.000001' AS clock,
    TIMESTAMP '1969-12-31 23:59:59.999999' AS local, TIMESTAMPTZ '2027-01-05 09:30:00+09' AS zoned, TIMESTAMP_NS '2027-01-05 09:30:00.123456789' AS fine,
    INTERVAL '1 month 2 days 3 seconds' AS span, 'c4ca4238-a0b9-2382-0dcc-509a6f75849b'::UUID AS uuid, 'late'::mood AS mood, '{"a": [1, 2.50]}'::JSON AS json,
    [[1, NULL], [], NULL] AS lists, {'to': 'Oslo', 'legs': [{'km': 1}, NULL, {'km': NULL}]} AS route, MAP {1: ['x'], 2: NULL} AS map
  UNION ALL BY NAME SELECT 2 AS id
  UNION ALL BY NAME SELECT 3 AS id, '' AS text, 'nan'::FLOAT AS single, '-inf'::DOUBLE AS double, 'infinity'::DATE AS day, TIME '24:00:00' AS clock,
    '-infinity'::TIMESTAMP AS local, []::INT[][] AS lists, {'to': NULL, 'legs': []} AS route, MAP {} AS map
  ORDER BY id
) TO 'duckdb.parquet';
