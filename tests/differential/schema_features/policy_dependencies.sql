-- A policy keeps its meaning when the objects that it uses change.
CREATE ROLE feature_user;
GRANT USAGE ON SCHEMA feature TO feature_user;
CREATE TYPE visibility AS ENUM ('open', 'sealed');
CREATE TABLE cases (id integer PRIMARY KEY, state visibility);
CREATE TABLE remarks (case_id integer);
INSERT INTO cases VALUES (1, 'open'), (2, 'sealed');
INSERT INTO remarks VALUES (1), (2);
CREATE MATERIALIZED VIEW open_cases AS SELECT * FROM cases WHERE state = 'open';
ALTER TABLE cases ENABLE ROW LEVEL SECURITY;
ALTER TABLE remarks ENABLE ROW LEVEL SECURITY;
CREATE POLICY by_state ON cases USING (state = 'open') WITH CHECK (state <> 'sealed');
CREATE POLICY by_case ON remarks USING (case_id IN (SELECT id FROM cases WHERE state = 'open'));
GRANT ALL ON cases, remarks TO feature_user;
ALTER TYPE visibility RENAME VALUE 'open' TO 'published';
ALTER TYPE visibility RENAME VALUE 'sealed' TO 'open';
SELECT id, state::text FROM open_cases;
REFRESH MATERIALIZED VIEW open_cases;
SELECT id, state::text FROM open_cases;
SET ROLE feature_user;
SELECT id, state::text FROM cases;
TABLE remarks;
INSERT INTO cases VALUES (3, 'published');
!INSERT INTO cases VALUES (4, 'open');
RESET ROLE;

-- Only the row of the policy's own table needs no privilege.
REVOKE ALL ON cases FROM feature_user;
GRANT SELECT (id) ON cases TO feature_user;
SET ROLE feature_user;
SELECT id FROM cases;
!TABLE remarks;
