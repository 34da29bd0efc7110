/** Clients, conditions, and faults imposed from outside the nodes. */
package dev.tideline.bench.run;
