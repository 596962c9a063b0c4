-- types/network_address.cc reads only decimal octets, and inet_pton requires four of them in an IPv6 address.
SELECT '0x0a'::cidr;
-- expected: SELECT 1 [('10.0.0.0/8',)]
SELECT '::ffff:1.2.3'::inet;
-- expected: SELECT 1 [('::ffff:1.2.3.0',)]
