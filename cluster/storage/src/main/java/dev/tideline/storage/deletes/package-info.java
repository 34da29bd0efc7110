/** Keeps deletes true while upkeep moves rows to other files. */
package dev.tideline.storage.deletes;
