/** Copies a snapshot to a folder or to S3, and from there into a new cluster. Start at {@link dev.tideline.storage.backup.BackupShelf}. */
package dev.tideline.storage.backup;
