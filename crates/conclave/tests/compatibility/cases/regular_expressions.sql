select 'DE89' ~ '^[[:upper:]]{2}[[:digit:]]{2}$', 'x_1' ~ '[[:alnum:]_]', 'EURUSD' ~ '^(?:EUR|USD)+$', 'eur' ~* '^[A-Z]{3}$', 'a{b' ~ 'a{b'
select regexp_replace('DE893704', '(.{4})', '\1 ', 'g'), regexp_replace('abc', 'x*', '-', 'g'), regexp_replace('a.b', '\.', '\&\\\x\'), regexp_replace('Müller  &  Co', '\s+', ' ', 'g')
select regexp_replace('a1b2c3', '\d', '#', 3), regexp_replace('a1b2c3', '\d', '#', 1, 2), regexp_replace('a1B2', '[a-z]', '#', 1, 0, 'i'), regexp_replace('ab', '', '-', 4)
select substring('INV/2026/0042' from '(\d+)$'), substring('ab' from 'a|ab'), substring('ab' from '(x)?b'), substring('XY1234Z', 'Y*?([0-9]{1,3})')
select regexp_match('INV/2026/0042', '(\d+)/(\d+)'), regexp_match('a', 'b'), regexp_match('ab', '(a)(x)?'), regexp_match('abc01234xyz', '(?:(.*?)(\d+)(.*)){1,1}')
select regexp_matches('a=1,b=2', '(\w)=(\w)', 'g')
select m[1], n from regexp_matches(E'a\nb', '^(.)$', 'gn') with ordinality as found (m, n)
select regexp_split_to_array('bank:eur:fees', ':'), regexp_split_to_array('the quick', '\s*'), regexp_split_to_array('', ','), regexp_split_to_array(',a,', ',')
select * from regexp_split_to_table('aXbxc', 'x', 'i')
select regexp_like('Ab', '(?i)^a'), regexp_like('a.b', '.b', 'q'), regexp_count('ababa', 'a', 2), regexp_substr('a1b22', '\d+', 1, 2), regexp_substr('a1', '(.)(.)', 1, 1, '', 2), regexp_substr('a1', '.', 1, 1, '', 2)
select 'PAY-7' similar to 'PAY-[0-9]+', 'abc' not similar to '%(b|d)%', 'a.c' similar to 'a#.c' escape '#', 'abc' similar to 'a.c', '%' similar to '[[:alpha:]%]'
select substring('foobar' similar '%#"o_b#"%' escape '#'), substring('foobar' from '#"o_b#"%' for '#')
select 'a b' ~ '\mb\M', 'ab' ~ 'a\Yb', 'a' ~ '\Aa\Z', 'é' ~ '^\u00e9$', 'a-' ~ '^[\w-]+$', ']' ~ '[]]', 'a*' ~ '***=a*', 'É1' ~* '\d'
select 'a' ~ '('
select 'a' ~ 'a**'
select 'a' ~ '[b-a]'
select 'a' ~ 'a{256}'
select 'a' ~ '\q'
select regexp_match('a', 'a', 'g')
select regexp_replace('a', 'a', 'b', 'z')
select regexp_count('a', 'a', 0)
select substring('a' similar '#"a#"#"' escape '#')
create table payee (iban text check (iban similar to '[A-Z]{2}[0-9]{2}%'), bank text generated always as ((regexp_match(iban, '^.{4}(\d{4})'))[1]) stored)
insert into payee values ('DE893704') returning *
insert into payee values ('D893704')
refused: select 'ab' ~ 'a(?=b)'
refused: select 'é' ~ '\w'
refused: select 'é' ~* 'É'
refused: select 'a' ~ '(?x) a'
select length(regexp_replace('a' || chr(57344) || chr(55295) || chr(1), '[^\t\n\r\u0020-\uD7FF\uE000-\uFFFD]', '', 'g'))
select chr(57344) ~ '[^\uD7FF\uE000]', chr(57344) ~ '[^\uD7FF]', chr(55295) ~ '[^\uE000]', 'g' ~* '[A-f]', 'x' ~* '[^X-b]'
select '-' ~ '[a-z0-9-_]'
refused: create view dashed as select '-' ~ '[a-z0-9-_]'
refused: alter table payee add check (iban ~* '[A-f]')
