-- FOREACH takes apart rows without a named type if their fields are written in its array.
do $$ declare r record; begin foreach r in array array[(1, 'a'::text), (2, null::text)] loop raise notice '% % %', r, r.f1 + 1, r.f2; end loop; raise notice '% %', r, found; end $$
do $$ declare a int; b date; c text; begin foreach a, b, c in array array[(1.6, '2020-01-02'), (2.4, '2021-03-04')] loop raise notice '% % %', a, b, c; end loop; end $$
do $$ declare a int := 1; b text; begin foreach a, b in array array[(a + 1, true, 0), (a + 2, false, 0)] loop raise notice '% %', a, b; end loop; end $$
do $$ declare a int := 7; b text; begin foreach a, b in array array(select (g, g / 2.0) from generate_series(1, 3) g order by g desc) loop raise notice '% %', a, b; end loop; end $$
do $$ declare a int := 7; b int; begin foreach a, b in array array(select (1, 2) where false) loop end loop; raise notice '% %', a, found; end $$
do $$ declare a int not null := 0; b int; begin foreach a, b in array array[(null::int, 1)] loop end loop; end $$
refused: do $$ declare a text; b int; begin foreach a, b in array array[(1, 2), (true, 2)] loop end loop; end $$
