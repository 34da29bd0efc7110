/** Replication: copies files to other nodes' disks. */
package dev.tideline.storage.shipping;
