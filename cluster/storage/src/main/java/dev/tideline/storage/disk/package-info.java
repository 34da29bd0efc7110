/** The segment files on this node's disk. */
package dev.tideline.storage.disk;
