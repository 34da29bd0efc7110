/** Spilling to other nodes' disks: when a node's own will take no more, and for a second copy of what a gateway cannot make again. */
package dev.tideline.server.spill;
