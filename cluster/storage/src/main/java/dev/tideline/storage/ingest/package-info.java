/** Cuts a write's rows into segments, and gets them onto three disks. */
package dev.tideline.storage.ingest;
