/** Messages and calls between nodes. */
package dev.tideline.transport;
