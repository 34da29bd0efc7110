/** Keeps each row on three nodes. */
package dev.tideline.storage;
