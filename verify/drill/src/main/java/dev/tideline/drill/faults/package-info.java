/** The faults that the drill inflicts on processes and disks. */
package dev.tideline.drill.faults;
