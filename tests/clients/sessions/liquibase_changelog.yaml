databaseChangeLog:
  - changeSet:
      id: create
      author: test
      changes:
        - createTable:
            tableName: accounts
            remarks: Wallets
            columns:
              - column: {name: id, type: bigint, autoIncrement: true, constraints: {primaryKey: true}}
              - column: {name: name, type: varchar(40), defaultValue: none, constraints: {unique: true}}
              - column: {name: balance, type: "decimal(18,2)", defaultValueNumeric: 0}
        - createTable:
            tableName: entries
            columns:
              - column: {name: account, type: bigint, constraints: {references: accounts(id), foreignKeyName: payer}}
              - column: {name: amount, type: int}
        - createIndex: {tableName: entries, indexName: by_amount, columns: [column: {name: amount, descending: true}]}
        - createSequence: {sequenceName: numbers, startValue: 10}
        - insert: {tableName: accounts, columns: [column: {name: name, value: Shop}]}
  - changeSet:
      id: change
      author: test
      preConditions:
        - columnExists: {tableName: entries, columnName: amount}
        - foreignKeyConstraintExists: {foreignKeyTableName: entries, foreignKeyName: payer}
      changes:
        - renameColumn: {tableName: entries, oldColumnName: amount, newColumnName: cents}
        - addColumn: {tableName: accounts, columns: [column: {name: opened, type: date, defaultValueComputed: now()}]}
        - addNotNullConstraint: {tableName: accounts, columnName: balance}
