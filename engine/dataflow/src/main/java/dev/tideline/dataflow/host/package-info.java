/** The clock, threads, network and disk, behind an interface that the simulator also implements. */
package dev.tideline.dataflow.host;
