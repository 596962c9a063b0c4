tallydb_add_component(pgwire DEPENDS tallydb_sql OpenSSL::SSL)
