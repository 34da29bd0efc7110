/** A partition's rows, dealt into piles by key position, so that each key range can take its own. */
package dev.tideline.columns.piles;
