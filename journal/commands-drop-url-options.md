# `sql` and `export` ignored a URL's options

2027-01-06

**How it showed.** Found by an independent tester of the clients. With a load id in `?options=`, the same `INSERT` was saved twice, and a session that was asked to be read-only dropped a table. `?user=` was ignored too.

**Cause.** These commands have their own client, which sent only the name before the `@`.

**Fix.** It sends `options`, and takes `user` and `password` from the query, as psql does. A shell with options stays on its node, since a load id that is set again elsewhere could make a new write a repeat.

**Test.** `RoamingClientTest.itObeysTheOptionsAndTheUserInItsUrl`.

**Cost.** Such a shell does not leave a slow or lost node.
