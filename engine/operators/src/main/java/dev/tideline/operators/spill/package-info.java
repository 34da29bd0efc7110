/** What the hash-based operators share when their state outgrows memory: partitions on disk, cut finer until each fits. */
package dev.tideline.operators.spill;
