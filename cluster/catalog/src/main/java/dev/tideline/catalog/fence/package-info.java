/** Keeps a voter that has restarted from breaking promises that its disk has forgotten. */
package dev.tideline.catalog.fence;
