# Many readers with a backlog stopped the cluster

Status: fixed

In short: the cluster's form of the halt that many sources caused on one node.

2027-01-10. An independent model review of connectors read a topic of 144 MB with 100 sources of five readers each. Three of five nodes of 1 GB halted within a minute.

The cause, the fix and the test are [its twin's](many-sources-with-a-backlog-halt-nodes.md). The review's case holds with that fix.
