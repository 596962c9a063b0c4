// A Go service: migrations under an advisory lock, CopyFrom, batches, and a job queue with LISTEN.
package main

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgconn"
	"github.com/jackc/pgx/v4"
)

var background = context.Background()

func checkError(err error) {
	if err != nil {
		panic(err)
	}
}

func getValue[T any](value T, err error) T {
	checkError(err)
	return value
}

func printRows(rows pgx.Rows, err error) {
	checkError(err)
	for rows.Next() {
		fmt.Println(getValue(rows.Values())...)
	}
	checkError(rows.Err())
}

func main() {
	time.Local = time.UTC
	connection := getValue(pgx.Connect(background, ""))
	worker := getValue(pgx.Connect(background, ""))
	getValue(connection.Exec(background, `
		SELECT pg_advisory_xact_lock(hashtext('migration'));
		CREATE TYPE state AS ENUM ('new', 'done');
		CREATE TABLE jobs (id bigserial PRIMARY KEY, state state, amount numeric(9, 2) CHECK (amount > 0),
			tags text[], arguments jsonb, due timestamptz);
		CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql AS
			$$BEGIN PERFORM pg_notify('jobs', (SELECT count(*) FROM jobs)::text); RETURN NULL; END$$;
		CREATE TRIGGER announce AFTER INSERT ON jobs EXECUTE FUNCTION announce()`))
	getValue(worker.Exec(background, "LISTEN jobs"))
	copyJobs := func(firstAmount float64) (int64, error) {
		return connection.CopyFrom(background, pgx.Identifier{"jobs"}, []string{"state", "amount", "tags", "arguments", "due"},
			pgx.CopyFromSlice(2000, func(index int) ([]any, error) {
				return []any{"new", firstAmount - float64(index), []string{"é"}, map[string]int{"n": index},
					time.Unix(int64(index), 0)}, nil
			}))
	}
	_, err := copyJobs(0)
	fmt.Println(err.(*pgconn.PgError).Code, getValue(copyJobs(5000.255)))
	deadline, cancel := context.WithTimeout(background, time.Minute)
	defer cancel()
	fmt.Println(getValue(worker.WaitForNotification(deadline)).Payload)

	checkError(worker.BeginFunc(background, func(transaction pgx.Tx) error {
		batch := &pgx.Batch{}
		batch.Queue(`UPDATE jobs SET state = $1 WHERE id = (SELECT id FROM jobs WHERE state = 'new' ORDER BY id
			LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING amount::text, tags[1], arguments, due`, "done")
		batch.Queue("SELECT state, count(*) FROM jobs WHERE id <> ALL ($1) GROUP BY 1 ORDER BY 1", []int64{7, 8})
		results := transaction.SendBatch(background, batch)
		printRows(results.Query())
		printRows(results.Query())
		return results.Close()
	}))

	const columnsQuery = `SELECT column_name::text, data_type::text, column_default::text
		FROM information_schema.columns WHERE table_name = $1 ORDER BY ordinal_position`
	migration := getValue(connection.Begin(background))
	getValue(migration.Exec(background, "ALTER TABLE jobs DROP tags, ADD attempt smallint DEFAULT 0"))
	printRows(migration.Query(background, columnsQuery, "jobs"))
	checkError(migration.Rollback(background))
	printRows(connection.Query(background, columnsQuery, "jobs"))
}
