/** Real servers on loopback, for tests of backups and lakes. */
package dev.tideline.stores;
