/** Tells where the time of a run's queries went, from the nodes' timelines and the machines' counters. */
package dev.tideline.bench.where;
