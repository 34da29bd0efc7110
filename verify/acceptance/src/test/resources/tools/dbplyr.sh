Rscript -e "library(dplyr); con <- DBI::dbConnect(RPostgreSQL::PostgreSQL(), host='127.0.0.1', port=$PORT, user='tideline', dbname='tideline')
stopifnot(nrow(tbl(con, 'trips') %>% count(carrier) %>% compute() %>% collect()) == 2)
stopifnot(identical(DBI::dbListFields(con, 'trips'), c('id', 'carrier', 'charge', 'booked_at')))"
