/** Which nodes each partition belongs on. */
package dev.tideline.storage.placement;
