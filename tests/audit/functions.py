"""Function calls that build on pending versions, and reveal them in results, errors and notices.

A *link* is the text "chain version token" of one commit, whose token is unique. Each call reveals the newest
link of a chain. The final state must have every revealed link; otherwise a client has seen a lost commit.
"""

import re

from audit.workload import Kind, Statement

CHAIN_COUNT = 2
RAISED_SQLSTATE = "P0001"
LINKS_QUERY = "SELECT format('%s %s %s', chain_id, version, token) FROM links"
SCHEMA = f"""
    CREATE TABLE chains (id int PRIMARY KEY, version bigint NOT NULL, token bigint NOT NULL);
    CREATE TABLE links (token bigint PRIMARY KEY, chain_id int NOT NULL, version bigint NOT NULL);
    CREATE INDEX ON links (chain_id, version);
    CREATE TABLE newest_links (chain_id int, token bigint, PRIMARY KEY (chain_id, token));

    CREATE FUNCTION record_link() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO links VALUES (NEW.token, NEW.id, NEW.version);
        DELETE FROM newest_links WHERE chain_id = NEW.id;
        INSERT INTO newest_links VALUES (NEW.id, NEW.token);
        RETURN NULL;
    END $$;
    CREATE TRIGGER record_link AFTER INSERT OR UPDATE ON chains FOR EACH ROW EXECUTE FUNCTION record_link();
    INSERT INTO chains SELECT id, 0, -id FROM generate_series(1, {CHAIN_COUNT}) id;

    CREATE FUNCTION access_chain(target_id int, new_token bigint, action text) RETURNS text
    LANGUAGE plpgsql AS $$
    DECLARE
        chain chains;
        revealed text;
    BEGIN
        BEGIN
            SELECT * INTO STRICT chain FROM chains WHERE id = target_id FOR UPDATE;
            revealed := format('<%s %s %s>', chain.id, chain.version, chain.token);
            IF new_token % 3 > 0 THEN
                ASSERT chain.token = (SELECT token FROM links WHERE chain_id = target_id
                                      ORDER BY version DESC LIMIT 1), 'a read lacks the previous commit';
                -- These two also read the chains that the call has not locked.
                ASSERT ARRAY(SELECT token FROM chains ORDER BY id) =
                       ARRAY(SELECT token FROM newest_links ORDER BY chain_id), 'a read has part of a commit';
                SELECT string_agg(format('<%s %s %s>', id, version, token), '') INTO revealed FROM chains;
            END IF;
            IF action = 'rollback' THEN RAISE EXCEPTION 'releases the lock'; END IF;
        EXCEPTION WHEN raise_exception THEN NULL;
        END;
        IF new_token % 2 = 0 THEN RAISE NOTICE '%', revealed; END IF;
        IF action = 'raise' THEN RAISE EXCEPTION '%', revealed; END IF;
        IF action <> 'append' THEN RETURN revealed; END IF;
        UPDATE chains SET version = version + 1, token = new_token WHERE id = target_id;
        RETURN revealed || format('<%s %s %s>', chain.id, chain.version + 1, new_token);
    END $$"""


def generate_call(generator, token):
    (action,) = generator.choices(["append", "read", "raise", "rollback"], [3, 1, 1, 1])
    parameters = generator.randint(1, CHAIN_COUNT), token
    return Statement(Kind.CONTROL, f"SELECT access_chain({{0}}, {{1}}, '{action}')", parameters)


def list_revealed_links(statement):
    return re.findall(r"<([-\d ]+)>", f"{statement.reply}{statement.notices}")
