/** What storage must agree on with other nodes: uploads, pinned snapshots and health. */
package dev.tideline.storage.cluster;
