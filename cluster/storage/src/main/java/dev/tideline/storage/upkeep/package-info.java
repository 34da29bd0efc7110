/** Background maintenance: repair, compaction, scrubbing and deletion. */
package dev.tideline.storage.upkeep;
