-- A field that overflows gives 22015, and a sum of years and months that overflows gives 22008.
SELECT CAST('-2147483648' AS interval year);
> ERROR 22008
SELECT '178956970 years 8 months'::interval;
> ERROR 22008
SELECT '2147483648 years'::interval;
> ERROR 22015
SELECT '178956970-11'::interval;
> ERROR 22015
-- Punctuation separates fields.
SELECT '[1]'::interval, '(1 day; 2:30) ago'::interval;
> 00:00:01|-1 days -02:30:00
SELECT '[]'::interval;
> ERROR 22007
