-- A double-entry ledger. The postings of each entry sum to zero, and an account's balance is the sum
-- of its postings.
CREATE TABLE ledger_accounts (
    id              bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    name            text NOT NULL UNIQUE,
    can_be_negative boolean NOT NULL DEFAULT false,
    balance         numeric(18, 2) NOT NULL DEFAULT 0 CHECK (balance <> 'NaN'),
    held_amount     numeric(18, 2) NOT NULL DEFAULT 0 CHECK (held_amount >= 0),
    CONSTRAINT has_funds CHECK (can_be_negative OR balance >= held_amount)
);

CREATE TABLE ledger_entries (
    id         uuid PRIMARY KEY,  -- The idempotency key, chosen by the client.
    details    jsonb NOT NULL DEFAULT '{}',
    created_at timestamptz NOT NULL DEFAULT now()
);

CREATE TABLE ledger_postings (
    id         bigserial PRIMARY KEY,
    entry_id   uuid NOT NULL REFERENCES ledger_entries,
    account_id bigint NOT NULL REFERENCES ledger_accounts,
    amount     numeric(18, 2) NOT NULL CHECK (amount <> 0)
);
CREATE INDEX ON ledger_postings (account_id, id DESC);

-- A hold reserves funds until a payout worker captures it.
CREATE TABLE ledger_holds (
    id          uuid PRIMARY KEY,
    payer_id    bigint NOT NULL REFERENCES ledger_accounts,
    payee_id    bigint NOT NULL REFERENCES ledger_accounts,
    amount      numeric(18, 2) NOT NULL CHECK (amount > 0 AND amount <> 'NaN'),
    is_captured boolean NOT NULL DEFAULT false,
    created_at  timestamptz NOT NULL DEFAULT now(),
    CHECK (payer_id <> payee_id)
);
CREATE INDEX ON ledger_holds (created_at) WHERE NOT is_captured;
