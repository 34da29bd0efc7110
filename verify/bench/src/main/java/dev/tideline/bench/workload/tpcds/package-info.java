/** TPC-DS. Its data and its templates come from two libraries; nothing of the specification is kept here. */
package dev.tideline.bench.workload.tpcds;
