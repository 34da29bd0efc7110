/** Gossip on which nodes are up, and which leads. */
package dev.tideline.catalog.liveness;
