/** Each node's copy of the catalog, and the quorum reads that prove it fresh. */
package dev.tideline.catalog.copy;
