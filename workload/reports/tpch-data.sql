-- Data in the shape of TPC-H's, the same on every database. :size is the number of suppliers, which
-- is 10,000 at scale factor 1, and a multiple of 4. This is not the official generator, and its timings are no TPC-H results.

CREATE VIEW draws AS
SELECT g, x * x % 2147483647 AS a, x * x % 2147483629 AS b, x * x % 2147483587 AS c, x * x % 2147483579 AS d
FROM (SELECT g, (g * 48271 + 1000003) % 2147483647 AS x FROM generate_series(1::bigint, :size * 150) g) seeds;

INSERT INTO region SELECT g, split_part('AFRICA,AMERICA,ASIA,EUROPE,MIDDLE EAST', ',', g + 1), md5(g::text) FROM generate_series(0, 4) g;

INSERT INTO nation
SELECT g, split_part('ALGERIA,ARGENTINA,INDIA,FRANCE,EGYPT,ETHIOPIA,BRAZIL,INDONESIA,GERMANY,IRAN,KENYA,CANADA,JAPAN,ROMANIA,IRAQ,'
    || 'MOROCCO,PERU,CHINA,RUSSIA,JORDAN,MOZAMBIQUE,UNITED STATES,VIETNAM,UNITED KINGDOM,SAUDI ARABIA', ',', g + 1), g % 5, md5(g::text)
FROM generate_series(0, 24) g;

INSERT INTO supplier
SELECT g, 'Supplier#' || lpad(g::text, 9, '0'), left(md5(g::text), 25), g * 7 % 25, g * 7 % 25 + 10 || '-' || b, (c % 1099999 - 99999) * 0.01,
       md5(a::text) || CASE WHEN d % 50 = 0 THEN ' Customer has Complaints ' ELSE ' ' END || md5(b::text)
FROM draws WHERE g <= :size;

INSERT INTO customer
SELECT g, 'Customer#' || lpad(g::text, 9, '0'), left(md5(g::text), 25), a % 25, a % 25 + 10 || '-' || b, (c % 1099999 - 99999) * 0.01,
       split_part('AUTOMOBILE,BUILDING,FURNITURE,MACHINERY,HOUSEHOLD', ',', (d % 5)::int + 1), md5(a::text) || md5(b::text)
FROM draws WHERE g <= :size * 15;

INSERT INTO part
SELECT g, CASE a % 92 WHEN 0 THEN 'forest ' ELSE 'ivory ' END || left(md5(g::text), 20) || CASE a / 92 % 19 WHEN 0 THEN ' green' ELSE ' plum' END,
       'Manufacturer#' || b % 5 + 1, 'Brand#' || b % 5 + 1 || b / 5 % 5 + 1,
       split_part('STANDARD,SMALL,MEDIUM,LARGE,ECONOMY,PROMO', ',', (c % 6)::int + 1)
           || split_part(' ANODIZED, BURNISHED, PLATED, POLISHED, BRUSHED', ',', (c / 6 % 5)::int + 1)
           || split_part(' TIN, NICKEL, BRASS, STEEL, COPPER', ',', (c / 30 % 5)::int + 1),
       d % 50 + 1,
       split_part('SM,LG,MED,JUMBO,WRAP', ',', (d / 50 % 5)::int + 1)
           || split_part(' CASE, BOX, BAG, JAR, PKG, PACK, CAN, DRUM', ',', (d / 250 % 8)::int + 1),
       (90000 + g / 10 % 20001 + 100 * (g % 1000)) * 0.01, left(md5(a::text), 14)
FROM draws WHERE g <= :size * 20;

INSERT INTO partsupp
SELECT (g + 3) / 4, ((g + 3) / 4 + g % 4 * (:size / 4)) % :size + 1, a % 9999 + 1, (b % 99901 + 100) * 0.01, repeat(md5(g::text), 4)
FROM draws WHERE g <= :size * 80;

INSERT INTO orders
SELECT g * 4, a % (:size * 5) * 3 + a / 1000003 % 2 + 1, CASE WHEN b % 2406 < 1200 THEN 'F' ELSE 'O' END, (c % 50000000 + 90000) * 0.01,
       date '1992-01-01' + (b % 2406)::int, split_part('1-URGENT,2-HIGH,3-MEDIUM,4-NOT SPECIFIED,5-LOW', ',', (d % 5)::int + 1),
       'Clerk#' || lpad((d / 5 % 1000)::text, 9, '0'), 0,
       md5(g::text) || CASE WHEN d / 5000 % 90 = 0 THEN ' special slow requests' ELSE ' final deposits' END
FROM draws;

INSERT INTO lineitem
SELECT o_orderkey, a % (:size * 20) + 1, (a % (:size * 20) + 1 + b % 4 * (:size / 4)) % :size + 1, line, b / 4 % 50 + 1,
       (b / 4 % 50 + 1) * (90000 + a % 100000) * 0.01, b / 200 % 11 * 0.01, b / 2200 % 9 * 0.01,
       CASE WHEN shipped > date '1995-06-02' THEN 'N' WHEN d % 2 = 0 THEN 'R' ELSE 'A' END,
       CASE WHEN shipped > date '1995-06-17' THEN 'O' ELSE 'F' END,
       shipped, o_orderdate + (d / 2 % 61)::int + 30, shipped + (d / 122 % 30)::int + 1,
       split_part('DELIVER IN PERSON,COLLECT COD,NONE,TAKE BACK RETURN', ',', (d / 3660 % 4)::int + 1),
       split_part('REG AIR,AIR,RAIL,SHIP,TRUCK,MAIL,FOB', ',', (d / 14640 % 7)::int + 1), left(md5(a::text), 27)
FROM (SELECT *, x * x % 2147483647 AS a, x * x % 2147483629 AS b, x * x % 2147483579 AS d,
             o_orderdate + (x * x % 2147483587 % 121)::int + 1 AS shipped
      FROM (SELECT o_orderkey, o_orderdate, line, ((o_orderkey * 2 + line) * 69621 + 7000003) % 2147483647 AS x
            FROM orders, generate_series(1, 7) line WHERE line <= o_orderkey % 7 + 1) seeds) lines;

DROP VIEW draws;
