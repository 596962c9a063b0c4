#!/bin/bash
# Updates, snapshots and a rollback with the Liquibase of its npm package.
set -euo pipefail
export LIQUIBASE_ANALYTICS_ENABLED=false LIQUIBASE_SHOW_BANNER=false LIQUIBASE_SEARCH_PATH="${0%/*}"
export LIQUIBASE_COMMAND_URL="jdbc:postgresql://$PGHOST:$PGPORT/$PGDATABASE"
export LIQUIBASE_COMMAND_USERNAME="$PGUSER" LIQUIBASE_COMMAND_PASSWORD="$PGPASSWORD"
liquibase=$(find "$NODE_PATH/liquibase" -type f -name liquibase -print -quit)

for command in update "rollback-count --count=1"; do
  # shellcheck disable=SC2086
  bash "$liquibase" $command --changelog-file=liquibase_changelog.yaml >&2
  bash "$liquibase" generate-changelog | sed 's/ id="[0-9-]*"//'
done
bash "$liquibase" drop-all >&2
