/** Notes where each rewrite put its parts' rows, so that a catalog which has been put back can find them. */
package dev.tideline.storage.trail;
